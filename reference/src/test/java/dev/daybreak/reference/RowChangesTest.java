package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.table.DeleteFormat;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.KeyBucket;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.commit.TableCommit;
import dev.daybreak.storage.iceberg.commit.Targets;
import dev.daybreak.storage.iceberg.read.SnapshotReader;
import dev.daybreak.storage.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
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

/** Changes a table, and DuckDB's copy of it, and looks at which files that has read and written. */
class RowChangesTest {
  private static final String ROWS =
      "SELECT range AS id, range %% 2 AS day, 'v' || range %% 1000 AS s FROM range(%d)";
  private static final String DIGEST =
      "SELECT day, count(*), count(DISTINCT id), sum(id * (length(s) + 1)), min(s), max(s) FROM t GROUP BY day ORDER BY day";
  private static final String UPSERT =
      """
      MERGE INTO t USING (SELECT range * 97 AS id FROM range(%d)) f ON t.id = f.id
      WHEN MATCHED AND f.id %% 5 = 0 THEN DELETE
      WHEN MATCHED THEN UPDATE SET s = s || '+', day = f.id %% 3
      WHEN NOT MATCHED THEN INSERT VALUES (f.id, 7, 'new')""";

  @TempDir Path folder;
  private TestTable tables;

  @BeforeEach
  void open() {
    tables = new TestTable(folder);
  }

  @AfterEach
  void close() {
    tables.close();
  }

  private void create(int rows, String... partitionBy) {
    tables.write(ROWS.formatted(rows), TableWrite.Mode.CREATE, partitionBy);
    tables.duck.execute("CREATE TABLE t AS " + ROWS.formatted(rows));
    // As a table of an earlier release, or of another engine.
    tables.table().updateProperties().remove(DeleteFormat.BY_DEFAULT).commit();
  }

  private void run(String sql, ObjectStore store, Reference.Options options) {
    ReferenceScript.run(sql, Map.of("t", TableSpec.of(tables.url())), null, store, options);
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
    expectSameRows(statements[0]);
  }

  private void expectSameRows(String what) {
    assertThat(tables.query(DIGEST)).as(what).isEqualTo(tables.expected(DIGEST));
  }

  private List<String> files() {
    return tables.liveFiles().stream().map(DataFile::location).toList();
  }

  @Test
  void duckDbsStatementsMeanWhatTheyDoThere() {
    create(1000, "day");
    Stream.of(
            "INSERT INTO t VALUES ('2000', 2.5, 7), (2001.5, NULL, DEFAULT)",
            "INSERT INTO t BY NAME SELECT 'x' AS s, 3000 AS id",
            "UPDATE t SET s = id // 2 WHERE id % 7 = 0",
            "UPDATE t SET s = v.s FROM (VALUES (1, 'one'), (2, 'two')) v(id, s) WHERE t.id = v.id",
            "DELETE FROM t USING range(10) a, range(3) b WHERE id = a.range * 10",
            "DELETE FROM t WHERE id > (SELECT avg(id) * 1.5 FROM t)",
            UPSERT.formatted(20),
            "TRUNCATE t",
            UPSERT.formatted(20))
        .forEach(this::change);
  }

  @Test
  void largeFilesKeepTheirOrderAndBucketsOnEveryShapeOfPool() throws IOException {
    create(1_200_000, "day");
    List<String> buckets =
        tables.liveFiles().stream()
            .map(file -> file.partition() + " " + KeyBucket.ofFile(file.location()))
            .toList();
    long first = tables.table().currentSnapshot().snapshotId();
    change(UPSERT.formatted(13_000));
    assertThat(tables.liveFiles())
        .extracting(file -> file.partition() + " " + KeyBucket.ofFile(file.location()))
        .containsAll(buckets)
        .hasSize(buckets.size() + 4);
    Map<String, HashCode> bytes = digests();
    tables.table().manageSnapshots().rollbackTo(first).commit();
    run(
        UPSERT.formatted(13_000),
        tables.store,
        TestTable.options().withPool(8, 2, 128 << 20).withSizing(new Sizing(2000)));
    assertThat(digests()).isEqualTo(bytes);
  }

