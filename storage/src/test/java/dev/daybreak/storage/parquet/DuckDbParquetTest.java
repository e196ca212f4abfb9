package dev.daybreak.storage.parquet;

import static dev.daybreak.testkit.DuckDb.quote;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.Reading;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that DuckDB wrote give the rows that DuckDB reads from them. */
class DuckDbParquetTest {
  @TempDir static Path folder;
  static DuckFiles files;

  @BeforeAll
  static void start() {
    files = new DuckFiles(folder);
    files.db.execute("CREATE TABLE t AS " + DuckFiles.everyType(30_000));
  }

  @AfterAll
  static void stop() {
    files.close();
  }

  static Expr test(Function function, Expr... args) {
    return Call.of(function, Type.BOOLEAN, args);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMPRESSION snappy",
        "COMPRESSION brotli",
        "COMPRESSION zstd, PARQUET_VERSION v2",
        "COMPRESSION gzip, DICTIONARY_SIZE_LIMIT 0",
        "COMPRESSION lz4_raw, PARQUET_VERSION v2, DICTIONARY_SIZE_LIMIT 0",
        "COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 100000"
      })
  void readsEveryTypeWholeAndFiltered(String options) {
    Path file = files.write("all.parquet", "FROM t", "ROW_GROUP_SIZE 10000, " + options);
    Reading reading = Reading.of(file);
    assertThat(reading.columns()).isEqualTo(files.db.columns("FROM t"));
    files.assertSame(reading.csv(), "FROM t");

    reading.where(test(Function.LESS, reading.column("tiny"), Literal.of(Type.TINYINT, -100)));
    files.assertSame(reading.csv(), "FROM t WHERE tiny < -100");

    // Whole batches are skipped, within pages and across them, with no room for whole chunks.
    Expr ids =
        Call.of(Function.MODULO, Type.BIGINT, reading.column("id"), Literal.of(Type.BIGINT, 7001));
    reading.where(test(Function.LESS, ids, Literal.of(Type.BIGINT, 3))).withMemory(100_000);
    files.assertSame(reading.csv(), "FROM t WHERE id % 7001 < 3");
  }

  @Test
  void readsTypesThatTheEngineWidens() {
    String query =
        """
        SELECT 255::UTINYINT a, 65535::USMALLINT b, 4294967295::UINTEGER c,
          18446744073709551615::UBIGINT d, UUID 'ffeeddcc-bbaa-4988-b766-554433221100' e,
          TIMESTAMP_MS '1969-12-31 23:59:59.999' f, TIMESTAMP_NS '2020-01-01 01:02:03.000004' g,
          'b'::ENUM('a', 'b') h, '{"a": 1}'::JSON i, INTERVAL 90 MINUTE j""";
    files.assertSame(Reading.of(files.write("odd.parquet", query, "FORMAT parquet")).csv(), query);
  }

  @Test
  void readsNullsInTheShortBatchesOfAVeryWideTable() {
    String query =
        IntStream.range(0, 2100)
            .mapToObj(column -> "nullif(i %% 7, %d) AS c%d".formatted(column % 7, column))
            .collect(Collectors.joining(", ", "SELECT ", " FROM range(100) t(i)"));
    files.assertSame(Reading.of(files.write("wide.parquet", query, "FORMAT parquet")).csv(), query);
  }

  @Test
  void columnsBesideNestedOnesAreFound() {
    String query = "SELECT i a, {x: i, y: [i, i]} b, MAP {i: 'v'} c, -i d FROM range(5000) t(i)";
    Reading reading = Reading.of(files.write("nested.parquet", query, "FORMAT parquet"));
    files.assertSame(reading.select("d", "a").csv(), "SELECT d, a FROM (" + query + ")");
    files.assertSame(reading.select("b").csv(), "SELECT b FROM (" + query + ")");
  }

  @Test
  void columnsAreAddedAndWidenedOverTime() {
    files.write(
        "grown/1.parquet", "SELECT 1::INTEGER id, 1.5::DECIMAL(4,1) price", "FORMAT parquet");
    files.write(
        "grown/2.parquet",
        "SELECT 'x' note, 2.25::DECIMAL(9,2) price, 5000000000 AS ID",
        "FORMAT parquet");
    Reading reading = Reading.of(folder.resolve("grown"));
    assertThat(reading.columns())
        .containsExactly("id BIGINT", "price DECIMAL(9,2)", "note VARCHAR");
    assertThat(reading.csv()).isEqualTo("id,price,note\n1,1.50,\n5000000000,2.25,x\n");
    reading.where(test(Function.IS_NOT_NULL, reading.column("note")));
    assertThat(reading.pieces()).hasSize(1);
  }

  @Test
  void statisticsPruneRowGroupsButNeverAMatchingRow() {
    Path file = files.write("pruned.parquet", "FROM t", "ROW_GROUP_SIZE 2048");
    Reading reading = Reading.of(file).select("id");
    int groups = reading.pieces().size();
    reading.where(test(Function.LESS_EQUAL, Literal.of(Type.BIGINT, 28_671), reading.column("id")));
    assertThat(reading.pieces()).hasSize(2).hasSizeLessThan(groups);
    files.assertSame(reading.csv(), "SELECT id FROM t WHERE id >= 28671");

    Literal huge = new Literal.Real(Type.DOUBLE, 1e300);
    reading.where(test(Function.GREATER, reading.column("precise"), huge));
    files.assertSame(reading.csv(), "SELECT id FROM t WHERE isnan(precise)");
    reading.where(test(Function.GREATER, reading.column("label"), Literal.of("zzz")));
    files.assertSame(reading.csv(), "SELECT id FROM t WHERE label > 'zzz'");
    reading.where(test(Function.IS_NULL, reading.column("small")));
    files.assertSame(reading.csv(), "SELECT id FROM " + quote(file) + " WHERE small IS NULL");
  }
}
