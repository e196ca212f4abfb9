package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.read.DeletionVectors;
import dev.daybreak.storage.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes a table that asks for merge-on-read, and DuckDB's copy of it. */
class DeleteFilesTest {
  private static final String ROWS =
      "SELECT range AS id, range %% 2 AS day, 'v' || range %% 1000 AS s FROM range(%d)";
  private static final String DIGEST =
      "SELECT day, count(*), count(DISTINCT id), sum(id * (length(s) + 1)) FROM t GROUP BY day ORDER BY day";
  private static final String MERGE =
      """
      MERGE INTO t USING (SELECT range * 97 + %d AS id FROM range(1100)) f ON t.id = f.id
      WHEN MATCHED AND f.id %% 5 = 0 THEN DELETE
      WHEN MATCHED THEN UPDATE SET s = s || '+'
      WHEN NOT MATCHED THEN INSERT VALUES (f.id, 1, 'new')""";
  private static final String COMPACT = "CALL system.rewrite_data_files(table => 'default.table')";

  @TempDir Path folder;
  private TestTable tables;

  @BeforeEach
  void open() throws IOException {
    tables = new TestTable(Files.createDirectories(folder.resolve("default")));
  }

  @AfterEach
  void close() {
    tables.close();
  }

  private void create(int version, int rows) {
    tables.write(ROWS.formatted(rows), TableWrite.Mode.CREATE, "day");
    tables.duck.execute("CREATE TABLE t AS " + ROWS.formatted(rows));
    set("format-version", String.valueOf(version));
    Stream.of("delete", "update", "merge")
        .forEach(kind -> set("write.%s.mode".formatted(kind), "merge-on-read"));
  }

  private void set(String key, String value) {
    tables.table().updateProperties().set(key, value).commit();
  }

  private void run(String sql, ObjectStore store, Reference.Options options) {
    ReferenceScript.run(
        sql,
        Map.of("t", TableSpec.of(tables.url())),
        null,
        store,
        options.withCatalog(Catalog.warehouse(store, folder.toString())));
  }

  private void run(String sql) {
    run(sql, tables.store, TestTable.options());
  }

  private void change(String sql) {
    run(sql);
    expectAfter(sql);
  }

  private void expectAfter(String... statements) {
    Stream.of(statements).forEach(tables.duck::execute);
    assertThat(tables.query(DIGEST)).isEqualTo(tables.expected(DIGEST));
    assertThat(tables.query("SELECT count(*) FROM t"))
        .isEqualTo(tables.expected("SELECT count(*) FROM t"));
    assertThat(tables.table().currentSnapshot().summary())
        .as("no delete file outlives its use")
        .containsEntry("total-delete-files", String.valueOf(deletes().size()));
  }

  private List<String> files() {
    return tables.liveFiles().stream().map(DataFile::location).toList();
  }

  /** As Iceberg's library would apply them. */
  private List<DeleteFile> deletes() {
    List<DeleteFile> all = new ArrayList<>();
    for (FileScanTask task : tables.table().newScan().planFiles()) {
      assertThat(task.deletes().size()).isLessThan(2);
      all.addAll(task.deletes());
    }
    return all;
  }

