package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that is not committing can be cancelled while calls to the store hang. */
class CancelAfterRestartTest {
  /** Longer than a cancel waits if every call hangs, and shorter than if only its look does. */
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

  /** With nothing done since the copy, this is a plain restart. */
  private void restart() {
    world.putBack(world.backUp());
  }

  private void waitAWhile() {
    long from = world.micros();
    world.runUntil(() -> world.micros() > from + WAIT_MICROS);
  }

  /**
   * With the store silent, the leader reads the same bytes in both, so neither may be CANCELLED.
   */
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
    world.putBack(copy);
    world.hangs = _ -> true;
    long cancel = world.askToCancel(JOB);
    waitAWhile();
    assertThat(world.answers).containsKey(cancel);
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    recover();
    assertThat(Files.exists(output)).isEqualTo(publishedSinceTheCopy);
  }

  @Test
  void onceTheJobHasLookedAHangLeavesNoDoubt() {
    restart();
    waitAWhile();
    world.hangs = _ -> true;
    assertCancelledInTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAChangeOfLeaderItLeavesNoDoubtEither(boolean onlyLooksHang) {
    world.crash(false);
    world.hangs = onlyLooksHang ? BlockingCall.Recall.class::isInstance : _ -> true;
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
  void aLookThatNeverEndsHoldsACancelForTwentySeconds() {
    restart();
    world.hangs = BlockingCall.Recall.class::isInstance;
    long cancel = world.askToCancel(JOB);
    world.workerIsUp(true);
    long from = world.micros();
    world.runUntil(() -> world.micros() > from + 21_000_000);
    assertThat(world.worker.partsSent()).isPositive();
    assertThat(world.answers).containsKey(cancel);
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    recover();
    assertThat(output).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobDoesNotPublishWhileItsCancelWaits(boolean restored) {
    if (restored) {
      world.restore(world.backUp());
    } else {
      restart();
    }
    world.hangs = BlockingCall.Recall.class::isInstance;
    long cancel = world.askToCancel(JOB);
    world.workerIsUp(true);
    waitAWhile();
    assertThat(world.worker.partsSent()).isPositive();
    // What a restore has forgotten may be in place, so only the look can tell how the job ends.
    assertThat(world.answers).doesNotContainKey(cancel);
    world.hangs = _ -> false;
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.CANCELLED);
    assertThat(output).doesNotExist();
  }

  @Test
  void anUploadThatIsDroppedMeanwhileIsNoLook(@TempDir Path root) {
    var append = new TableWrite(TableWrite.Mode.APPEND, List.of());
    world.submit("table", World.job(IcebergUrl.of(root + "/table")).writing(append), null);
    world.runUntil(() -> world.backUp().jobs().getLast().upload().id() != null);
    world.restore(world.backUp());
    world.hangs = BlockingCall.Recall.class::isInstance;
    long cancel = world.askToCancel("table");
    waitAWhile();
    assertThat(world.logged("table").upload().attempt()).isOne();
    assertThat(world.answers).doesNotContainKey(cancel);
    world.hangs = _ -> false;
    world.answerTo(cancel);
    assertThat(world.status("table").state()).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void aJobGoesOnOnceItsCancelIsRefused() {
    restart();
    world.hangs = BlockingCall.Recall.class::isInstance;
    long cancel = world.askToCancel(JOB, (_, _) -> Verdict.TOO_LATE);
    world.workerIsUp(true);
    assertThat(world.answerTo(cancel)).isEqualTo(Verdict.TOO_LATE);
    world.hangs = _ -> false;
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
  }
}
