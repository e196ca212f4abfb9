package dev.daybreak.reference;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TableWrite.Mode;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.table.Tables;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes tables in one process, and checks them with Iceberg's library and DuckDB. */
class IcebergWriteTest {
  private static final String DAYS =
      "SELECT DATE '2030-01-01' + (range %% %d)::INTEGER AS day, range AS id, %d AS run FROM range(60)";

  @TempDir private Path folder;
  private TestTable tables;

  @BeforeEach
  void open() {
    tables = new TestTable(folder);
  }

  @AfterEach
  void close() {
    tables.close();
  }

  private List<String> runsByDay() {
    return tables.query("SELECT day(day), run, count(*) FROM t GROUP BY ALL");
  }

  private List<String> filesOnDisk() {
    return tables.store.list(tables.root.toString(), Integer.MAX_VALUE).stream()
        .map(ObjectInfo::url)
        .toList();
  }

  private void assertRefused(String sql, Mode mode, String words, String... partitionBy) {
    List<String> before = filesOnDisk();
    assertThatThrownBy(() -> tables.write(sql, mode, partitionBy))
        .isInstanceOf(JobException.class)
        .hasMessageContaining(words);
    assertThat(filesOnDisk()).isEqualTo(before);
  }

  @Test
  void eachModeKeepsTheRowsThatItShould() {
    tables.write(DAYS.formatted(3, 1), Mode.CREATE, "day");
    assertRefused(DAYS.formatted(3, 2), Mode.CREATE, "there is one");
    tables.write(DAYS.formatted(2, 2), Mode.APPEND);
    tables.write(DAYS.formatted(1, 3), Mode.OVERWRITE_PARTITIONS, "DAY");
    tables.write(DAYS.formatted(1, 4) + " WHERE false", Mode.OVERWRITE_PARTITIONS);
    assertThat(runsByDay()).containsExactly("1,3,60", "2,1,20", "2,2,30", "3,1,20");
    assertThat(tables.filesRead("day = DATE '2030-01-02'")).isEqualTo(2);
    assertThat(tables.filesRead("run > 2")).isEqualTo(1);
    String next = "SELECT run + 1 AS run, day%s FROM t WHERE run = 3";
    assertRefused(next.formatted(""), Mode.OVERWRITE, "columns [id BIGINT]");
    tables.write(next.formatted(", NULL::BIGINT AS id"), Mode.OVERWRITE);
    assertThat(runsByDay()).containsExactly("1,4,60");
    assertThat(tables.query("SELECT count(id) FROM t")).containsExactly("0");
    tables.write("FROM t WHERE false", Mode.OVERWRITE);
    assertThat(runsByDay()).isEmpty();
    assertThat(tables.table().snapshots()).hasSize(6);
  }

  @Test
  void metricsAndPartitionsAreThoseOfTheRows() {
    String sql =
        """
        SELECT range % 2 = 0 AS b, nullif('é/' || range % 3, 'é/0') AS "a tag", (range % 9)::TINYINT AS tiny,
          nullif(range - 500, 7) AS id, (range * -1.25)::DECIMAL(9, 2) AS d9, (range * -1.25)::DECIMAL(24, 2) AS d24,
          md5(range::VARCHAR) AS s, DATE '1969-12-01' + range::INTEGER AS day,
          TIMESTAMP '2030-01-01' + range * INTERVAL 1 SECOND AS ts, range / 4 AS real
        FROM range(1000)""";
    tables.write(sql, Mode.CREATE, "b", "a tag");
    List<DataFile> files = tables.liveFiles();
    assertThat(files).hasSize(6);
    String all = files.stream().map(file -> DuckDb.quote(file.location())).toList().toString();
    assertThat(tables.duck.difference(sql, "FROM read_parquet(" + all + ")")).isEmpty();
    for (DataFile file : files) {
      String from = " FROM " + DuckDb.quote(file.location());
      assertThat(file.fileSizeInBytes()).isEqualTo(Path.of(file.location()).toFile().length());
      assertThat(tables.expected("SELECT DISTINCT b, coalesce(\"a tag\", 'null')" + from))
          .containsExactly(
              file.partition().get(0, Object.class) + "," + file.partition().get(1, Object.class));
      for (Types.NestedField column : tables.table().schema().columns()) {
        String value =
            switch (column.name()) {
              case "day" -> "day - DATE '1970-01-01'";
              case "ts" -> "epoch_us(ts)";
              case "b", "d24", "real" -> "CASE WHEN false THEN 0 END";
              default -> '"' + column.name() + '"';
            };
        assertThat(
                tables.expected(
                    "SELECT count(*), count(*) - count(\"%s\"), min(%s), max(%2$s)"
                            .formatted(column.name(), value)
                        + from))
            .containsExactly(
                "%d,%d,%s,%s"
                    .formatted(
                        file.recordCount(),
                        file.nullValueCounts().get(column.fieldId()),
                        bound(file.lowerBounds(), column),
                        bound(file.upperBounds(), column)));
      }
    }
    assertThat(tables.filesRead("\"a tag\" = 'é/1' AND b")).isEqualTo(1);
    assertThat(tables.filesRead("\"a tag\" IS NULL")).isEqualTo(2);
    assertThat(tables.filesRead("s > 'g'")).isZero();
  }

