package dev.daybreak.bench;

import static dev.daybreak.bench.Interrupted.COMMIT;
import static dev.daybreak.bench.Interrupted.after;
import static dev.daybreak.bench.Interrupted.before;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.JudgedFiles;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.StoreException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A warehouse's table changes between two calls that one statement makes of the store. */
class FolderRacesTest {
  @TempDir Path scratch;
  private ScriptRig rig;

  private void start(String script) throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
    rig.run("CREATE TABLE lake.t AS SELECT 1 AS n;" + script);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  private String metadata(String name) {
    return rig.folder + "/lake/t/metadata/" + name;
  }

  /** It has written its mark, and has deleted nothing. */
  private void dropHalfway() {
    assertThatThrownBy(
            () ->
                Interrupted.run(
                    rig,
                    "DROP TABLE lake.t",
                    "put .*/dropped-.*",
                    put -> {
                      put.call();
                      throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply");
                    }))
        .hasMessageContaining("No reply");
  }

  @Test
  void anInsertWhoseTableIsDroppedAfterItsCommitSucceeds() throws Exception {
    start("");
    Interrupted.run(
        rig,
        "INSERT INTO lake.t VALUES (2)",
        COMMIT,
        before(rig, "DROP TABLE lake.t; CREATE TABLE lake.t (n INT)"));
    assertThat(rig.run("SELECT * FROM lake.t")).isEmpty();
  }

  @Test
  void soDoesOneThatLooksDuringTheDrop() throws Exception {
    start("");
    Interrupted.run(
        rig,
        "INSERT INTO lake.t VALUES (2)",
        COMMIT,
        put -> {
          Object reply = put.call();
          Thread.startVirtualThread(this::dropHalfway).join();
          return reply;
        });
    assertThat(rig.run("SHOW TABLES IN lake")).isEmpty();
  }

  @Test
  void andSoDoesAnAlter() throws Exception {
    start("");
    Interrupted.run(
        rig,
        "ALTER TABLE lake.t ADD COLUMN m INT",
        COMMIT,
        before(rig, "DROP TABLE lake.t; CREATE TABLE lake.t AS SELECT 7 AS n"));
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("7");
  }

  @Test
  void anInsertWhoseTableIsMadeAgainBeforeItsCommitGoesToTheNewOne() throws Exception {
    start("");
    Interrupted.run(
        rig,
        "INSERT INTO lake.t VALUES (2)",
        COMMIT,
        after(rig, "DROP TABLE lake.t; CREATE TABLE lake.t (n INT)"));
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("2");
  }

