package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.script.Bound;
import dev.daybreak.script.CatalogChanges;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.TableNeeds;
import dev.daybreak.storage.iceberg.commit.TableSweep;
import dev.daybreak.storage.iceberg.commit.Targets;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What stays in the folder of a warehouse's table after its drop, and until when. */
class DroppedTablesTest {
  private ScriptRig rig;
  private Path metadata;

  @BeforeEach
  void start(@TempDir Path scratch) throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
    rig.run("CREATE TABLE lake.t AS SELECT 1 AS n");
    metadata = Path.of(rig.folder, "lake/t/metadata");
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  private Query reader() {
    return ((Bound.Rows) rig.bind("SELECT * FROM lake.t")).query();
  }

  private static Path fileOf(Query reader) {
    return Path.of(reader.tables().values().iterator().next().files().getFirst().url());
  }

  private boolean sweep(CatalogIntent intent, Query... running) {
    return CatalogChanges.sweep(
        intent,
        "job",
        rig.resourcesOver(rig.stores),
        folder -> TableNeeds.of(Stream.of(running), folder));
  }

  private void requireOnlyTheMark() {
    assertThat(rig.files("t")).singleElement().asString().startsWith("dropped-");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE lake.t", "DROP SCHEMA lake CASCADE"})
  void aPinnedFileStaysUntilItsReaderHasEnded(String statement) {
    Query reader = reader();
    rig.run("INSERT INTO lake.t VALUES (2)");
    CatalogIntent drop = rig.intent(statement);
    rig.apply(drop, "job", false, reader);
    assertThat(sweep(drop, reader)).isTrue();
    assertThat(fileOf(reader)).exists();
    assertThat(rig.files("t")).hasSize(3);
    rig.refuses("SELECT * FROM lake.t", "no table");

    assertThat(sweep(drop)).isFalse();
    requireOnlyTheMark();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW lake.t AS SELECT 1 AS n",
        "CREATE TABLE lake.t (n INT)",
        "CREATE TABLE lake.T (n INT)",
        "DROP SCHEMA lake"
      })
  void soItDoesIfAnotherStatementFindsTheDropUnfinished(String other) {
    Query reader = reader();
    CatalogIntent drop = rig.intent("DROP TABLE lake.t");
    var attempt = new Attempt("job", false);
    CatalogChanges.apply(
        drop,
        attempt,
        rig.resourcesOver(rig.stores),
        folder -> {
          rig.run(other);
          return TableNeeds.of(Stream.of(reader), folder);
        });
    assertThat(fileOf(reader)).exists();
    assertThat(attempt.needsSweep()).isTrue();
    assertThat(sweep(drop)).isFalse();
    assertThat(rig.files("t")).noneMatch(name -> name.matches("spared-.*|.*parquet"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE lake.t",
        "CALL system.expire_snapshots('lake.t', TIMESTAMP '2100-01-01 00:00:00')"
      })
  void aLeaderThatIsDeposedBeforeItsCommitLandsDeletesNoFile(String statement) {
    Path file = fileOf(reader());
    rig.run("INSERT OVERWRITE lake.t VALUES (2)");
    CatalogIntent change = rig.intent(statement);
    var attempt =
        new Attempt("job", false, () -> !Files.exists(metadata.resolve("v3.metadata.json")));
    assertThatThrownBy(
            () ->
                CatalogChanges.apply(
                    change, attempt, rig.resourcesOver(rig.stores), _ -> TableNeeds.NONE))
        .hasMessageContaining("Another leader");
    assertThat(file).exists();
  }

  @Test
  void aSweepLeavesWhatALaterDropHasSpared() {
    CatalogIntent first = rig.intent("DROP TABLE lake.t");
    rig.apply(first, "job", false);
    rig.run("CREATE TABLE lake.t AS SELECT 7 AS n");
    Query reader = reader();
    rig.apply(rig.intent("DROP TABLE lake.t"), "later", false, reader);
    assertThat(sweep(first)).isFalse();
    assertThat(fileOf(reader)).exists();
  }

  @Test
  void aDropThatCannotTellWhatIsPinnedLeavesItsFilesToTheSweep() {
    Path file = fileOf(reader());
    CatalogIntent drop = rig.intent("DROP TABLE lake.t");
    var attempt = new Attempt("job", false);
    CatalogChanges.apply(
        drop,
        attempt,
        rig.resourcesOver(rig.stores),
        _ -> {
          throw new JobException(ErrorCode.STORE_UNAVAILABLE, "A job is being planned");
        });
    assertThat(file).exists();
    assertThat(attempt.needsSweep()).isTrue();
    assertThat(sweep(drop)).isFalse();
    requireOnlyTheMark();
  }

  @Test
  void aListOfSparedFilesTakesNoneOfANewerTableOrOfAnotherFolder() throws IOException {
    CatalogIntent drop = rig.intent("DROP TABLE lake.t");
    rig.apply(drop, "job", false, reader());
    String list =
        rig.files("t").stream()
            .filter(name -> name.startsWith("spared-"))
            .findFirst()
            .orElseThrow();
    rig.run("CREATE TABLE lake.t AS SELECT 7 AS n");
    Path other = Files.writeString(Path.of(rig.folder, "other"), "kept");
    Files.writeString(metadata.resolve(list), fileOf(reader()) + "\n" + other);
    assertThat(sweep(drop)).isFalse();
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("7");
    assertThat(other).exists();
  }

  private void dropAndRepeatLastCommit() throws IOException {
    Path version = metadata.resolve("v2.metadata.json");
    byte[] late = Files.readAllBytes(version);
    rig.run("DROP TABLE lake.t");
    Files.write(version, late);
  }

  @Test
  void aLateCopyOfAJobsCommitIsSwept() throws IOException {
    rig.run("INSERT INTO lake.t VALUES (2)");
    String url = rig.catalog.locate("lake.t");
    String job = Targets.versionAt(rig.stores, rig.catalog, url, _ -> {}).receipt();
    dropAndRepeatLastCommit();
    new TableSweep(rig.stores, rig.catalog, url, job, _ -> {}).tidy();
    requireOnlyTheMark();
  }

  @Test
  void soIsOneOfAChangeOfColumns() throws IOException {
    CatalogIntent change = rig.intent("ALTER TABLE lake.t ADD COLUMN m INT");
    rig.apply(change, "job", false);
    dropAndRepeatLastCommit();
    assertThat(sweep(change)).isFalse();
    requireOnlyTheMark();
  }

  @Test
  void soIsAProxysCopyOfAnAnsweredCommit() throws IOException {
    CatalogIntent drop = rig.intent("DROP TABLE lake.t");
    rig.run("INSERT INTO lake.t VALUES (2)");
    dropAndRepeatLastCommit();
    assertThat(sweep(drop)).isFalse();
    KnownIssue.shows("failed-jobs-version-stays", "v2.metadata.json", this::requireOnlyTheMark);
  }

  @Test
  void sparedFilesStayIfTheirTableIsCopiedBack() throws IOException {
    Query reader = reader();
    Path version = metadata.resolve("v1.metadata.json");
    byte[] backup = Files.readAllBytes(version);
    CatalogIntent drop = rig.intent("DROP TABLE lake.t");
    rig.apply(drop, "job", false, reader);
    Files.write(version, backup);
    assertThat(sweep(drop)).isFalse();
    assertThat(fileOf(reader)).exists();
  }

  @Test
  void aSweepLeavesATableThatIsCopiedBack() throws IOException {
    Path version = metadata.resolve("v1.metadata.json");
    byte[] backup = Files.readAllBytes(version);
    CatalogIntent drop = rig.intent("DROP TABLE lake.t");
    var attempt = new Attempt("job", false);
    CatalogChanges.apply(drop, attempt, rig.resourcesOver(rig.stores), _ -> TableNeeds.NONE);
    assertThat(attempt.needsSweep()).isFalse();
    Files.write(version, backup);
    assertThat(sweep(drop)).isFalse();
    assertThat(version).exists();
  }

  /** Returns what copies all of the table's files back. */
  private Runnable backUpAndDrop() {
    String folder = rig.folder + "/lake/t/";
    Map<String, byte[]> backup = new HashMap<>();
    rig.stores
        .list(folder, Integer.MAX_VALUE)
        .forEach(file -> backup.put(file.url(), rig.stores.get(file.url()).orElseThrow().bytes()));
    rig.run("DROP TABLE lake.t");
    return () -> backup.forEach((url, bytes) -> rig.stores.put(url, bytes, Condition.ALWAYS));
  }

  @Test
  void aReaderIsToldWhatHidesATableThatIsCopiedBack() {
    Runnable copyBack = backUpAndDrop();
    rig.refuses("SELECT * FROM lake.t", "The catalog has no table");
    copyBack.run();
    rig.refuses("SELECT * FROM lake.t", "delete metadata/dropped-*");
    assertThatThrownBy(() -> rig.run("SELECT * FROM lake.t")).hasMessageNotContaining(rig.folder);
    rig.tables.put("p", TableSpec.of("iceberg:" + metadata.getParent()));
    rig.refuses("SELECT * FROM p", "delete metadata/dropped-*");

    rig.stores.list(metadata + "/", Integer.MAX_VALUE).stream()
        .filter(file -> file.url().contains("/dropped-"))
        .forEach(mark -> rig.stores.delete(mark.url()));
    rig.run("INSERT INTO lake.t VALUES (2)");
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("1", "2");
  }

  @Test
  void aTableThatIsCopiedBackOverItsMarkIsThere() {
    backUpAndDrop().run();
    rig.run("CREATE TABLE IF NOT EXISTS lake.t (n INT); INSERT INTO lake.t VALUES (2)");
    KnownIssue.shows(
        "copied-back-table-is-hidden",
        "could not find",
        () -> assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("1", "2"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "CREATE TABLE lake.u (n INT) | CREATE VIEW lake.u AS SELECT 1 n | u",
        "CREATE TABLE lake.u (n INT) | DROP SCHEMA lake CASCADE | u",
        "ALTER TABLE lake.t ADD COLUMN m INT | DROP TABLE lake.t | t",
        "CALL system.expire_snapshots('lake.t', TIMESTAMP '2100-01-01 00:00:00') | DROP TABLE lake.t | t"
      })
  void aStatementThatIsOvertakenLeavesNoVersion(String statement, String rival, String table) {
    rig.run("INSERT INTO lake.t VALUES (2)");
    var _ =
        catchThrowableOfType(
            JobException.class,
            () ->
                Interrupted.run(rig, statement, Interrupted.COMMIT, Interrupted.after(rig, rival)));
    assertThat(rig.files(table)).isNotEmpty().noneMatch(name -> name.endsWith(".metadata.json"));
  }

  @Test
  void aCascadeRunsAgainIfAnotherDropsItsSecondView() {
    rig.run("CREATE VIEW lake.a AS SELECT 1 n; CREATE VIEW lake.b AS SELECT 1 n");
    Interrupted.run(
        rig,
        "DROP SCHEMA lake CASCADE",
        "put .*/view.json",
        Interrupted.after(rig, "DROP VIEW lake.b"));
    assertThat(rig.run("SHOW SCHEMAS")).containsExactly("default");
  }
}
