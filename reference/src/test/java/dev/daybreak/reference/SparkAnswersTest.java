package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.syntax.Language;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Spark's dialect against the recorded answers of real Spark. {@code scripts/record-spark} records
 * them anew.
 */
class SparkAnswersTest {
  private static final Pattern REAL = Pattern.compile("-?\\d++\\.\\d++(?:E-?\\d++)?");
  private static Warehouse warehouse;

  @BeforeAll
  static void open(@TempDir Path empty, @TempDir Path scratch)
      throws IOException, InterruptedException {
    warehouse = new Warehouse(empty, scratch, 1);
    if (System.getProperty("spark.record") instanceof String which) {
      SparkRecord.write(which.equals("--new"), scratch);
    }
  }

  @AfterAll
  static void close() {
    warehouse.close();
  }

  @Test
  void onlyTheListedCasesDiffer() throws IOException {
    Map<String, List<String>> recorded = SparkRecord.read();
    List<String> cases =
        SparkRecord.cases().values().stream().flatMap(List::stream).distinct().toList();
    assertThat(cases)
        .filteredOn(text -> !recorded.containsKey(text))
        .as("not yet recorded")
        .isEmpty();
    List<String> differing =
        cases.parallelStream().flatMap(text -> difference(text, recorded.get(text))).toList();
    List<String> listed = ExpectedRows.lines("spark/differences.txt").toList();
    assertThat(differing).filteredOn(Predicate.not(listed::contains)).as("not listed").isEmpty();
    assertThat(listed)
        .filteredOn(Predicate.not(differing::contains))
        .as("listed, but no longer so")
        .isEmpty();
  }

  /** The case's line of differences.txt, if it needs one. */
  private static Stream<String> difference(String text, List<String> sparks) {
    List<String> ours =
        SparkRecord.SESSIONS.stream().map(session -> rounded(answer(text, session))).toList();
    List<String> ways =
        IntStream.range(0, ours.size())
            .mapToObj(
                i ->
                    ours.get(i).equals(rounded(sparks.get(i)))
                        ? "agrees"
                        : ours.get(i) + " ≠ " + rounded(sparks.get(i)))
            .toList();
    String how = Set.copyOf(ways).size() == 1 ? ways.getFirst() : String.join(" ¦ ", ways);
    return how.equals("agrees")
        ? Stream.empty()
        : Stream.of((text + " => " + how.replace("\0", "\\0")).strip());
  }

  @Test
  void secondsBeyondTheLastTimestampFailAndAreNotNull() {
    assertThat(SparkRecord.SESSIONS)
        .allSatisfy(
            session -> assertThat(answer("CAST(1e300 AS TIMESTAMP)", session)).startsWith("fails"));
  }

  @Test
  void everyFunctionIsComparedAndInTheManual() throws IOException {
    SparkDialect spark = SparkRecord.SESSIONS.getFirst();
    String manual = Files.readString(Path.of("../docs/spark-functions.md"));
    String answered =
        SparkRecord.read().entrySet().stream()
            .filter(entry -> !entry.getValue().getFirst().equals("fails"))
            .map(Map.Entry::getKey)
            .collect(Collectors.joining(" "));
    List<String> names =
        Stream.concat(spark.functions().stream(), spark.aggregates().stream())
            .filter(name -> name.matches("\\w+") && !name.equals("list_extract"))
            .toList();
    assertThat(names)
        .filteredOn(Predicate.not(words(manual)::contains))
        .as("not in the manual")
        .isEmpty();
    assertThat(names)
        .filteredOn(
            Predicate.not(
                words(answered + manual.substring(manual.indexOf("## Refused")))::contains))
        .as("not compared")
        .isEmpty();
  }

  private static Set<String> words(String text) {
    return Set.copyOf(Splitter.onPattern("\\W+").splitToList(text.toLowerCase(Locale.ROOT)));
  }

  /** The last digits of a floating value may differ. So may the words of a failure. */
  private static String rounded(String answer) {
    if (answer.startsWith("fails")) {
      return "fails";
    }
    MathContext digits = new MathContext(answer.contains("float") ? 7 : 13);
    return answer.contains("float") || answer.contains("double")
        ? REAL.matcher(answer)
            .replaceAll(
                real ->
                    real.group().equals("-0.0")
                        ? "-0.0"
                        : new BigDecimal(real.group(), digits).stripTrailingZeros().toString())
        : answer;
  }

  private static String answer(String text, SparkDialect session) {
    String sql =
        "SET spark.sql.ansi.enabled = %s; %s".formatted(session.ansi(), SparkRecord.query(text));
    var environment = new Environment(Instant.EPOCH, session.zone(), Map.of(), Language.SPARK);
    try {
      if (SparkRecord.isQuery(text)) {
        return rows(sql, environment);
      }
      // The kernels of a job compute constants too, and spare this test tens of thousands of jobs.
      var row = (Node.Project) SqlCompiler.compile(sql, Map.of(), environment).root();
      return ((Literal.Text) Constants.evaluate(row.exprs().getFirst()))
          .value()
          .replace("\t", "\\t")
          .replace("\r", "\\r")
          .replace("\n", "\\n");
    } catch (JobException e) {
      return (e.code().fault() == ErrorCode.Fault.USER ? "fails: " : "breaks: ")
          + e.getMessage().lines().findFirst().orElse("");
    } catch (IOException | RuntimeException e) {
      return "breaks: " + e;
    }
  }

  /** One at a time, since the output is read on one connection to DuckDB. */
  private static synchronized String rows(String sql, Environment environment) throws IOException {
    return warehouse.run(sql, Warehouse.PLAIN.withEnvironment(environment)).answer().rows().stream()
        .map(List::getFirst)
        .sorted()
        .collect(Collectors.joining(";"));
  }
}
