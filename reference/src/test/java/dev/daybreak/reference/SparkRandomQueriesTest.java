package dev.daybreak.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.hash.Hashing;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random queries, and aggregates and windows of edge values, against digests of real Spark's
 * answers. {@code -Dspark.record} asks Spark, and shows the rows that differ. It records the
 * digests anew, unless {@code -Dspark.seed} and {@code -Dspark.queries} draw other queries.
 */
class SparkRandomQueriesTest {
  private static final Path RECORDED =
      Path.of("src/test/resources/dev/daybreak/reference/spark/random-answers.txt");
  private static final Pattern REAL = Pattern.compile("-?\\d++\\.\\d++(?:E-?\\d++)?");
  private static final MathContext DIGITS = new MathContext(7, RoundingMode.HALF_UP);
  private static final String FAILS = "fails";

  @TempDir Path folder;

  @Test
  void eachQueryIsAnsweredOrFailsAsInSpark() throws Exception {
    var grammar = new SparkGrammar();
    List<String> queries =
        Nodes.concat(
            grammar.fixedQueries(),
            grammar.randomQueries(
                Long.getLong("spark.seed", 1), Integer.getInteger("spark.queries", 300)));
    try (ObjectStores store = ObjectStores.fromEnvironment()) {
      Map<String, TableSpec> tables = writeTables(grammar, store);
      List<String> asked = System.getProperty("spark.record") == null ? null : askSpark(queries);
      List<String> digests =
          asked == null
              ? Files.readAllLines(RECORDED)
              : asked.stream().map(SparkRandomQueriesTest::digest).toList();
      if (asked != null && System.getProperty("spark.seed") == null) {
        Files.write(RECORDED, digests);
      }
      assertThat(digests)
          .hasSameSizeAs(queries)
          .filteredOn(FAILS::equals)
          .hasSizeLessThan(queries.size() / 10);
      List<String> differing =
          IntStream.range(0, queries.size())
              .parallel()
              .mapToObj(
                  i -> {
                    String given = answer(i, queries.get(i), tables, store);
                    return digest(given).equals(digests.get(i))
                        ? ""
                        : "%s%n  in %s %s%n"
                            .formatted(
                                queries.get(i),
                                session(i),
                                difference(given, asked == null ? "" : asked.get(i)));
                  })
              .filter(text -> !text.isEmpty())
              .toList();
      assertThat(differing).isEmpty();
    }
  }

  private static SparkDialect session(int query) {
    return SparkRecord.SESSIONS.get(query % SparkRecord.SESSIONS.size());
  }

  /** Its statements. Each row of the last is one text, of its types and values. */
  private static String script(int number, String query) {
    return "SET spark.sql.ansi.enabled = %s ; SET TIME ZONE '%s' ; SELECT typeof(struct(*)) || CAST(struct(*) AS STRING) FROM (%s)"
        .formatted(session(number).ansi(), session(number).zone(), query);
  }

  Map<String, TableSpec> writeTables(SparkGrammar grammar, ObjectStores store) {
    Map<String, TableSpec> tables = new TreeMap<>();
    grammar
        .tables()
        .forEach(
            (name, query) -> {
              String file = folder.resolve("data", name + ".parquet").toString();
              Reference.run(query, Map.of(), file, store, inSpark(Warehouse.PLAIN));
              tables.put(name, TableSpec.of(file));
            });
    return tables;
  }

  private static Reference.Options inSpark(Reference.Options shape) {
    return shape.withEnvironment(
        new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), Language.SPARK));
  }

  List<String> askSpark(List<String> queries) throws IOException, InterruptedException {
    Files.write(
        folder.resolve("queries"),
        IntStream.range(0, queries.size()).mapToObj(i -> script(i, queries.get(i))).toList());
    SparkRecord.run(
        "SqlAnswers.java", List.of("-Dspark.master=local[*]"), folder, "queries", "answers");
    return Files.readAllLines(folder.resolve("answers"));
  }

  /** As SqlAnswers gives it. Every other query runs as on a pool, where its rows move. */
  String answer(int number, String query, Map<String, TableSpec> tables, ObjectStores store) {
    Path output = folder.resolve(number + ".csv");
    Reference.Options shape = number % 2 == 0 ? Warehouse.PLAIN : Warehouse.SHAPES.get(2);
    try {
      Reference.run(script(number, query), tables, output.toString(), store, inSpark(shape));
      List<String> lines = Files.readAllLines(output);
      Files.delete(output);
      return lines.stream()
          .skip(1)
          .map(
              row ->
                  row.startsWith("\"")
                      ? row.substring(1, row.length() - 1).replace("\"\"", "\"")
                      : row)
          .collect(Collectors.joining(";"));
    } catch (IOException | RuntimeException e) {
      boolean byUser =
          e instanceof JobException failure && failure.code().fault() == ErrorCode.Fault.USER;
      return (byUser ? FAILS : "breaks") + ": " + e;
    }
  }

  /** The last digits of a floating value may differ, so rows that have one are rounded. */
  private static List<String> rows(String answer) {
    return Splitter.on(';')
        .splitToStream(answer)
        .map(
            row ->
                row.contains("double") || row.contains("float")
                    ? REAL.matcher(row).replaceAll(real -> rounded(real.group()))
                    : row)
        .sorted()
        .toList();
  }

  /** Rounding twice takes a value just below a tie to the same side as the tie. */
  private static String rounded(String real) {
    return new BigDecimal(real, new MathContext(11))
        .setScale(11, RoundingMode.HALF_UP)
        .round(DIGITS)
        .stripTrailingZeros()
        .toString();
  }

  static String digest(String answer) {
    return answer.startsWith(FAILS)
        ? FAILS
        : Hashing.sha256().hashString(rows(answer).toString(), UTF_8).toString().substring(0, 12);
  }

  static String difference(String given, String expected) {
    Multiset<String> ours = LinkedHashMultiset.create(rows(given));
    Multiset<String> sparks = LinkedHashMultiset.create(rows(expected));
    return "gives %.400s%n  but not %.400s"
        .formatted(Multisets.difference(ours, sparks), Multisets.difference(sparks, ours));
  }
}
