package dev.daybreak.reference;

import static dev.daybreak.plan.table.TableWrite.Mode.APPEND;
import static dev.daybreak.plan.table.TableWrite.Mode.OVERWRITE_PARTITIONS;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that Iceberg's format has no sure way to hold. */
class OddTablesTest {
  @TempDir Path folder;

  @Test
  void aNameThatTheMappingHasMovedMeansTheColumnThatNoOtherClaims() {
    var schema =
        new Schema(
            optional(1, "a", Types.IntegerType.get()), optional(2, "b", Types.IntegerType.get()));
    try (var tables = new TestTable(folder)) {
      Table table = tables.create(schema, PartitionSpec.unpartitioned(), 2);
      Path file = tables.parquet("SELECT 1 AS a, 2 AS b", "");
      table.newAppend().appendFile(tables.dataFile(table, file).build()).commit();
      String mapping = NameMappingParser.toJson(MappingUtil.create(schema));
      table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
      table.updateSchema().renameColumn("a", "old").commit();
      table.updateSchema().renameColumn("b", "a").commit();
      assertThat(tables.query("SELECT old, a FROM t")).containsExactly("1,2");
    }
  }

  /** Its one file has no field ids. */
  private static Table imported(TestTable tables) {
    var schema =
        new Schema(
            optional(1, "id", Types.IntegerType.get()), optional(2, "kg", Types.IntegerType.get()));
    Table table = tables.create(schema, PartitionSpec.unpartitioned(), 2);
    String mapping = NameMappingParser.toJson(MappingUtil.create(schema));
    table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
    append(tables, table, "SELECT 1 AS id, 10 AS kg", "");
    return table;
  }

  private static void append(TestTable tables, Table table, String sql, String ids) {
    table.newAppend().appendFile(tables.dataFile(table, tables.parquet(sql, ids)).build()).commit();
  }

