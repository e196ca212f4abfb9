package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.reference.NestedLoops.Row;
import dev.daybreak.reference.NestedLoops.Special;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random subqueries that may fail, against {@link NestedLoops}. A query must answer if loops in
 * written order meet no error, and must fail if its answer depends on one. Between those, where a
 * later condition removes the bad row, it may do either. Odd seeds are in Spark's dialect, and
 * {@code -Dsubqueries.count} sets their number.
 */
class RandomSubqueriesTest {
  private static final List<List<List<Object>>> CONTENTS = new ArrayList<>();
  private static final Map<String, TableSpec> TABLES = new HashMap<>();

  @TempDir static Path dir;

  /** Only rows whose k is 4 have a text that is no number, or a v of zero. */
  @BeforeAll
  static void makeTables() {
    Random random = new Random(1);
    try (DuckDb duck = DuckDb.open()) {
      for (int table = 0; table < 4; table++) {
        List<List<Object>> rows = new ArrayList<>();
        for (int i = 0; i < 7; i++) {
          rows.add(
              Stream.<Object>of(random.nextLong(4), 1 + random.nextLong(4), "" + random.nextInt(5))
                  .map(value -> random.nextInt(9) == 0 ? Special.NULL : value)
                  .toList());
        }
        rows.add(List.of(4L, table == 2 ? 0L : 2L, table < 2 ? "x" : "3"));
        Path file = dir.resolve("t" + table + ".parquet");
        String values =
            rows.stream().map(row -> "('" + line(row) + "')").collect(Collectors.joining(", "));
        duck.execute(
            """
            COPY (SELECT TRY_CAST(p[1] AS BIGINT) AS k, TRY_CAST(p[2] AS BIGINT) AS v, nullif(p[3], '') AS z
                  FROM (SELECT string_split(line, ',') AS p FROM (VALUES %s) t(line))) TO %s"""
                .formatted(values, DuckDb.quote(file)));
        CONTENTS.add(rows);
        TABLES.put("t" + table, TableSpec.of(file.toString()));
      }
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("subqueries.count", 400));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aQueryAnswersOrFailsAsNestedLoopsDo(int seed) throws IOException {
    Language dialect = seed % 2 == 0 ? Language.DUCKDB : Language.SPARK;
    var writer = new RandomSubqueries(Random.from(new SplittableRandom(seed)), dialect, CONTENTS);
    NestedLoops.Rows query = writer.query();
    String sql = "SELECT * FROM " + query.sql();
    List<String> expected =
        query.of(new Row(Map.of(), false)).stream()
            .map(row -> row.doubtful() ? "ERROR" : line(row.of("answer")))
            .toList();
    Path output = dir.resolve(seed + ".csv");
    var environment = new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), dialect);
    try {
      Reference.run(
          sql,
          TABLES,
          output.toString(),
          ObjectStores.fromEnvironment(),
          TestTable.options().withEnvironment(environment));
    } catch (JobException e) {
      assertThat(e.code())
          .as("%s: %s", sql, e)
          .isIn(ErrorCode.BAD_CAST, ErrorCode.INVALID_ARGUMENT);
      assertThat(writer.loops.metError).as("%s: %s", sql, e).isTrue();
      return;
    }
    assertThat(Files.readAllLines(output).stream().skip(1))
        .as(sql)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private static String line(List<Object> values) {
    return values.stream()
        .map(value -> value == Special.NULL ? "" : value.toString())
        .collect(Collectors.joining(","));
  }
}