  private static Object bound(Map<Integer, ByteBuffer> bounds, Types.NestedField column) {
    ByteBuffer bytes = bounds.get(column.fieldId());
    return bytes == null ? "" : Conversions.<Object>fromByteBuffer(column.type(), bytes);
  }

  @Test
  void anotherEnginesTableIsWrittenByItsIdsAndItsRules() {
    Schema schema =
        new Schema(
            required(1, "id", Types.LongType.get()),
            optional(2, "old", Types.StringType.get()),
            optional(3, "ts", Types.TimestampType.withZone()));
    Table table = tables.create(schema, PartitionSpec.unpartitioned(), 2);
    table.updateSchema().deleteColumn("old").addColumn("n", Types.IntegerType.get()).commit();
    tables.write("SELECT 7::BIGINT AS n, NULL::TIMESTAMPTZ AS ts, 1 AS ID", Mode.APPEND);
    assertThat(tables.query("FROM t")).containsExactly("1,,7");
    assertThat(tables.liveFiles().getFirst().valueCounts()).containsOnlyKeys(1, 3, 4);

    String select = "SELECT NULL::TIMESTAMPTZ AS ts, ";
    assertRefused(select + "1 AS n", Mode.APPEND, "columns [id BIGINT]");
    assertRefused(select + "1 AS id", Mode.OVERWRITE, "columns [n INTEGER]");
    assertRefused("SELECT 1 AS id", Mode.APPEND, "columns [ts TIMESTAMP");
    assertRefused(
        select + "nullif(range, 2) AS id, 7 AS n FROM range(3)", Mode.APPEND, "is required");
    assertRefused("SELECT 1 AS id, 2 AS other", Mode.APPEND, "no column \"other\"");
    assertRefused("SELECT 1.5 AS id", Mode.APPEND, "Cast it");
    assertRefused(
        select + "1 AS id, range << 40 AS n FROM range(2)",
        Mode.APPEND,
        "column \"n\" is INTEGER, and cannot hold 1099511627776");
    String whole = select + "1 AS id, 7 AS n";
    assertRefused(whole, Mode.APPEND, "partitioned by []", "id");
    assertRefused(whole, Mode.OVERWRITE_PARTITIONS, "no partitions");
    table.updateSpec().addField("n").commit();
    assertRefused(select + "1 AS id", Mode.APPEND, "needs a column \"n\"");
    assertRefused(whole, Mode.OVERWRITE_PARTITIONS, "older way");
  }

  @Test
  void aColumnThatCannotBeWrittenMayBeLeftOut() {
    Schema schema =
        new Schema(
            required(1, "id", Types.LongType.get()), optional(2, "tag", Types.UUIDType.get()));
    tables.create(schema, PartitionSpec.unpartitioned(), 2);
    tables.write("SELECT 1 AS id", Mode.APPEND);
    assertThat(tables.query("SELECT id FROM t")).containsExactly("1");
    assertThat(tables.liveFiles().getFirst().valueCounts()).containsOnlyKeys(1);
  }

  @Test
  void aNestedColumnMayNotBeLeftOut() {
    tables.write("SELECT 1 AS id, [1, 2] AS stops", Mode.CREATE);
    assertRefused("SELECT 1 AS id", Mode.OVERWRITE, "leaves out the table's columns [stops");
  }