  private Map<String, HashCode> digests() throws IOException {
    Map<String, HashCode> digests = new TreeMap<>();
    for (String file : files()) {
      digests.put(Path.of(file).getFileName().toString(), Warehouse.digest(Path.of(file)));
    }
    return digests;
  }

  @Test
  void onlyTouchedFilesAreRewrittenAndSmallOnesDoNotMultiply() {
    create(1000, "day");
    List<String> before = files();
    change("DELETE FROM t WHERE id % 1000 = 2000");
    assertThat(files()).isEqualTo(before);
    change("UPDATE t SET s = 'odd' WHERE id % 10 = 3");
    assertThat(files()).hasSize(2).filteredOn(before::contains).hasSize(1);
  }

  /** After a restore it would otherwise run again, and take rows that have come since. */
  @Test
  void aDeleteThatChangesNothingStillLeavesItsReceipt() {
    create(1000, "day");
    run("DELETE FROM t WHERE day = 5");
    assertThat(tables.table().properties().get("daybreak.receipts").split(",", -1)).hasSize(2);
  }

  @Test
  void wholeFilesGoUnread() {
    create(1000, "day");
    List<FilePiece> read = new ArrayList<>();
    Reference.Options noting =
        TestTable.options()
            .withOnStage(
                stage ->
                    stage
                        .splits()
                        .forEach(
                            split -> split.parts().forEach(part -> read.addAll(part.pieces()))));
    run("DELETE FROM t WHERE day = 1", tables.store, noting);
    expectAfter("DELETE FROM t WHERE day = 1");
    run("INSERT INTO t REPLACE WHERE id < 5000 SELECT 1, 2, 'x'", tables.store, noting);
    expectAfter("DELETE FROM t", "INSERT INTO t SELECT 1, 2, 'x'");
    assertThat(read).isEmpty();
  }

