package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.submit.RealScripts;
import dev.daybreak.coordinator.trails.Trails;
import dev.daybreak.script.Footprint;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.TableCommit;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScriptRunTest {
  private static final String LEAVES_NO_TRACE =
      "CREATE SCHEMA IF NOT EXISTS a; CREATE OR REPLACE TABLE a.t (n INT); DROP SCHEMA a CASCADE";

  /** More than that script takes. */
  private static final int MOVES = 30;

  @TempDir private Path root;
  private boolean trailsAreDown;
  private boolean warehouseRefusesTrails;
  private boolean warehouseHidesTrails;
  private RealScripts real;
  private World world;

  @BeforeEach
  void start() throws IOException {
    real =
        RealScripts.in(
            root,
            FaultyStore.of(
                ObjectStores.fromEnvironment(),
                (method, url, call) -> {
                  if (trailsAreDown && url.contains(Trails.FOLDER)) {
                    throw new StoreException(StoreException.Kind.TRY_AGAIN, "Not now.");
                  }
                  if (warehouseRefusesTrails
                      && url.contains("/tables/" + Trails.FOLDER)
                      && method.equals("put")) {
                    throw new StoreException(StoreException.Kind.REFUSED, "Over the quota.");
                  }
                  if (warehouseHidesTrails && url.contains("/tables/" + Trails.FOLDER)) {
                    throw new StoreException(StoreException.Kind.REFUSED, "Forbidden.");
                  }
                  return call.get();
                }));
    world = new World(real.calls(), ObjectStores.fromEnvironment());
  }

  @Test
  void aScriptThatHasGoneOnSinceARestartIsNotDoubtedAtAFailover() {
    world.propose(
        real.withoutTrail(
            "s", "CREATE SCHEMA a; CREATE SCHEMA b; CREATE SCHEMA c; DROP SCHEMA b CASCADE", null));
    world.runUntil(() -> world.logged("s").cursor().turn() != null);
    world.putBack(world.backUp());
    world.runUntil(() -> world.logged("s").cursor().done() == 2);
    world.crash(false);
    world.settle();

    assertThat(world.status("s").state()).isEqualTo(JobState.SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({
    "DROP SCHEMA a CASCADE, CREATE SCHEMA other",
    "ALTER TABLE a.t ADD COLUMN m INT, CREATE TABLE a.t (n INT)"
  })
  void aScriptOutlivesAPlainRestart(String sql, String meanwhile) {
    world.propose(real.submitted("first", "CREATE SCHEMA a"));
    world.settle();
    world.hangs = call -> call.job().equals("s");
    world.propose(real.submitted("s", sql));
    world.propose(real.submitted("other", meanwhile));
    world.runUntil(() -> world.logged("other").ending() != null);
    world.hangs = _ -> false;
    world.putBack(world.backUp());
    world.settle();

    assertThat(world.status("s").state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aCreationThatHadOnlyBegunItsListIsNotTakenForAForgottenOne() {
    assertThat(run("schema", "CREATE SCHEMA a", null)).isNull();
    world.hangs = _ -> true;
    world.propose(real.withoutTrail("s", "CREATE TABLE a.t (n INT)", null));
    new TableCommit(
            ObjectStores.fromEnvironment(),
            Catalog.NONE,
            "iceberg:" + root + "/tables/a/t",
            "s-1",
            _ -> {})
        .beginList();
    world.hangs = _ -> false;
    world.crash(true);
    world.runUntil(() -> world.status("s").state().ended());
    assertThat(world.status("s").reason()).isNull();
  }

  @Test
  void aRestartAtAnyStepFailsNoScript() {
    for (int moves = 0; moves < MOVES; moves++) {
      String id = "s" + moves;
      world.propose(real.submitted(id, LEAVES_NO_TRACE, id));
      world.run(moves);
      world.crash(true);
      world.runUntil(() -> world.status(id).state().ended());
      assertThat(world.status(id).reason()).isNull();
    }
  }

  @Test
  void aScriptThatWentOnAfterABackupAtAnyStepDoesNothingMore() {
    for (int moves = 0; moves < MOVES; moves++) {
      String id = "s" + moves;
      world.propose(real.submitted(id, LEAVES_NO_TRACE));
      world.run(moves);
      Snapshot backup = world.backUp();
      world.runUntil(() -> world.status(id).state().ended());
      assertThat(run("newer" + moves, "CREATE SCHEMA a; CREATE TABLE a.t (n INT)", null)).isNull();

      world.reported.clear();
      world.putBack(backup);
      world.runUntil(() -> world.status(id).state().ended());
      assertThat(world.status(id).errorCode()).isIn(null, "OUTCOME_UNKNOWN");
      assertThat(run("check" + moves, "DROP TABLE a.t; DROP SCHEMA a", null)).isNull();
    }
  }

  @Test
  void aSecondRestoreDoesNotRepeatWhatTheFirstRanUnderAnotherId() {
    world.hangs = _ -> true;
    world.propose(real.submitted("s", "CREATE TABLE t (n INT)"));
    Snapshot older = world.backUp();
    world.hangs = call -> !(call instanceof BlockingCall.Bind);
    world.run(MOVES);
    Snapshot newer = world.backUp();
    world.hangs = _ -> false;
    world.putBack(older);
    world.settle();
    assertThat(run("drop", "DROP TABLE t", null)).isNull();

    world.reported.clear();
    world.putBack(newer);
    world.settle();
    assertThat(world.status("s").reason()).contains("had gone on to statement 1");
    assertThat(run("check", "DROP TABLE t", null)).isEqualTo("TABLE_NOT_FOUND");
  }

  @ParameterizedTest
  @CsvSource({"monday,OUTCOME_UNKNOWN", "tuesday,"})
  void aForgottenScriptDoesNotRunAgainUnderItsKey(String key, String code) {
    Snapshot backup = world.backUp();
    assertThat(run("first", LEAVES_NO_TRACE, "monday")).isNull();
    world.restore(backup);
    assertThat(run("again", LEAVES_NO_TRACE, key)).isEqualTo(code);
  }

  @ParameterizedTest
  @CsvSource({"monday,OUTCOME_UNKNOWN,", "tuesday,,TABLE_NOT_FOUND"})
  void norIfItsTrailWasHiddenAsItBegan(String key, String code, String ofCheck) {
    String sql = "SELECT sum(id) FROM range(9); DROP TABLE IF EXISTS t";
    Snapshot backup = world.backUp();
    assertThat(run("first", sql, "monday")).isNull();
    assertThat(run("newer", "CREATE TABLE t (n INT)", null)).isNull();
    world.restore(backup);

    warehouseHidesTrails = true;
    world.propose(real.submitted("again", sql, key));
    world.runUntil(() -> world.logged("again").cursor().turn() != null);
    warehouseHidesTrails = false;
    world.runUntil(() -> world.status("again").state().ended());
    assertThat(world.status("again").errorCode()).isEqualTo(code);
    assertThat(run("check", "DROP TABLE t", null)).isEqualTo(ofCheck);
  }

  @Test
  void norIfItWasHiddenUntilAfterItsFirstChange() {
    String sql = "CREATE OR REPLACE VIEW v AS SELECT 1 AS n; DROP TABLE IF EXISTS t";
    Snapshot backup = world.backUp();
    assertThat(run("first", sql, "monday")).isNull();
    assertThat(run("newer", "CREATE TABLE t (n INT)", null)).isNull();
    world.restore(backup);

    warehouseHidesTrails = true;
    world.propose(real.submitted("again", sql, "monday"));
    world.runUntil(() -> world.logged("again").cursor().turn() != null);
    warehouseHidesTrails = false;
    world.runUntil(() -> world.status("again").state().ended());
    String code = run("check", "DROP TABLE t", null);
    KnownIssue.shows("no-trail-repeats-script", "NOT_FOUND", () -> assertThat(code).isNull());
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void withoutItsTrailAScriptNeedsProofFromItsNames(boolean lost) throws IOException {
    world.hangs = _ -> true;
    world.propose(
        lost
            ? real.submitted("s", LEAVES_NO_TRACE)
            : real.withoutTrail("s", LEAVES_NO_TRACE, null));
    Snapshot backup = world.backUp();
    world.hangs = _ -> false;
    world.settle();
    FileUtils.deleteFully(root.resolve("tables").resolve(Trails.FOLDER));
    world.reported.clear();
    world.restore(backup);
    world.settle();
    assertThat(world.status("s").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
  }

  @Test
  void aChangeThatCannotBeAnnouncedIsNotMadeAndCanBeCancelled() {
    world.propose(real.submitted("s", "CREATE SCHEMA a"));
    trailsAreDown = true;
    world.runUntil(() -> world.micros() > 60_000_000);
    assertThat(world.status("s").state()).isEqualTo(JobState.RUNNING);
    world.askToCancel("s");
    world.settle();
    assertThat(world.status("s").state()).isEqualTo(JobState.CANCELLED);
    assertThat(root.resolve("tables/a")).doesNotExist();
  }

  @Test
  void theStatementThatOverfillsTheSessionIsBlamed() {

    String sql =
        "SET a = 1; SET b = 2; CREATE TEMPORARY VIEW v AS SELECT '%s' AS t; SET c = 3; CREATE SCHEMA a"
            .formatted(noise());
    assertThat(run("s", sql, null)).isEqualTo("LIMIT_EXCEEDED");
    assertThat(world.status("s").reason())
        .startsWith("Statement 3 of 5 failed")
        .contains("when compressed");
  }

  @Test
  void aStatementWhosePlanWasLostWithTheStateIsBoundAgain() throws IOException {
    world.workerIsUp(false);
    world.propose(real.submitted("s", "CREATE TABLE t AS SELECT '%s' AS a".formatted(noise())));
    world.run(MOVES);
    FileUtils.deleteFully(root.resolve("state/plans"));
    world.crash(false);
    world.run(10 * MOVES);
    assertThat(world.logged("s").cursor().jobs()).containsExactly("s-1", "s-1_try2");
  }

  /** It takes 300 KB when compressed. */
  private static String noise() {
    byte[] bytes = new byte[300_000];
    new Random(1).nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  @ParameterizedTest
  @CsvSource({"DROP TABLE IF EXISTS t", "DROP TABLE t"})
  void aStatementThatFoundNoTableDoesNotDropANewerOneAfterARestore(String sql) {
    world.hangs = _ -> true;
    world.propose(real.submitted("s", sql));
    Snapshot backup = world.backUp();
    world.hangs = _ -> false;
    world.runUntil(() -> world.status("s").state().ended());
    assertThat(run("newer", "CREATE TABLE t (n INT)", null)).isNull();

    world.reported.clear();
    world.restore(backup);
    world.settle();
    assertThat(world.status("s").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(run("check", "DROP TABLE t", null)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"monday,OUTCOME_UNKNOWN,2", "tuesday,TABLE_NOT_FOUND,0"})
  void aForgottenScriptThatHadNoTrailIsFoundInItsTable(String key, String code, int files) {
    String sql = "DROP TABLE IF EXISTS a.t; CREATE TABLE a.t AS SELECT * FROM consumed";
    String table = "iceberg:" + root + "/tables/a/t";
    world.clockError = Duration.between(World.START, Instant.now());
    assertThat(run("schema", "CREATE SCHEMA a", null)).isNull();
    String request = ScriptCalls.requestOf(real.withoutTrail("first", sql, "monday"), 2, 0);
    var store = ObjectStores.fromEnvironment();
    FakeTable.append(store, table, "first-2", real.calls().asCommitted(request));
    FakeTable.append(store, table, "newer");

    assertThat(run("again", sql, key)).isEqualTo(code);
    assertThat(FakeTable.jobsIn(store, table)).hasSize(files);
  }

  @Test
  void aForgottenScriptThatHadNoTrailDropsNoNewerTable() {
    Snapshot backup = world.backUp();
    world.propose(real.withoutTrail("first", LEAVES_NO_TRACE, "monday"));
    world.settle();
    assertThat(world.status("first").state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(run("newer", "CREATE SCHEMA a; CREATE TABLE a.t (n INT)", null)).isNull();

    world.restore(backup);
    run("again", LEAVES_NO_TRACE, "monday");
    String code = run("check", "DROP TABLE a.t", null);
    KnownIssue.shows("no-trail-repeats-script", "NOT_FOUND", () -> assertThat(code).isNull());
  }

  @ParameterizedTest
  @CsvSource({"DROP TABLE IF EXISTS t", "DROP TABLE t", "DROP TABLE IF EXISTS t; DROP TABLE u"})
  void anIdleDropWhoseAnnouncementWasLostDropsNoNewerTable(String sql) {
    world.hangs = _ -> true;
    world.propose(real.submitted("s", sql, "monday"));
    Snapshot backup = world.backUp();
    world.hangs = _ -> false;
    trailsAreDown = true;
    world.runUntil(() -> world.status("s").state().ended() || world.micros() > 60_000_000);
    world.crash(false);
    world.runUntil(() -> world.micros() > 120_000_000);
    trailsAreDown = false;
    world.runUntil(() -> world.status("s").state().ended());
    assertThat(world.status("s").errorCode()).isIn(null, "TABLE_NOT_FOUND");
    assertThat(run("newer", "CREATE TABLE t (n INT)", null)).isNull();

    world.reported.clear();
    world.restore(backup);
    world.settle();
    assertThat(run("check", "DROP TABLE t", null)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void norDoesOneWhoseAnnouncementWasRefused(boolean cancelled) {
    world.hangs = _ -> true;
    world.propose(real.submitted("s", "DROP TABLE IF EXISTS t; DROP TABLE u"));
    Snapshot backup = world.backUp();
    world.hangs = _ -> false;
    warehouseRefusesTrails = true;
    world.runUntil(() -> world.logged("s").cursor().done() == 1);
    if (cancelled) {
      world.askToCancel("s");
    }
    world.settle();
    assertThat(world.status("s").reason()).contains("2 of 2");
    warehouseRefusesTrails = false;
    assertThat(run("newer", "CREATE TABLE t (n INT)", null)).isNull();

    world.reported.clear();
    world.restore(backup);
    world.settle();
    assertThat(run("check", "DROP TABLE t", null)).isNull();
  }

  @Test
  void aChangeThatWentBackWithTheWarehouseIsNotReportedAsMade() throws IOException {
    world.hangs = BlockingCall.ChangeCatalog.class::isInstance;
    Change.Submitted script = real.withoutTrail("s", "CREATE SCHEMA a", null);
    var changes = new Footprint(true, List.of(root + "/out"));
    world.propose(script.with(real.calls().trails().begin(script, changes)));
    world.run(MOVES);
    Snapshot backup = world.backUp();
    var store = ObjectStores.fromEnvironment();
    var copied = store.list(root + "/tables/", 100);
    world.hangs = _ -> false;
    world.settle();
    eraseSchema();
    store.list(root + "/tables/", 100).stream()
        .filter(object -> !copied.contains(object))
        .forEach(object -> store.delete(object.url()));
    world.restore(backup);
    world.settle();
    assertThat(world.status("s").state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(run("check", "DROP SCHEMA a", null)).isNull();
  }

  /** Runs a script, and gives a backup from between the logging and the making of its change. */
  private Snapshot backUpDuringChangeOf(Change.Submitted script) {
    world.hangs = BlockingCall.ChangeCatalog.class::isInstance;
    world.propose(script);
    world.run(MOVES);
    Snapshot backup = world.backUp();
    world.hangs = _ -> false;
    world.settle();
    assertThat(world.status("s").state()).isEqualTo(JobState.SUCCEEDED);
    return backup;
  }

  /** With its folder a schema loses its receipts, as in a REST catalog. */
  private void eraseSchema() throws IOException {
    FileUtils.deleteFully(root.resolve("tables/a"));
  }

  @Test
  void aRestoredCreationBringsNoDroppedSchemaBack() throws IOException {
    Snapshot backup = backUpDuringChangeOf(real.submitted("s", "CREATE SCHEMA a"));
    eraseSchema();
    world.restore(backup);
    world.settle();
    assertThat(world.status("s").state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(run("check", "CREATE SCHEMA a", null)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"true,", "false,OUTCOME_UNKNOWN"})
  void aRestoredCascadeIsNotSaidToHaveFailed(boolean hasTrail, String code) throws IOException {
    String fill = "CREATE SCHEMA a; CREATE TABLE a.t (n INT)";
    String drop = "DROP SCHEMA a CASCADE";
    assertThat(run("older", "CREATE SCHEMA a", null)).isNull();
    Snapshot backup =
        backUpDuringChangeOf(
            hasTrail ? real.submitted("s", drop) : real.withoutTrail("s", drop, null));
    eraseSchema();
    assertThat(run("newer", fill, null)).isNull();
    world.reported.clear();
    world.restore(backup);
    world.settle();
    assertThat(world.status("s").errorCode()).isEqualTo(code);
    assertThat(run("check", "DROP TABLE a.t", null)).isNull();
  }

  private String run(String id, String sql, String key) {
    world.propose(real.submitted(id, sql, key));
    world.runUntil(() -> world.status(id).state().ended());
    return world.status(id).errorCode();
  }
}
