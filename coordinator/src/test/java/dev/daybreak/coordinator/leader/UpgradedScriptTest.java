package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.submit.RealScripts;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Scripts that wait for others go on after a cold start, as in an upgrade, but not after a restore.
 */
class UpgradedScriptTest {
  private static final String ALTER = "ALTER TABLE t ADD COLUMN m INT";

  private RealScripts real;
  private World world;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    real = RealScripts.in(root);
    world = new World(real.calls(), ObjectStores.fromEnvironment());
    run("old", "CREATE TABLE old (n INT); CREATE SCHEMA a");
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE TABLE t (n INT), ALTER TABLE t ADD COLUMN m INT",
    "DROP TABLE old, CREATE TABLE old (n INT)",
    "CREATE SCHEMA b, DROP SCHEMA a CASCADE"
  })
  void oneThatOnlyWaitedGoesOn(String first, String then) {
    world.hangs = _ -> true;
    submitInRow(first, then);
    world.hangs = _ -> false;
    world.crash(true);
    assertThat(endOf("last")).isNull();
  }

  @ParameterizedTest
  @CsvSource({"DROP TABLE t; CREATE TABLE t (n INT)", "CREATE SCHEMA unrelated"})
  void butNotIfItHasRunSinceABackup(String later) {
    world.hangs = call -> call.job().equals("last");
    submitInRow("CREATE TABLE t (n INT)", ALTER);
    assertThat(endOf("between")).isNull();
    Snapshot backup = world.backUp();
    world.hangs = _ -> false;
    world.crash(false);
    assertThat(endOf("last")).isNull();
    run("later", later);

    world.reported.clear();
    world.restore(backup);
    assertThat(endOf("last")).isEqualTo("OUTCOME_UNKNOWN");
  }

  private void submitInRow(String first, String then) {
    world.propose(real.submitted("first", first, null));
    world.propose(real.submitted("between", "SET x = 1", null, "first"));
    world.propose(real.submitted("last", then, null, "between"));
  }

  private void run(String id, String sql) {
    world.propose(real.submitted(id, sql, null));
    assertThat(endOf(id)).isNull();
  }

  private String endOf(String id) {
    world.runUntil(() -> world.status(id).state().ended());
    return world.status(id).errorCode();
  }
}