  @Test
  void aWiderTypeFitsIfItsValuesDo() {
    tables.write("SELECT 1.5::DECIMAL(4, 1) AS d", Mode.CREATE);
    tables.write("SELECT nullif(range * 999, 0) AS d FROM range(2)", Mode.OVERWRITE);
    assertThat(tables.query("SELECT count(*), max(d), count(d) FROM t"))
        .containsExactly("2,999.0,1");
    assertRefused("SELECT 1000 AS d", Mode.APPEND, "\"d\" is DECIMAL(4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM s",
        "FROM s ORDER BY day LIMIT 5",
        "SELECT DISTINCT * FROM s WHERE day > DATE '2030-01-01'",
        "WITH w AS (FROM s) SELECT day, city, sum(amount) AS amount FROM w GROUP BY ALL",
        "FROM s UNION ALL FROM s"
      })
  void aFileWithOnlyAHeaderFitsAnyTypes(String sql) throws IOException {
    tables.write("SELECT DATE '2030-01-01' AS day, 'a' AS city, 1.5 AS amount", Mode.CREATE, "day");
    Path empty = Files.writeString(folder.resolve("empty.csv"), "day,city,amount\n");
    Reference.run(
        sql,
        Map.of("s", TableSpec.of(empty.toString())),
        tables.url(),
        new TableWrite(Mode.APPEND, List.of()),
        tables.store,
        TestTable.options());
    assertThat(tables.query("FROM t")).containsExactly("2030-01-01,a,1.5");
  }

  @Test
  void aCatalogsNameThatWasTakenForAPathIsPointedOut() {
    assertThatThrownBy(() -> new Tables(tables.store).pin(TableSpec.of(folder + "/lake.sales")))
        .hasMessageContaining("write catalog:lake.sales");
  }

  @Test
  void aNewTableIsRefusedWhatItCannotHold() {
    assertRefused("SELECT 1 AS a", Mode.CREATE, "named twice", "a", "A");
    assertRefused("SELECT INTERVAL 1 DAY AS a", Mode.CREATE, "cannot hold");
    assertRefused("SELECT 1e0 AS a", Mode.CREATE, "Cannot partition", "a");
    assertRefused("SELECT 1 AS a", Mode.CREATE, "Cannot partition by \"b\"", "b");
    assertRefused(
        "SELECT repeat('x', range::INTEGER * 2000) AS a FROM range(2)",
        Mode.CREATE,
        "1,024 characters",
        "a");
    tables.store.put(tables.root + "/day=1/part-0.parquet", new byte[1], Condition.ALWAYS);
    assertRefused("SELECT 1 AS a", Mode.OVERWRITE, "other files");
  }

  @ParameterizedTest
  @CsvSource({
    "APPEND,1,true",
    "OVERWRITE_PARTITIONS,2,true",
    "OVERWRITE_PARTITIONS,1,false",
    "OVERWRITE,2,false"
  })
  void rowsThatAnotherWriterAddsMeanwhileAreNeverLost(
      Mode mode, int theirPartition, boolean commits) {
    tables.write("SELECT 1 AS p, 'first' AS s", Mode.CREATE, "p");
    Reference.Options racing =
        TestTable.options()
            .withOnStage(
                stage -> {
                  if (stage.id() == 0) {
                    tables.write(
                        "SELECT %d AS p, 'theirs' AS s".formatted(theirPartition), Mode.APPEND);
                  }
                });
    Throwable failure =
        catchThrowable(
            () ->
                tables.write(
                    "SELECT p, 'ours' AS s FROM t", new TableWrite(mode, List.of()), racing));
    List<String> rows = tables.query("SELECT s FROM t");
    assertThat(rows).contains("theirs");
    assertThat(rows.contains("ours")).isEqualTo(commits);
    if (commits) {
      assertThat(failure).isNull();
    } else {
      assertThat(failure).hasMessageContaining("another writer changed");
      assertThat(filesOnDisk()).filteredOn(url -> url.endsWith(".parquet")).hasSize(2);
    }
  }

  @Test
  void aTablesFolderIsRefusedWithItsName() {
    tables.write("SELECT 1 AS a", Mode.CREATE);
    assertThatThrownBy(() -> new Tables(tables.store).pin(TableSpec.of(tables.root + "/data")))
        .hasMessageContaining("Name the table as " + tables.url());
  }
}
