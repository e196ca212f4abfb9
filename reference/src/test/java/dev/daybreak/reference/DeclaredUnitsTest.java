package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Integers whose unit only a Parquet footer's entries declare. */
class DeclaredUnitsTest {
  /** The start of pyarrow's schema for one column of durations, named d. Its unit follows. */
  private static final String DURATIONS =
      "/////3AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAUAAAAEAAUAAgABgAHAAwAAAAQABAAAAAAAAESEAAAABgAAAAEAAAAAAAAAAEAAABkAA";

  private static final String SPARKS_SCHEMA =
      """
      {"type":"struct","fields":[{"name":"late","type":"interval day to second","metadata":{}},
      {"name":"term","type":"interval year","metadata":{}}]}""";

  private static final Map<String, TableSpec> TABLES = new HashMap<>();
  @TempDir static Path folder;

  @BeforeAll
  static void writeTables() {
    write("s", "7200::BIGINT d", "ARROW:schema", DURATIONS + "YACAAGAAYAAAAAAAAA");
    write("ms", "3600000::BIGINT d", "ARROW:schema", DURATIONS + "AABAAEAAQAAAAAAAAA");
    write(
        "spark",
        "259200000000 late, 24 term",
        "org.apache.spark.sql.parquet.row.metadata",
        SPARKS_SCHEMA);
  }

  private static void write(String table, String row, String key, String entry) {
    Path file = folder.resolve(table + ".parquet");
    try (DuckDb db = DuckDb.open()) {
      db.execute(
          "COPY (SELECT %s) TO %s (KV_METADATA {'%s': '%s'})"
              .formatted(row, DuckDb.quote(file), key, entry));
    }
    TABLES.put(table, TableSpec.of(file.toString()));
  }

  private static String run(String sql) throws IOException {
    Path output = folder.resolve("out.csv");
    Files.deleteIfExists(output);
    Reference.run(
        sql,
        TABLES,
        output.toString(),
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults().withPool(1, 1, 64 << 20));
    return Files.readAllLines(output).getLast();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT s.d < ms.d FROM s, ms",
        "SELECT 2 * s.d - ms.d FROM s, ms",
        "SELECT s.d / ms.d FROM s, ms",
        "SELECT s.d / 1000 > ms.d / 1000 FROM s, ms",
        "SELECT a < d FROM (SELECT d / 1000 a FROM s), ms",
        "SELECT coalesce(s.d, ms.d) FROM s, ms",
        "SELECT count(*) FROM s JOIN ms USING (d)",
        "SELECT d FROM s UNION ALL SELECT d FROM ms",
        "SELECT d FROM s EXCEPT SELECT d FROM ms",
        "SELECT d FROM s WHERE d NOT IN (SELECT d FROM ms)",
        "SELECT d FROM s WHERE d > ALL (SELECT d FROM ms)",
        "SELECT d FROM s WHERE d > (SELECT avg(d) FROM ms)",
        "SELECT d FROM s WHERE d > (SELECT median(d) FROM ms)",
        "SELECT d FROM s WHERE d > (SELECT stddev(d) FROM ms)",
        "SELECT d FROM s WHERE EXISTS (SELECT 1 FROM ms WHERE ms.d > s.d)",
        "WITH w AS (SELECT lag(d) OVER (ORDER BY d) x FROM s) SELECT a.x < d FROM w a, w b, ms"
      })
  void twoUnitsNeverMeet(String sql) {
    assertThatThrownBy(() -> run(sql))
        .hasMessageContainingAll("s.d counts seconds", "ms.d counts milliseconds");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT s.d, ms.d e FROM s, ms|7200,3600000",
        "SELECT s.d * 1000 - ms.d, s.d > ms.d / 1e3, s.d > ms.d * 0.001, s.d - ms.d // 1000 FROM s, ms|3600000,true,true,3600",
        "SELECT s.d / 60 > ms.d / 60000 FROM s, ms|true",
        "SELECT s.d * INTERVAL 1 SECOND > ms.d * INTERVAL 1 MILLISECOND FROM s, ms|true",
        "SELECT count(s.d) + count(ms.d) FROM s, ms|2"
      })
  void aQueryMayConvertThem(String sql, String row) throws IOException {
    assertThat(run(sql)).isEqualTo(row);
  }

  @Test
  void sparksIntervalsAreNoIntegers() throws IOException {
    assertThat(run("SELECT late FROM spark WHERE late < INTERVAL 5 DAY")).isEqualTo("3 days");
    assertThatThrownBy(() -> run("SELECT late > 5 FROM spark")).hasMessageContaining("INTERVAL");
    assertThatThrownBy(() -> run("SELECT term FROM spark"))
        .hasMessageContaining("interval of months");
  }
}
