package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.submit.RealScripts;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
