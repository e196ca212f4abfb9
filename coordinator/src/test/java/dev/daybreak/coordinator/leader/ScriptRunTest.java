package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.submit.RealScripts;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScriptRunTest {
  private RealScripts real;
  private World world;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    real = RealScripts.in(root);
    world = new World(real.calls(), ObjectStores.fromEnvironment());
  }

  @Test
  void aScriptThatHasGoneOnSinceARestartIsNotDoubtedAtAFailover() {
    world.propose(
        real.submitted(
            "s", "CREATE SCHEMA a; CREATE SCHEMA b; CREATE SCHEMA c; DROP SCHEMA b CASCADE"));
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

    KnownIssue.shows(
        "restart-fails-script",
        "OUTCOME_UNKNOWN",
        () -> assertThat(world.status("s").errorCode()).isNull());
  }
}
