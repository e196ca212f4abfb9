package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A zero keeps its sign as a value, and loses it as a key, as in DuckDB. */
class ZerosTest {
  private static Warehouse warehouse;

  @BeforeAll
  static void writeTable(@TempDir Path tables, @TempDir Path scratch) throws IOException {
    try (DuckDb db = DuckDb.open(1)) {
      // DuckDB's dictionaries could merge the two zeros.
      db.execute(
          """
          COPY (SELECT range AS id, ['0.0', '-0.0', '-1.5', '2', '-0.0', NULL, '0.0'][1 + range %% 7]::DOUBLE AS x,
                       x::FLOAT AS f, (range * 37 %% 601)::DOUBLE AS y, [x, y %% 3] AS l, {a: x, b: id %% 2} AS s
                FROM range(600)) TO %s (DICTIONARY_SIZE_LIMIT 0)"""
              .formatted(
                  DuckDb.quote(Files.createDirectory(tables.resolve("t")).resolve("a.parquet"))));
    }
    warehouse = new Warehouse(tables, scratch, 1);
  }

  @AfterAll
  static void close() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, x::TEXT, f::TEXT, l::TEXT, s::TEXT, (-x)::TEXT, (x * -1)::TEXT, (1 / x)::TEXT, atan2(x, -1) FROM t",
        "SELECT id, sign(x), x::BOOLEAN, x::INT, x::DECIMAL(4, 1), x::FLOAT::TEXT, abs(x)::TEXT, (x % 1)::TEXT FROM t",
        "SELECT id, round(x / 9)::TEXT, ceil(x / 9)::TEXT, trunc(x / 9)::TEXT, round(x / 99, 1)::TEXT, pow(x, -1)::TEXT FROM t",
        "SELECT ('-0' || s)::DOUBLE::TEXT, ('-0' || s)::FLOAT::TEXT, (-0e0)::TEXT FROM (VALUES (''), ('.0'), ('e0')) v(s)",
        "SELECT id, x = 0, x < 0, x >= 0, x <> -x, x IN (0, 5), f IN (-0e0, 2), l < [0, 1], s = {a: 0, b: 1}, l IN ([0, 1], [2, 2]) FROM t",
        "SELECT id, list_contains(l, 0), list_position(l, -0e0), len(list_distinct(l)), list_has_any(l, [0]) FROM t WHERE x IS NOT NULL",
        "SELECT count(*) FROM t WHERE x = 0",
        "SELECT count(*) FROM t WHERE x = -f",
        "SELECT x, count(*), sum(y) FROM t GROUP BY x",
        "SELECT f, id % 2 AS odd, count(*) FROM t GROUP BY ROLLUP (1, 2)",
        "SELECT count(*), min(id) FROM t GROUP BY s, l",
        "SELECT count(DISTINCT x), count(DISTINCT l), count(DISTINCT (x, f)), len(list(DISTINCT x)), mode(x) FROM t",
        "SELECT min(l)[2], max(l)[2], min(s).b, max(s).b, arg_min(y, (x, y)), sum(x)::TEXT FROM t WHERE x = 0",
        "SELECT list(id ORDER BY x, y)::TEXT, string_agg(id, ',' ORDER BY x DESC, y DESC), first(id ORDER BY x, y) FROM t WHERE x >= 0",
        "SELECT (1 / a.x)::TEXT, (1 / b.x)::TEXT, count(*) FROM t a JOIN t b ON a.x = b.x GROUP BY ALL",
        "SELECT count(*), count(a.id), count(b.id) FROM t a FULL JOIN t b ON a.l = b.l AND a.id < 50 WHERE a.x = 0 OR b.x = 0",
        "SELECT (1 / x)::TEXT, count(*) FROM t JOIN (SELECT x FROM t WHERE id = 0) USING (x) GROUP BY ALL",
        "SELECT count(*) FROM t a, t b WHERE a.x <= b.x AND a.x >= b.x - b.y % 2",
        "SELECT id FROM t WHERE x IN (SELECT x FROM t WHERE id = 1)",
        "SELECT id FROM t WHERE x NOT IN (SELECT x FROM t WHERE id = 0)",
        "SELECT id, (SELECT count(*) FROM t b WHERE b.x = a.x), (SELECT max(b.y) FROM t b WHERE b.x < a.x) FROM t a",
        "SELECT x FROM t EXCEPT SELECT 0",
        "SELECT count(*) FROM (SELECT x FROM t INTERSECT ALL SELECT abs(x) FROM t)",
        "SELECT id, rank() OVER (ORDER BY x), count(*) OVER (PARTITION BY x), row_number() OVER (ORDER BY x, y) FROM t",
        "SELECT id, count(*) OVER (ORDER BY x RANGE BETWEEN 2 PRECEDING AND 1.5 FOLLOWING), (min(l) OVER (PARTITION BY x))[2] FROM t",
        "SELECT id FROM t QUALIFY row_number() OVER (PARTITION BY x ORDER BY y) = 1",
        "SELECT DISTINCT ON (x) id FROM t ORDER BY x, y",
        "SELECT id, x::TEXT FROM t WHERE x <= 0 ORDER BY x DESC, y LIMIT 9",
        "SELECT id FROM t ORDER BY x, y",
        "SELECT x, y FROM t"
      })
  void asInDuckDb(String sql) throws IOException {
    warehouse.check(sql, Warehouse.SHAPES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM t WHERE id = 2", "UPDATE t SET x = 7 WHERE id = 2"})
  void aRewriteLeavesTheZerosOfOtherRows(String change, @TempDir Path folder) {
    try (var table = new TestTable(folder)) {
      table.write(
          "SELECT range AS id, '-0.0'::DOUBLE AS x, [x::FLOAT] AS l FROM range(3)",
          TableWrite.Mode.CREATE);
      ReferenceScript.run(
          change, Map.of("t", TableSpec.of(table.url())), null, table.store, TestTable.options());
      assertThat(
              table.expected(
                  "SELECT x, l::TEXT FROM %s WHERE id = 1"
                      .formatted(
                          DuckDb.quote(
                              Path.of(
                                  table.liveFiles().getFirst().location().replace("file:", ""))))))
          .containsExactly("-0.0,[-0.0]");
    }
  }
}