  private List<Stage> stagesOf(String sql) {
    List<Stage> stages = new ArrayList<>();
    run(sql, tables.store, TestTable.options().withOnStage(stages::add));
    expectAfter(sql);
    return stages;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"true | false", "day = 1 | false", "day = 1 AND id > 5 | true", "id % 2 = 1 | true"})
  void anUpdateOfWholeFilesNumbersNoRow(String condition, boolean numbered) {
    create(70_000, "day");
    tables.table().updateProperties().set(DeleteFormat.DELETE_MODE, "merge-on-read").commit();
    change("DELETE FROM t WHERE id % 101 = 0");
    assertThat(
            stagesOf("UPDATE t SET s = concat(s, '+'), day = id % 3 WHERE " + condition).stream()
                .anyMatch(stage -> stage.program().sink() instanceof Sink.Range))
        .isEqualTo(numbered);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "f",
        "(SELECT id FROM f JOIN t USING (id) WHERE day = 1 UNION ALL SELECT -id - 1 FROM f) f"
      })
  void aSmallSourceMovesOnlyTheRowsThatItMayMatch(String source) {
    create(600_000);
    Path feed = tables.parquet("SELECT range * 101 AS id FROM range(6000)", "id: 1");
    String merge =
        "MERGE INTO t USING "
            + source
            + " ON t.id = f.id WHEN MATCHED THEN UPDATE SET day = 3 WHEN NOT MATCHED THEN INSERT VALUES (f.id, 7, 'new')";
    List<Stage> stages = new ArrayList<>();
    ReferenceScript.run(
        merge,
        Map.of("t", TableSpec.of(tables.url()), "f", TableSpec.of(feed.toString())),
        null,
        tables.store,
        TestTable.options().withOnStage(stages::add));
    expectAfter("CREATE VIEW f AS FROM '" + feed + "'", merge);
    assertThat(stages).anyMatch(stage -> stage.label().contains("key filter, scan rows to change"));
  }

  /** What is left of the smaller file is written anew, and the larger is copied. */
  @ParameterizedTest
  @ValueSource(ints = {30_000, 300_000})
  void filesOfAnEarlierPartitioningAndWithDeletesAreRewrittenRightly(int rows) {
    create(0);
    Table table = tables.table();
    // One file, in which a row's position is its id.
    Path data = tables.parquet(ROWS.formatted(rows), "id: 1, day: 2, s: 3");
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(data.toString())
                .withFileSizeInBytes(data.toFile().length())
                .withRecordCount(rows)
                .build())
        .commit();
    expectAfter("INSERT INTO t " + ROWS.formatted(rows));
    Path keys = tables.parquet("SELECT range * 3 AS id FROM range(3000)", "id: 1");
    Path positions =
        tables.parquet(
            "SELECT '%s' AS file_path, range * 7 AS pos FROM range(3000)"
                .formatted(files().getFirst()),
            "file_path: 2147483546, pos: 2147483545");
    table
        .newRowDelta()
        .addDeletes(deletes(table, keys).ofEqualityDeletes(1).build())
        .addDeletes(deletes(table, positions).ofPositionDeletes().build())
        .commit();
    table.updateSpec().addField("day").commit();
    expectAfter("DELETE FROM t WHERE id % 3 = 0 AND id < 9000 OR id % 7 = 0 AND id < 21000");
    change(UPSERT.formatted(4000));
    run("INSERT OVERWRITE t PARTITION (day = 1) VALUES (3, 'only')");
    expectAfter("DELETE FROM t WHERE day = 1", "INSERT INTO t VALUES (3, 1, 'only')");
    assertThat(tables.liveFiles()).extracting(DataFile::specId).contains(rows < 100_000 ? 1 : 0, 1);
  }

  private static FileMetadata.Builder deletes(Table table, Path file) {
    return FileMetadata.deleteFileBuilder(table.spec())
        .withPath(file.toString())
        .withFileSizeInBytes(file.toFile().length())
        .withRecordCount(3000);
  }

  /**
   * Runs a statement, with another writer's just before its commit. Gives how many tries it took.
   */
  private long race(String sql, Runnable other) {
    Set<String> jobs = ConcurrentHashMap.newKeySet();
    var due = new AtomicBoolean(true);
    run(
        sql,
        tables.storeThatFirst(
            (method, url) -> {
              if (method.equals("put") && url.endsWith(".metadata.json") && due.getAndSet(false)) {
                TestTable.aside(other);
              }
            }),
        TestTable.options()
            .withOnStage(
                stage -> {
                  if (stage.program().sink() instanceof Sink.Upload upload) {
                    jobs.add(upload.target().uploadId());
                  }
                }));
    assertThat(due).isFalse();
    return jobs.size();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      UPDATE t SET s = concat(s, 'a') WHERE id < 10          | UPDATE t SET s = concat(s, 'bb') WHERE id > 5 | 2
      UPDATE t SET s = concat(s, 'a') WHERE day = 0          | UPDATE t SET s = 'b' WHERE day = 1      | 1
      UPDATE t SET s = concat(s, 'a') WHERE day = 0          | DELETE FROM t WHERE id = 4              | 2
      UPDATE t SET s = concat(s, 'a')                        | INSERT INTO t VALUES (5000, 2, 'late')  | 2
      DELETE FROM t WHERE day = 0                      | INSERT INTO t VALUES (5000, 0, 'late')  | 2
      DELETE FROM t WHERE id < 10                      | INSERT INTO t VALUES (5000, 0, 'late')  | 1
          DELETE FROM t WHERE day = 0                      | UPDATE t SET s = 'b' WHERE day = 1      | 1
          DELETE FROM t WHERE day = 0                      | UPDATE t SET s = 'b' WHERE day = 0      | 2
      DELETE FROM t                                    | INSERT INTO t VALUES (5000, 0, 'late')  | 2
      INSERT INTO t VALUES (5000, 0, 'blind')          | DELETE FROM t WHERE day = 0             | 1
      INSERT INTO t SELECT -id, 1, s FROM t WHERE day = 0 | DELETE FROM t WHERE day = 0 AND id < 50 | 2
      DELETE FROM t WHERE day = 0 AND id + 1 IN (SELECT id FROM t) | DELETE FROM t WHERE day = 1 | 2
      MERGE INTO t USING (SELECT 5000 k) ON id = k WHEN NOT MATCHED THEN INSERT (id) VALUES (k) | INSERT INTO t VALUES (5000, 0, 'late') | 2
      """)
  void aStatementThatMeetsAnotherWritersChangeComesAfterIt(String sql, String other, int tries) {
    create(100, "day");
    assertThat(race(sql, () -> run(other))).isEqualTo(tries);
    expectAfter(other, sql);
  }

  /**
   * A store with which a write sees one snapshot in its first look at the table, pins another, and
   * finds the first again when it commits.
   */
  private ObjectStore storeThatShows(long first, Runnable pinned, Runnable afterRollback) {
    var looked = new AtomicBoolean();
    var changed = new AtomicBoolean();
    var undone = new AtomicBoolean();
    return tables.storeThatFirst(
        (_, _) -> {
          if (isCalledBy(Targets.class)) {
            looked.set(true);
          } else if (looked.get() && isCalledBy(SnapshotReader.class) && !changed.getAndSet(true)) {
            TestTable.aside(pinned);
          } else if (changed.get() && isCalledBy(TableCommit.class) && !undone.getAndSet(true)) {
            TestTable.aside(
                () -> {
                  tables.table().manageSnapshots().setCurrentSnapshot(first).commit();
                  afterRollback.run();
                });
          }
        });
  }

  private static boolean isCalledBy(Class<?> type) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(type.getName())));
  }

  private long snapshot() {
    return tables.table().currentSnapshot().snapshotId();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          MERGE INTO t USING (SELECT 4 k) ON id = k WHEN NOT MATCHED THEN INSERT (id) VALUES (k) | DELETE FROM t WHERE id = 4 | false
          MERGE INTO t USING (SELECT 500 k) ON id = k WHEN NOT MATCHED THEN INSERT (id) VALUES (k) | INSERT INTO t VALUES (500, 0, 'x') | true
          INSERT INTO t SELECT * FROM t | INSERT INTO t VALUES (500, 0, 'bad') | false
          DELETE FROM t WHERE id < 200  | DELETE FROM t WHERE day = 0          | false
          UPDATE t SET s = 'new'        | DELETE FROM t WHERE day = 0          | true
          """)
  void aStatementThatHasReadARolledBackSnapshotComesAfterTheRollback(
      String sql, String undone, boolean expired) {
    create(100, "day");
    long first = snapshot();
    var read = new AtomicLong();
    Runnable other =
        () -> {
          run(undone);
          read.set(snapshot());
        };
    Runnable expiry =
        () -> {
          if (expired) {
            tables
                .table()
                .expireSnapshots()
                .expireSnapshotId(read.get())
                .cleanExpiredFiles(false)
                .commit();
          }
        };
    run(sql, storeThatShows(first, other, expiry), TestTable.options());
    assertThat(read).doesNotHaveValue(0);
    expectAfter(sql);
  }

  @Test
  void anOverwriteThatReadsDuringARollbackLosesNoRowThatIsBroughtBack() {
    create(100, "day");
    long old = snapshot();
    change("INSERT INTO t VALUES (500, 0, 'kept')");
    Runnable back = () -> tables.table().manageSnapshots().rollbackTo(old).commit();
    run(
        "INSERT OVERWRITE t FROM t",
        storeThatShows(snapshot(), back, () -> {}),
        TestTable.options());
    expectSameRows("unchanged");

    ObjectStore store = storeThatShows(snapshot(), back, () -> {});
    var how = new TableWrite(TableWrite.Mode.OVERWRITE, List.of());
    Map<String, TableSpec> own = Map.of("t", TableSpec.of(tables.url()));
    assertThatThrownBy(
            () -> Reference.run("FROM t", own, tables.url(), how, store, TestTable.options()))
        .hasMessageContaining("another writer changed its rows");
    expectSameRows("unchanged");
  }

  @Test
  void aCompactionDoesNotKeepADeletionThatWasRolledBack() throws IOException {
    tables.close();
    tables = new TestTable(Files.createDirectories(folder.resolve("default")));
    create(100);
    change("INSERT INTO t VALUES (500, 0, 'x')");
    Path keys = tables.parquet("SELECT 50::BIGINT AS id", "id: 1");
    Runnable deletion =
        () ->
            tables
                .table()
                .newRowDelta()
                .addDeletes(deletes(tables.table(), keys).ofEqualityDeletes(1).build())
                .commit();
    ObjectStore store = storeThatShows(snapshot(), deletion, () -> {});
    run(
        "CALL system.rewrite_data_files(table => 'default.table', options => map('min-input-files', '2'))",
        store,
        TestTable.options().withCatalog(Catalog.warehouse(store, folder.toString())));
    assertThat(tables.table().snapshots())
        .extracting(Snapshot::operation)
        .containsExactly("append", "append", "delete", "replace");
    expectSameRows("compacted");
  }

  private static Stream<Arguments> statementsAndChangesOfColumns() {
    return Stream.of(
            "CALL system.rewrite_data_files(table => 't', options => map('rewrite-all', 'true'))",
            "UPDATE t SET a = a + 1 WHERE id = 1",
            "DELETE FROM t WHERE id = 1",
            "INSERT OVERWRITE t SELECT * FROM t")
        .flatMap(
            sql ->
                Stream.of(
                        "ALTER TABLE t DROP COLUMN b",
                        "ALTER TABLE t ADD COLUMN c INT",
                        "ALTER TABLE t DROP COLUMN b; ALTER TABLE t ADD COLUMN b INT",
                        "ALTER TABLE t ALTER COLUMN b TYPE BIGINT",
                        swapOfNames(""),
                        swapOfNames("s."))
                    .map(other -> Arguments.of(sql, other)));
  }

  private static String swapOfNames(String prefix) {
    return """
    ALTER TABLE t RENAME COLUMN %1$sa TO z;
    ALTER TABLE t RENAME COLUMN %1$sb TO a;
    ALTER TABLE t RENAME COLUMN %1$sz TO b"""
        .formatted(prefix);
  }

  private void runInWarehouse(String sql, String table, ObjectStore store) {
    ReferenceScript.run(
        sql.replaceAll("\\bt\\b", table),
        Map.of(),
        null,
        store,
        TestTable.options().withCatalog(Catalog.warehouse(store, folder.toString())));
  }

  /** Creates the warehouse's tables "raced" and "serial", which have the same rows. */
  private void createTwins() {
    for (String name : List.of("raced", "serial")) {
      runInWarehouse(
          """
          CREATE TABLE t AS SELECT range AS id, 10 AS a, 20 AS b, {'a': 30, 'b': 40} AS s
          FROM range(3)""",
          name,
          tables.store);
    }
  }

  private String urlOf(String twin) {
    return IcebergUrl.of(folder.resolve("default").resolve(twin).toString());
  }

  private void expectSameTwins() throws IOException {
    for (String name : List.of("raced", "serial")) {
      ReferenceScript.run(
          "SELECT * EXCLUDE (s), s.a AS sa, s.b AS sb FROM t ORDER BY id",
          Map.of("t", TableSpec.of(urlOf(name))),
          folder.resolve(name + ".csv").toString(),
          tables.store,
          TestTable.options());
    }
    assertThat(Files.readAllLines(folder.resolve("raced.csv")))
        .hasSizeGreaterThan(2)
        .isEqualTo(Files.readAllLines(folder.resolve("serial.csv")));
  }

  /** Runs a script on "raced" between a write's look at that table and the pinning of its files. */
  private ObjectStore storeThatAlters(String sql) {
    var looked = new AtomicBoolean();
    var changed = new AtomicBoolean();
    return tables.storeThatFirst(
        (_, _) -> {
          if (isCalledBy(Targets.class)) {
            looked.set(true);
          } else if (looked.get() && isCalledBy(SnapshotReader.class) && !changed.getAndSet(true)) {
            TestTable.aside(() -> runInWarehouse(sql, "raced", tables.store));
          }
        });
  }

  @ParameterizedTest
  @MethodSource("statementsAndChangesOfColumns")
  void aStatementComesAfterAChangeOfColumnsDuringItsPlanning(String sql, String other)
      throws IOException {
    createTwins();
    runInWarehouse(other + ";" + sql, "serial", tables.store);
    runInWarehouse(sql, "raced", storeThatAlters(other));
    expectSameTwins();
  }

  @Test
  void aJobThatOverwritesItsInputFailsIfNamesAreSwappedDuringItsPlanning() throws IOException {
    createTwins();
    runInWarehouse(swapOfNames(""), "serial", tables.store);
    ObjectStore store = storeThatAlters(swapOfNames(""));
    var how = new TableWrite(TableWrite.Mode.OVERWRITE, List.of());
    Map<String, TableSpec> own = Map.of("t", TableSpec.of(urlOf("raced")));
    assertThatThrownBy(
            () -> Reference.run("FROM t", own, urlOf("raced"), how, store, TestTable.options()))
        .hasMessageContaining("another writer changed column \"b\"");
    expectSameTwins();
  }

  @Test
  void aTableCanBeOverwrittenFromItsOwnPast() {
    create(100, "day");
    long old = snapshot();
    String file = ((BaseTable) tables.table()).operations().current().metadataFileLocation();
    run("DELETE FROM t WHERE day = 0; INSERT OVERWRITE t FROM t VERSION AS OF " + old);
    expectSameRows("unchanged");
    run("DELETE FROM t WHERE day = 1");
    Reference.run(
        "FROM t",
        Map.of("t", TableSpec.of(IcebergUrl.of(file))),
        tables.url(),
        new TableWrite(TableWrite.Mode.OVERWRITE, List.of()),
        tables.store,
        TestTable.options());
    expectSameRows("unchanged");
  }

  @Test
  void anOverwriteOfWhatItReadsLosesNoRow() {
    create(100, "day");
    String late = "INSERT INTO t VALUES (5000, 0, 'late')";
    assertThat(
            race(
                "INSERT OVERWRITE t PARTITION (day) SELECT id, 1, s FROM t WHERE day = 0",
                () -> run(late)))
        .isEqualTo(2);
    expectAfter(late, "DELETE FROM t WHERE day = 1", "INSERT INTO t SELECT id, 1, s FROM t");
  }

  @Test
  void aCompactionOrADeleteFileOfATouchedFileIsNotUndone() {
    create(100);
    Path copy = tables.parquet(ROWS.formatted(100), "id: 1, day: 2, s: 3");
    String sql = "UPDATE t SET s = s || '!' WHERE id < 10";
    assertThat(
            race(
                sql,
                () ->
                    tables
                        .table()
                        .newRewrite()
                        .deleteFile(tables.liveFiles().getFirst())
                        .addFile(tables.dataFile(tables.table(), copy).build())
                        .commit()))
        .isEqualTo(2);
    expectAfter(sql);
    Path keys = tables.parquet("SELECT 50::BIGINT AS id", "id: 1");
    assertThat(
            race(
                sql,
                () ->
                    tables
                        .table()
                        .newRowDelta()
                        .addDeletes(deletes(tables.table(), keys).ofEqualityDeletes(1).build())
                        .commit()))
        .isEqualTo(2);
    expectAfter("DELETE FROM t WHERE id = 50", sql);
  }

  @Test
  void aStatementsFilesAreNotReadAsPlainParquet() throws IOException {
    Path files = Files.createDirectories(folder.resolve("new/data/j0123456789abcdef-2_try2"));
    Files.move(tables.parquet("SELECT 1 AS id", ""), files.resolve("00000-00000.parquet"));
    assertThatThrownBy(
            () ->
                ReferenceScript.run(
                    "FROM t",
                    Map.of("t", TableSpec.of(files.toString())),
                    null,
                    tables.store,
                    TestTable.options()))
        .hasMessageContaining("iceberg:URL");
  }

  @Test
  void aColumnThatIsLeftOutGetsItsDefault() {
    tables.create(
        new Schema(
            Types.NestedField.optional(1, "id", Types.LongType.get()),
            Types.NestedField.optional("s")
                .withId(2)
                .ofType(Types.StringType.get())
                .withWriteDefault(Expressions.lit("none"))
                .build()),
        PartitionSpec.unpartitioned(),
        3);
    run(
        "INSERT INTO t (id) VALUES (1); INSERT INTO t VALUES (2, DEFAULT), (3, 'x'), (4, 'y'); UPDATE t SET s = DEFAULT WHERE id = 3");
    assertThat(tables.query("FROM t")).containsExactly("1,none", "2,none", "3,none", "4,y");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300_000})
  void aMergeAddsItsColumnsInItsOneCommitEvenIfAnotherTakesTheirIds(int rows) {
    create(rows);
    String merge =
        """
        MERGE WITH SCHEMA EVOLUTION INTO t USING (SELECT 5 AS id, 'n' AS note, 1 AS unused) f
        ON t.id = f.id WHEN MATCHED THEN UPDATE SET note = f.note""";
    assertThatThrownBy(() -> run(merge.replace("AS unused", "FROM range(2)")))
        .hasMessageContaining("matches several");
    assertThat(tables.table().schema().columns()).hasSize(3);

    assertThat(
            race(
                merge,
                () ->
                    tables
                        .table()
                        .updateSchema()
                        .addColumn("other", Types.StringType.get())
                        .commit()))
        .isEqualTo(2);
    assertThat(tables.query("FROM t WHERE id IN (4, 5)")).containsExactly("4,0,v4,,", "5,1,v5,,n");
    expectSameRows("merged");
  }

  @Test
  void aMergeThatReadsItsOwnTableCanAddAColumn() {
    create(10);
    run(
        """
        MERGE WITH SCHEMA EVOLUTION INTO t USING (SELECT id, s AS note FROM t) f
        ON t.id = f.id WHEN MATCHED THEN UPDATE SET note = f.note""");
    assertThat(tables.query("FROM t WHERE id = 5")).containsExactly("5,1,v5,v5");
  }

  /** More files than a stage has buckets, so each bucket stands for two. */
  @Test
  void ofVeryManyCandidatesOnlyTheTouchedFilesAreRewritten() throws IOException {
    create(100);
    Table table = tables.table();
    AppendFiles append = table.newAppend();
    List<Path> kinds =
        Stream.of("'plain'", "'rare'")
            .map(
                text ->
                    tables.parquet(
                        "SELECT 500 + range AS id, 0::BIGINT AS day, %s AS s FROM range(2)"
                            .formatted(text),
                        "id: 1, day: 2, s: 3"))
            .toList();
    for (int n = 0; n < 16_400; n++) {
      Path file =
          Files.createLink(
              folder.resolve("link-" + n + ".parquet"), kinds.get(n % 5000 == 1 ? 1 : 0));
      append.appendFile(
          DataFiles.builder(table.spec())
              .withPath(file.toString())
              .withFileSizeInBytes(Files.size(file))
              .withRecordCount(2)
              .build());
    }
    append.commit();
    tables.duck.execute(
        "INSERT INTO t SELECT 500 + b.range, 0, if(a.range % 5000 = 1, 'rare', 'plain') FROM range(16400) a, range(2) b");
    Set<String> gone = new HashSet<>(files());

    change("UPDATE t SET s = 'changed' WHERE id = 7 OR (s = 'rare' AND id = 501)");
    files().forEach(gone::remove);
    assertThat(gone).hasSize(5);
  }

  @Test
  void aFailedStatementLeavesTheTableAsItWas() {
    create(100);
    List<String> before = files();
    assertThatThrownBy(
            () ->
                run("MERGE INTO t USING range(2) r ON id = 5 WHEN MATCHED THEN UPDATE SET s = 'x'"))
        .hasMessageContaining("matches several");
    assertThat(files()).isEqualTo(before);
  }
}