  @ParameterizedTest
  @CsvSource({"2,PARQUET", "3,PUFFIN"})
  void aFileThatLosesFewRowsStaysUntilItIsCompacted(int version, FileFormat format) {
    create(version, 100_000);
    List<String> loaded = files();
    change("DELETE FROM t WHERE id % 1000 = 1");
    assertThat(deletes())
        .singleElement()
        .returns(format, DeleteFile::format)
        .returns(100L, DeleteFile::recordCount);
    change("UPDATE t SET s = 'changed' WHERE id % 1000 IN (1, 2, 3)");
    assertThat(deletes()).extracting(DeleteFile::recordCount).containsExactlyInAnyOrder(100L, 200L);
    change(MERGE.formatted(0));
    assertThat(files()).containsAll(loaded);

    run(COMPACT);
    expectAfter();
    assertThat(deletes()).isEmpty();
    run("CALL system.expire_snapshots('default.table', TIMESTAMP '2999-01-01 00:00:00')");
    expectAfter();
    assertThat(tables.store.list(tables.root + "/data/", 100))
        .extracting(file -> file.url())
        .containsExactlyInAnyOrderElementsOf(files());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void nightsWithNoUpkeepLeaveFewFilesAndFewDeletedRows(int version) {
    create(version, 100_000);
    for (int night = 0; night < 15; night++) {
      run(MERGE.formatted(night));
      tables.duck.execute(MERGE.formatted(night));
      assertThat(deletes().stream().mapToLong(DeleteFile::recordCount).sum()).isLessThan(15_000);
    }
    expectAfter();
    assertThat(files()).hasSizeLessThan(35);
  }

  @Test
  void filesThatLoseRowsAlikeAreRewrittenOnDifferentNights() {
    String rows =
        "SELECT range % 16 AS day, range // 16 AS id, range * range % 99991 AS n FROM range(600000)";
    tables.write(rows, TableWrite.Mode.CREATE, "day");
    List<String> loaded = files();
    run("DELETE FROM t WHERE id % 100 < 8");
    assertThat(files()).hasSize(16).hasSameElementsAs(loaded);
    run("DELETE FROM t WHERE id % 100 < 12");
    assertThat(files().stream().filter(loaded::contains)).hasSizeBetween(3, 13);
    run("DELETE FROM t WHERE id % 100 < 17");
    assertThat(files()).doesNotContainAnyElementsOf(loaded);
  }

  @ParameterizedTest
  @CsvSource({"100000,1", "1000,0"})
  void aNewTableIsMarkedUnlessItsFilesAreTiny(int rows, int deleteFiles) {
    tables.write(ROWS.formatted(rows), TableWrite.Mode.CREATE, "day");
    tables.duck.execute("CREATE TABLE t AS " + ROWS.formatted(rows));
    change("DELETE FROM t WHERE id = 2");
    assertThat(deletes()).hasSize(deleteFiles);
    set("write.delete.mode", "copy-on-write");
    change("DELETE FROM t WHERE id = 4");
    assertThat(deletes()).isEmpty();
  }

  @Test
  void eachKindOfStatementFollowsItsOwnProperty() {
    create(2, 1000);
    set("write.update.mode", "copy-on-write");
    change("UPDATE t SET s = 'changed' WHERE id = 1");
    assertThat(deletes()).isEmpty();
    change("DELETE FROM t WHERE id = 2");
    assertThat(deletes()).hasSize(1);
    change("DELETE FROM t WHERE day = 0");
    assertThat(deletes()).isEmpty();
    set("write.merge.mode", "lazy");
    assertThatThrownBy(() -> run(MERGE.formatted(0)))
        .hasMessageContaining("write.merge.mode is 'lazy'");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aDataFileIsNamedAsItsTableSpellsIt(int version) {
    tables.create(
        new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())),
        PartitionSpec.unpartitioned(),
        version);
    set("write.delete.mode", "merge-on-read");
    run("INSERT INTO t VALUES (1), (2), (3); DELETE FROM t WHERE id = 2");
    assertThat(deletes())
        .singleElement()
        .extracting(DeleteFile::referencedDataFile)
        .asString()
        .startsWith("file:");
    assertThat(tables.query("FROM t")).containsExactly("1", "3");
  }

