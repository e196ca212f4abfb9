package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.submit.RealScripts;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.commit.TableCommit;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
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
  private RealScripts real;
  private World world;

  @BeforeEach
  void start() throws IOException {
    real = RealScripts.in(root);
    world = new World(real.calls(), ObjectStores.fromEnvironment());
  }

  @Test
  void aScriptThatHasGoneOnSinceARestartIsNotDoubtedAtAFailover() {
    world.propose(
        real.submitted(
            "s", "CREATE SCHEMA a; CREATE SCHEMA b; CREATE SCHEMA c; DROP SCHEMA b CASCADE", null));
    world.runUntil(() -> world.logged("s").cursor().turn() != null);
    world.crash(true);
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
    world.crash(true);
    world.settle();

    assertThat(world.status("s").state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aCreationThatHadOnlyBegunItsListIsNotTakenForAForgottenOne() {
    assertThat(run("schema", "CREATE SCHEMA a", null)).isNull();
    world.hangs = _ -> true;
    world.propose(real.submitted("s", "CREATE TABLE a.t (n INT)", null));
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

      world.restore(backup);
      world.runUntil(() -> world.status(id).state().ended());
      assertThat(world.status(id).errorCode()).isIn(null, "OUTCOME_UNKNOWN");
      assertThat(run("check" + moves, "DROP TABLE a.t; DROP SCHEMA a", null)).isNull();
    }
  }

  @Test
  void aSecondRestoreFromANewerBackupRepeatsNothingEither() {
    world.hangs = _ -> true;
    world.propose(real.submitted("s", "CREATE TABLE t (n INT)"));
    Snapshot older = world.backUp();
    world.hangs = call -> !(call instanceof BlockingCall.Bind);
    world.run(MOVES);
    Snapshot newer = world.backUp();
    world.hangs = _ -> false;
    world.settle();
    world.restore(older);
    world.settle();
    assertThat(run("drop", "DROP TABLE t", null)).isNull();

    world.restore(newer);
    world.settle();
    assertThat(world.status("s").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(run("check", "DROP TABLE t", null)).isEqualTo("TABLE_NOT_FOUND");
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

    world.restore(backup);
    world.settle();
    assertThat(world.status("s").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(run("check", "DROP TABLE t", null)).isNull();
  }

  @Test
  void aScriptThatHasFailedSinceTheBackupDropsNothing() {
    assertThat(run("older", "CREATE TABLE t (n INT)", null)).isNull();
    world.hangs = _ -> true;
    world.propose(real.submitted("s", "DROP TABLE staged; DROP TABLE t"));
    Snapshot backup = world.backUp();
    world.hangs = _ -> false;
    world.settle();
    assertThat(world.status("s").errorCode()).isEqualTo("TABLE_NOT_FOUND");
    assertThat(run("newer", "CREATE TABLE staged (n INT)", null)).isNull();

    world.restore(backup);
    world.settle();
    assertThat(world.status("s").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(run("check", "DROP TABLE staged; DROP TABLE t", null)).isNull();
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
    assertThat(world.status("s").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(run("check", "CREATE SCHEMA a", null)).isNull();
  }

  @Test
  void aRestoredCascadeIsNotSaidToHaveFailed() throws IOException {
    String fill = "CREATE SCHEMA a; CREATE TABLE a.t (n INT)";
    String drop = "DROP SCHEMA a CASCADE";
    assertThat(run("older", "CREATE SCHEMA a", null)).isNull();
    Snapshot backup = backUpDuringChangeOf(real.submitted("s", drop));
    eraseSchema();
    assertThat(run("newer", fill, null)).isNull();

    world.restore(backup);
    world.settle();
    assertThat(world.status("s").errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(run("check", "DROP TABLE a.t", null)).isNull();
  }

  private String run(String id, String sql, String key) {
    world.propose(real.submitted(id, sql, key));
    world.runUntil(() -> world.status(id).state().ended());
    return world.status(id).errorCode();
  }
}