  @Test
  void aNameThatHasGoneToAYoungerColumnKeepsItsMeaning() {
    try (var tables = new TestTable(folder)) {
      Table table = imported(tables);
      table.updateSchema().renameColumn("kg", "net").commit();
      table.updateSchema().addColumn("kg", Types.IntegerType.get()).commit();
      assertThat(tables.query("SELECT * FROM t")).containsExactly("1,10,");

      // Imported now, with no counts, the same file could have either column.
      table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
      append(tables, table, "SELECT 1 AS id, 10 AS kg", "");
      for (String column : new String[] {"net", "kg"}) {
        assertThatThrownBy(() -> tables.query("SELECT %s FROM t".formatted(column)))
            .hasMessageContainingAll("\"kg\"", "\"net\"", "name-mapping");
      }
      assertThat(tables.query("SELECT id FROM t")).containsExactly("1");

      String corrected =
          """
          [{"field-id": 1, "names": ["id"]}, {"field-id": 2, "names": ["kg", "net"]}]""";
      table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, corrected).commit();
      assertThat(tables.query("SELECT * FROM t")).containsExactly("1,10,");
    }
  }

  @Test
  void aFileThatHasBothColumnsOrItsOwnIdsIsRead() {
    try (var tables = new TestTable(folder)) {
      Table table = imported(tables);
      table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
      append(tables, table, "SELECT 1 AS id, 10 AS kg", "id: 1, kg: 2");
      table.updateSchema().renameColumn("kg", "net").commit();
      table.updateSchema().addColumn("kg", Types.IntegerType.get()).commit();
      append(tables, table, "SELECT 2 AS id, 20 AS net, 21 AS kg", "");
      assertThat(tables.query("SELECT * FROM t")).containsExactly("1,10,", "2,20,21");
    }
  }

  /** Its file was imported after {@code kg} had been renamed and added again, as id 3. */
  private static Table importedLate(TestTable tables, String sql, Map<Integer, Long> counts) {
    Table table = imported(tables);
    table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    append(tables, table, "SELECT 1 AS id, 10 AS kg", "id: 1, kg: 2");
    table.updateSchema().renameColumn("kg", "v1").commit();
    table.updateSchema().addColumn("kg", Types.IntegerType.get()).commit();
    var metrics = new Metrics(1L, null, counts, null, null);
    table
        .newAppend()
        .appendFile(tables.dataFile(table, tables.parquet(sql, "")).withMetrics(metrics).build())
        .commit();
    return table;
  }

  @Test
  void soIsOneThatItsManifestShowsToHaveOnlyTheNewColumn() {
    try (var tables = new TestTable(folder)) {
      var _ = importedLate(tables, "SELECT 2 AS id, 21 AS kg", Map.of(1, 1L, 3, 1L));
      assertThat(tables.query("SELECT * FROM t")).containsExactly("1,10,", "2,,21");
      assertThat(tables.query("SELECT id FROM t WHERE v1 IS NULL")).containsExactly("2");
    }
  }

  @Test
  void aLaterImportIsReadIfTheRenamedColumnIsAList() {
    var schema =
        new Schema(
            optional(1, "id", Types.IntegerType.get()),
            optional(2, "kg", Types.ListType.ofOptional(3, Types.IntegerType.get())));
    try (var tables = new TestTable(folder)) {
      Table table = tables.create(schema, PartitionSpec.unpartitioned(), 2);
      table.updateSchema().renameColumn("kg", "v1").commit();
      table.updateSchema().addColumn("kg", Types.IntegerType.get()).commit();
      String mapping = NameMappingParser.toJson(MappingUtil.create(table.schema()));
      table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
      var metrics = new Metrics(1L, null, Map.of(1, 1L, 4, 1L), null, null);
      Path file = tables.parquet("SELECT 2 AS id, 21 AS kg", "");
      table
          .newAppend()
          .appendFile(tables.dataFile(table, file).withMetrics(metrics).build())
          .commit();
      assertThat(tables.query("SELECT id, kg FROM t")).containsExactly("2,21");
    }
  }

  @Test
  void aNameThatIsReusedASecondTimeIsNoticedToo() {
    try (var tables = new TestTable(folder)) {
      Table table =
          importedLate(tables, "SELECT 2 AS id, 20 AS v1, 21 AS kg", Map.of(1, 1L, 2, 1L, 3, 1L));
      table.updateSchema().renameColumn("kg", "v2").commit();
      table.updateSchema().addColumn("kg", Types.IntegerType.get()).commit();
      assertThat(tables.query("SELECT v1, v2, kg FROM t")).containsExactly("10,,", "20,21,");
    }
  }

  @Test
  void aColumnThatIsDroppedAndAddedAgainIsNullInAnImportedFile() {
    try (var tables = new TestTable(folder)) {
      Table table = imported(tables);
      table.updateSchema().deleteColumn("kg").commit();
      table.updateSchema().addColumn("kg", Types.IntegerType.get()).commit();
      assertThat(tables.query("SELECT * FROM t")).containsExactly("1,");
    }
  }

  /** Imports one row, with a count for each of these ids. */
  private static void appendCounted(TestTable tables, Table table, String sql, Integer... ids) {
    var counts = Stream.of(ids).collect(Collectors.toMap(id -> id, _ -> 1L));
    var metrics = new Metrics(1L, null, counts, null, null);
    table
        .newAppend()
        .appendFile(tables.dataFile(table, tables.parquet(sql, "")).withMetrics(metrics).build())
        .commit();
  }

  /** Its files have an earlier {@code kg} and today's, and the first one's snapshot has expired. */
  private static void importAroundADrop(TestTable tables, boolean forgetSchemas) {
    Table table = imported(tables);
    table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    appendCounted(tables, table, "SELECT 1 AS id, 10 AS kg", 1, 2);
    table.updateSchema().deleteColumn("kg").commit();
    table.updateSchema().addColumn("kg", Types.IntegerType.get()).commit();
    appendCounted(tables, table, "SELECT 2 AS id, 20 AS kg", 1, 3);
    table
        .expireSnapshots()
        .expireOlderThan(Long.MAX_VALUE)
        .deleteWith(_ -> {})
        .cleanExpiredMetadata(forgetSchemas)
        .commit();
  }

  @Test
  void countsTellTheTwoApartOnceSnapshotsHaveExpired() {
    try (var tables = new TestTable(folder)) {
      importAroundADrop(tables, false);
      assertThat(tables.query("FROM t")).containsExactly("1,", "2,20");
      assertThat(tables.query("SELECT id FROM t WHERE kg IS NULL")).containsExactly("1");
    }
  }

  @Test
  void aColumnIsRefusedIfItsFileCountsAnIdThatTheTableHasForgotten() {
    try (var tables = new TestTable(folder)) {
      importAroundADrop(tables, true);
      assertThatThrownBy(() -> tables.query("FROM t"))
          .hasMessageContainingAll("\"kg\"", "a dropped column");
      assertThat(tables.query("SELECT id FROM t")).containsExactly("1", "2");
    }
  }

  @Test
  void swappedNamesAreRefused() {
    try (var tables = new TestTable(folder)) {
      Table table = imported(tables);
      table.updateSchema().renameColumn("kg", "spare").commit();
      table.updateSchema().renameColumn("id", "kg").commit();
      table.updateSchema().renameColumn("spare", "id").commit();
      for (String column : new String[] {"id", "kg"}) {
        assertThatThrownBy(() -> tables.query("SELECT %s FROM t".formatted(column)))
            .hasMessageContainingAll("\"kg\"", "\"id\"", "name-mapping");
      }
    }
  }

  @Test
  void aNameInAnotherCaseIsFound() {
    try (var tables = new TestTable(folder)) {
      Table table = imported(tables);
      append(tables, table, "SELECT 2 AS id, 20 AS \"Kg\"", "");
      assertThat(tables.query("FROM t")).containsExactly("1,10", "2,20");
    }
  }

  @Test
  void withNoCountOfNullsAPartitionsColumnIsItsValueInEveryClause() {
    try (var tables = new TestTable(folder)) {
      Table table = imported(tables);
      table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
      table.updateSpec().addField("kg").commit();
      Path file = tables.parquet("FROM (VALUES (1, 7), (2, NULL)) v(id, kg)", "");
      table
          .newAppend()
          .appendFile(tables.dataFile(table, file).withPartitionPath("kg=7").build())
          .commit();
      assertThat(tables.query("FROM t")).containsExactly("1,7", "2,7");
      assertThat(tables.query("SELECT id FROM t WHERE kg = 7")).containsExactly("1", "2");
      assertThat(tables.query("FROM t WHERE kg IS NULL")).isEmpty();
    }
  }

  /** The time in milliseconds, cut down to a millisecond, as it should be, and in nanoseconds. */
  @ParameterizedTest
  @CsvSource({
    "1769901005250,1",
    "1769901005250000,0",
    "1769901005250400,0",
    "1769901005250400000,1"
  })
  void aTimeIsFoundWhateverUnitItsBoundsHave(long bound, int readInVain) {
    var type = Types.TimestampType.withoutZone();
    try (var tables = new TestTable(folder)) {
      Table table =
          tables.create(new Schema(optional(1, "ts", type)), PartitionSpec.unpartitioned(), 2);
      Path file = tables.parquet("SELECT TIMESTAMP '2026-01-31 23:10:05.2504' AS ts", "ts: 1");
      var bounds = Map.of(1, Conversions.toByteBuffer(type, bound));
      var metrics = new Metrics(1L, null, null, null, null, bounds, bounds);
      table
          .newAppend()
          .appendFile(tables.dataFile(table, file).withMetrics(metrics).build())
          .commit();
      assertThat(tables.query("FROM t WHERE ts > '2026-01-31 23:10:05.250' AND ts < '2026-02-01'"))
          .hasSize(1);
      assertThat(tables.filesRead("ts >= '2026-02-01'")).isEqualTo(readInVain);
    }
  }

  @Test
  void anImportedTimeIsFoundThoughItsNanosecondsLookLikeMicroseconds() {
    var type = Types.TimestampType.withoutZone();
    try (var tables = new TestTable(folder)) {
      Table table =
          tables.create(new Schema(optional(1, "ts", type)), PartitionSpec.unpartitioned(), 2);
      String mapping = NameMappingParser.toJson(MappingUtil.create(table.schema()));
      table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
      Path file = tables.parquet("SELECT TIMESTAMP '1970-01-21 00:00:00' AS ts", "ts: 1");
      var bounds = Map.of(1, Conversions.toByteBuffer(type, 20 * 86_400_000_000_000L));
      var metrics = new Metrics(1L, null, null, null, null, bounds, bounds);
      table
          .newAppend()
          .appendFile(tables.dataFile(table, file).withMetrics(metrics).build())
          .commit();
      assertThat(tables.query("FROM t WHERE ts < '1971-01-01'")).hasSize(1);
      assertThat(tables.filesRead("ts >= '2026-01-01'")).isZero();
    }
  }

  @Test
  void aManifestHasOnlyTheMetricsThatItsTableAllows() {
    String row = "SELECT 'secret' AS a, 'secret' AS b, 'secret' AS c";
    try (var tables = new TestTable(folder)) {
      tables.write(row + " WHERE false", APPEND);
      tables
          .table()
          .updateProperties()
          .set("write.metadata.metrics.default", "none")
          .set("write.metadata.metrics.column.b", "counts")
          .set("write.metadata.metrics.column.c", "truncate(2)")
          .commit();
      tables.write(row, APPEND);
      DataFile file = tables.liveFiles().getFirst();
      assertThat(file.valueCounts()).containsOnlyKeys(2, 3);
      var text = Types.StringType.get();
      assertThat(file.lowerBounds())
          .containsExactly(Map.entry(3, Conversions.toByteBuffer(text, "se")));
      assertThat(file.upperBounds())
          .containsExactly(Map.entry(3, Conversions.toByteBuffer(text, "sf")));
      assertThat(tables.query("FROM t WHERE a = 'secret' AND c = 'secret'")).hasSize(1);
    }
  }

  @Test
  void nullsThatAPartitionsValueDeniesAreFoundByTheirCount() {
    var schema =
        new Schema(
            optional(1, "id", Types.IntegerType.get()), optional(2, "s", Types.StringType.get()));
    try (var tables = new TestTable(folder)) {
      Table table =
          tables.create(schema, PartitionSpec.builderFor(schema).identity("s").build(), 2);
      Path file =
          tables.parquet("FROM (VALUES (1, 'a'), (2, NULL), (3, 'a')) v(id, s)", "id: 1, s: 2");
      var counts = new Metrics(3L, null, Map.of(2, 3L), Map.of(2, 1L), null);
      table
          .newAppend()
          .appendFile(
              tables.dataFile(table, file).withPartitionPath("s=a").withMetrics(counts).build())
          .commit();
      assertThat(tables.query("SELECT id FROM t WHERE s IS NULL")).containsExactly("2");
      assertThat(tables.query("SELECT id FROM t WHERE s IS NOT NULL")).containsExactly("1", "3");
      assertThat(tables.query("SELECT count(*) FROM t WHERE s = 'a'")).containsExactly("2");
    }
  }

  @Test
  void theEndOfTheDayIsRefusedAsAPartition() {
    try (var tables = new TestTable(folder)) {
      assertThatThrownBy(() -> tables.write("SELECT TIME '24:00:00' AS k, 1 AS n", APPEND, "k"))
          .hasMessageContaining("Cannot partition by TIME '24:00:00'");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TIME '23:59:59.999999'",
        "DATE 'infinity'",
        "DATE '-infinity'",
        "TIMESTAMP 'infinity'",
        "TIMESTAMPTZ '-infinity'",
        "'a/b%'",
        "NULL::TIME"
      })
  void anOddValueIsAPartition(String value) {
    try (var tables = new TestTable(folder)) {
      tables.write("SELECT %s AS k, 1 AS n".formatted(value), APPEND, "k");
      assertThat(tables.query("SELECT n FROM t WHERE k IS NOT DISTINCT FROM " + value))
          .containsExactly("1");
    }
  }

  @ParameterizedTest
  @CsvSource({"a b,a_x20b,a_x20b_", "a_x20b,a b,a b_", "1,_1,n", "é.😀,日本,n"})
  void namesThatManifestsSpellAlikeAreTwoPartitions(String one, String two, String third) {
    String sql = "SELECT 1 AS \"%s\", %%d AS \"%s\", %%d AS \"%s\"".formatted(one, two, third);
    try (var tables = new TestTable(folder)) {
      tables.write(sql.formatted(2, 3), APPEND, one, two);
      tables.write(sql.formatted(4, 5), APPEND, one, two);
      tables.write(sql.formatted(2, 6), OVERWRITE_PARTITIONS);
      assertThat(tables.query("FROM t")).containsExactly("1,2,6", "1,4,5");
      assertThat(tables.query("FROM t WHERE \"%s\" = 4".formatted(two))).containsExactly("1,4,5");
    }
  }

  @Test
  void aTableWhoseManifestsNobodyCanWriteIsRefused() {
    var schema =
        new Schema(
            optional(1, "a b", Types.IntegerType.get()),
            optional(2, "a_x20b", Types.IntegerType.get()));
    try (var tables = new TestTable(folder)) {
      tables.create(
          schema, PartitionSpec.builderFor(schema).identity("a b").identity("a_x20b").build(), 2);
      assertThatThrownBy(() -> tables.write("SELECT 1 AS \"a b\", 2 AS a_x20b", APPEND))
          .hasMessageContaining("[a b, a_x20b] alike");
    }
  }
}