  @Test
  void aReplacementWhoseTableIsDroppedCreatesIt() throws Exception {
    start("");
    Interrupted.run(
        rig,
        "CREATE OR REPLACE TABLE lake.t AS SELECT 2 AS n",
        "put .*\\.parquet",
        after(rig, "DROP TABLE lake.t"));
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER COLUMN n AFTER m,m n",
    "RENAME COLUMN n TO k,k m",
    "ADD COLUMN k INT,n m k",
    "DROP COLUMN m,n"
  })
  void aReplacementThatReadsItsTableUndoesNoAlter(String change, String columns) throws Exception {
    start("ALTER TABLE lake.t ADD COLUMN m INT");
    Interrupted.run(
        rig,
        "CREATE OR REPLACE TABLE lake.t AS SELECT * FROM lake.t",
        "put .*\\.parquet",
        after(rig, "ALTER TABLE lake.t " + change));
    assertThat(rig.run("SHOW COLUMNS IN lake.t")).containsExactly(columns.split(" "));
    assertThat(rig.run("SELECT count(*) FROM lake.t")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER COLUMN n COMMENT 'news',news",
    "ADD COLUMN news INT,news",
    "ALTER COLUMN n TYPE BIGINT,bigint",
    "ADD PARTITION FIELD n,Partition"
  })
  void norDoesOneThatIsLikeItself(String change, String shown) throws Exception {
    start("");
    Interrupted.run(
        rig,
        "CREATE OR REPLACE TABLE lake.t LIKE lake.t",
        COMMIT,
        after(rig, "ALTER TABLE lake.t " + change));
    assertThat(rig.run("DESCRIBE lake.t").toString()).contains(shown);
    assertThat(rig.run("SELECT count(*) FROM lake.t")).containsExactly("0");
  }

  /** Else a script that comments many columns would use up the statement's tries. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CREATE OR REPLACE TABLE lake.t AS SELECT 2 AS n, s FROM lake.t | n | false",
        "UPDATE lake.t SET n = 2 | n | true",
        "INSERT OVERWRITE lake.t SELECT 2, s FROM lake.t | s.a | true"
      })
  void aCommentMakesNoStatementRunAgain(String statement, String column, boolean kept)
      throws Exception {
    start("ALTER TABLE lake.t ADD COLUMN s STRUCT<a: INT COMMENT 'old'>");
    List<String> firstTry = new ArrayList<>();
    Interrupted.run(
        rig,
        statement,
        COMMIT,
        put -> {
          rig.stores
              .list(rig.folder + "/lake/t/data/", 100)
              .forEach(file -> firstTry.add(file.url()));
          Interrupted.aside(
              rig, "ALTER TABLE lake.t ALTER COLUMN %s COMMENT 'new'".formatted(column));
          return put.call();
        });
    assertThat(rig.run("SELECT n FROM lake.t")).containsExactly("2");
    String live = rig.run("SELECT file_path FROM lake.t.files").getFirst();
    assertThat(firstTry).anyMatch(live::endsWith);
    String last = Files.readString(Path.of(metadata("v4.metadata.json")));
    Schema columns = TableMetadataParser.fromJson(last).schema();
    assertThat(columns.findField(column).doc()).isEqualTo(kept ? "new" : null);
  }

  @Test
  void aCreationWhoseSnapshotExpiresAsItLooksSucceeds() throws Exception {
    start("");
    Interrupted.run(
        rig,
        "CREATE TABLE lake.u AS SELECT 1 AS n",
        "get .*/u/metadata/v1.metadata.json",
        before(
            rig,
            "INSERT INTO lake.u VALUES (2); CALL system.expire_snapshots('lake.u', TIMESTAMP '2999-01-01 00:00:00')"));
    assertThat(rig.run("SELECT * FROM lake.u")).containsExactly("1", "2");
  }

  @Test
  void aListingThatLacksTheLastVersionsIsMadeAgain() throws Exception {
    start("INSERT OVERWRITE lake.t VALUES (2); CREATE TABLE lake.u (n INT)");
    // The first listing only finds the name.
    Interrupted.run(
        rig,
        "INSERT INTO lake.u SELECT * FROM lake.t",
        "list .*/t/metadata/",
        2,
        list ->
            ((List<?>) list.call())
                .stream()
                    .filter(file -> !((ObjectInfo) file).url().endsWith("v2.metadata.json"))
                    .toList());
    assertThat(rig.run("SELECT * FROM lake.u")).containsExactly("2");
  }

  @Test
  void aLookAtAnUnfinishedDropReadsFewVersions() throws Exception {
    start("INSERT INTO lake.t VALUES (2); INSERT INTO lake.t VALUES (3)");
    dropHalfway();
    Files.writeString(Path.of(metadata("v2.metadata.json")), "Not to be read");
    assertThat(rig.run("SHOW TABLES IN lake")).isEmpty();
    assertThat(rig.run("CREATE TABLE lake.t AS SELECT 7 AS n; SELECT * FROM lake.t"))
        .containsExactly("7");
  }

  @Test
  void aDropDeletesItsFilesThoughANewTableHasComeFirst() throws Exception {
    start("");
    Interrupted.run(
        rig, "DROP TABLE lake.t", COMMIT, before(rig, "CREATE TABLE lake.t AS SELECT 7 AS n"));
    assertThat(rig.files("t")).filteredOn(name -> name.endsWith(".parquet")).hasSize(1);
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("7");
  }

  @Test
  void aTombstoneThatLandsOnAnotherTableSparesIt() throws Exception {
    start("INSERT INTO lake.t VALUES (2)");
    Interrupted.run(
        rig,
        "DROP TABLE lake.t",
        COMMIT,
        put -> {
          // As another engine drops a table.
          Thread.startVirtualThread(
                  () ->
                      rig.stores
                          .list(rig.folder + "/lake/t/", 100)
                          .forEach(file -> rig.stores.delete(file.url())))
              .join();
          return after(rig, "CREATE TABLE lake.t AS SELECT 7 AS n").around(put);
        });
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("7");
  }

  @Test
  void noHintOutlivesItsTable() throws Exception {
    start("");
    Interrupted.run(
        rig,
        "CREATE TABLE lake.u (n INT)",
        "put .*/version-hint.text",
        after(rig, "DROP TABLE lake.u"));
    assertThat(rig.files("u")).singleElement().asString().startsWith("dropped-");
  }

  @Test
  void aHintThatIsReplacedAsItIsReadIsReadAgain() throws Exception {
    start("");
    String hint = metadata("version-hint.text");
    var due = new AtomicBoolean(true);
    var files =
        new JudgedFiles(
            rig.stores,
            _ -> {
              if (due.getAndSet(false)) {
                rig.stores.put(hint, new byte[] {'2'}, Condition.ALWAYS);
              }
            });
    assertThat(files.get(hint).orElseThrow().bytes()).containsExactly('2');
  }

  @Test
  void aHadoopCatalogsCopyThatEndsAfterTheJobReplacesNoRows() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.BUCKET, scratch);
    rig.run("CREATE TABLE lake.t AS SELECT 1 AS n; ALTER TABLE lake.t SET TBLPROPERTIES (a = 'b')");
    String second = metadata("v2.metadata.json");
    byte[] theirs = rig.stores.get(second).orElseThrow().bytes();
    rig.stores.delete(second);
    rig.stores.put(metadata("version-hint.text"), new byte[] {'1'}, Condition.ALWAYS);
    rig.stores.put(metadata(UUID.randomUUID() + ".metadata.json"), theirs, Condition.ALWAYS);
    rig.run("INSERT INTO lake.t VALUES (2)");
    rig.stores.put(second, theirs, Condition.ALWAYS);
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("1", "2");
  }
}