  @Test
  void aVectorTakesOverThePositionsOfAnUpgradedTable() {
    create(2, 100_000);
    change("DELETE FROM t WHERE id IN (2, 4)");
    set("format-version", "3");
    change("DELETE FROM t WHERE id = 6");
    assertThat(deletes())
        .singleElement()
        .returns(FileFormat.PUFFIN, DeleteFile::format)
        .returns(3L, DeleteFile::recordCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void everyShapeOfPoolWritesTheSameBytes(int version) throws IOException {
    create(version, 100_000);
    change(MERGE.formatted(1));
    long before = tables.table().currentSnapshot().snapshotId();
    run(MERGE.formatted(2));
    Map<String, HashCode> bytes = digests();
    tables.table().manageSnapshots().rollbackTo(before).commit();
    run(
        MERGE.formatted(2),
        tables.store,
        TestTable.options().withPool(8, 2, 128 << 20).withSizing(new Sizing(2000)));
    assertThat(digests()).hasSize(2).isEqualTo(bytes);
  }

  /** Between the marked files lie some that are untouched, emptied or rewritten. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void oneSplitMarksSeveralFiles(int version) throws IOException {
    String rows =
        "SELECT range AS id, range % 60 AS day, 'v' || range % 1000 AS s FROM range(300000)";
    tables.write(rows, TableWrite.Mode.CREATE, "day");
    tables.duck.execute("CREATE TABLE t AS " + rows);
    set("format-version", String.valueOf(version));
    set("write.delete.mode", "merge-on-read");
    change("DELETE FROM t WHERE id < 30");
    long before = tables.table().currentSnapshot().snapshotId();
    String mixed =
        "DELETE FROM t WHERE id % 101 = 0 AND day % 7 > 0 OR id % 60 = 22 OR id % 120 = 41";
    change(mixed);
    Map<String, HashCode> bytes = digests();
    assertThat(bytes.keySet()).anyMatch(name -> name.contains("-00003"));
    tables.table().manageSnapshots().rollbackTo(before).commit();
    run(
        mixed,
        tables.store,
        TestTable.options().withPool(8, 2, 128 << 20).withSizing(new Sizing(2000)));
    assertThat(digests()).isEqualTo(bytes);
  }

  private Map<String, HashCode> digests() throws IOException {
    Map<String, HashCode> digests = new TreeMap<>();
    for (DeleteFile file : deletes()) {
      Path path = Path.of(file.location());
      digests.put(path.getFileName().toString(), Warehouse.digest(path));
    }
    return digests;
  }

  /** If a new library changes them, raise {@code Sink.Layout.VERSION}. */
  @Test
  void aVectorsBytesAreFixed() {
    var positions = new BitSet();
    positions.set(70_000, 90_000);
    for (int i = 0; i < 9000; i++) {
      positions.set(i * 7 + i % 2 * 200_000);
    }
    assertThat(
            Hashing.sha256().hashBytes(DeletionVectors.encode("/t/a.parquet", positions).bytes()))
        .hasToString("4f4fe2db107941a9396cb7ce894a15d49f0d5b3b22d3615d3dcfa6a82f23d0b8");
  }

  static Stream<Arguments> races() {
    String sql = "UPDATE t SET s = s || 'a' WHERE day = 0 AND id < 10";
    return Stream.of(2, 3)
        .flatMap(
            version ->
                Stream.of(
                    Arguments.of(version, sql, "DELETE FROM t WHERE id = 5000"),
                    Arguments.of(version, sql, "UPDATE t SET s = s || 'bb' WHERE id < 7"),
                    Arguments.of(version, sql, "DELETE FROM t WHERE day = 1 AND id < 7"),
                    Arguments.of(version, sql, "DELETE FROM t WHERE id % 3 = 1"),
                    Arguments.of(version, "DELETE FROM t WHERE id % 3 = 1", sql),
                    Arguments.of(version, sql, COMPACT),
                    Arguments.of(version, COMPACT, sql),
                    Arguments.of(
                        version,
                        sql,
                        "ALTER TABLE default.table SET TBLPROPERTIES ('format-version' = '3')")));
  }

  @ParameterizedTest
  @MethodSource("races")
  void aRaceLosesNoChange(int version, String sql, String other) {
    create(version, 50_000);
    change("DELETE FROM t WHERE id IN (100, 101)");
    var due = new AtomicBoolean(true);
    run(
        sql,
        tables.storeThatFirst(
            (method, url) -> {
              if (method.equals("put") && url.endsWith(".metadata.json") && due.getAndSet(false)) {
                TestTable.aside(() -> run(other));
              }
            }),
        TestTable.options());
    assertThat(due).isFalse();
    expectAfter(
        Stream.of(other, sql).filter(each -> !each.contains("default.")).toArray(String[]::new));
  }
}
