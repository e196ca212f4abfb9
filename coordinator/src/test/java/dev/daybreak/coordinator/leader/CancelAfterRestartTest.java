package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that is not committing can be cancelled while calls to the store hang. */
class CancelAfterRestartTest {
  private static final long WAIT_MICROS = 15_000_000;

  private static final String JOB = "older";

  private World world;
  private Path output;

  @BeforeEach
  void submit(@TempDir Path root) {
    ObjectStore store = ObjectStores.fromEnvironment();
    output = root.resolve("older.csv");
    world = new World(store, store, root.resolve("state"));
    world.workerIsUp(false);
    world.witnessesUnasked = true;
    world.submit(JOB, World.job(output), null);
    world.runUntil(() -> world.backUp().jobs().getFirst().query() != null);
  }

  private void waitAWhile() {
    long from = world.micros();
    world.runUntil(() -> world.micros() > from + WAIT_MICROS);
  }

  /** A restored pool cannot tell the two apart, so neither may be CANCELLED. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancelDoesNotWaitForAnOutputThatHangs(boolean publishedSinceTheCopy) {
    Snapshot copy = world.backUp();
    if (publishedSinceTheCopy) {
      world.workerIsUp(true);
      world.settle();
      world.reported.clear();
      world.workerIsUp(false);
    }
    world.restore(copy);
    world.hangs = _ -> true;
    long cancel = world.askToCancel(JOB);
    waitAWhile();
    assertThat(world.answers).containsKey(cancel);
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    recover();
    assertThat(Files.exists(output)).isEqualTo(publishedSinceTheCopy);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterARestartOrAChangeOfLeaderItLeavesNoDoubt(boolean disksAreLost) {
    world.crash(disksAreLost);
    world.hangs = _ -> true;
    assertCancelledInTime();
  }

  private void assertCancelledInTime() {
    long cancel = world.askToCancel(JOB);
    world.workerIsUp(true);
    waitAWhile();
    assertThat(world.answers).containsKey(cancel);
    assertThat(world.status(JOB).state()).isEqualTo(JobState.CANCELLED);
    recover();
    assertThat(output).doesNotExist();
  }

  private void recover() {
    world.hangs = _ -> false;
    world.workerIsUp(true);
    world.settle();
  }

  @Test
  void aJobGoesOnOnceItsCancelIsRefused() {
    world.crash(true);
    long cancel = world.askToCancel(JOB, (_, _) -> Verdict.TOO_LATE);
    world.workerIsUp(true);
    assertThat(world.answerTo(cancel)).isEqualTo(Verdict.TOO_LATE);
    world.hangs = _ -> false;
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
  }
}
