package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.DeadlineState;
import dev.daybreak.api.Outlook;
import dev.daybreak.api.PoolEvent;
import dev.daybreak.api.PoolStatus;
import dev.daybreak.api.StageProfile;
import dev.daybreak.api.Submission;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No false all-clear, and figures that outlive a leader, after each of the leader's steps. */
class TrueFiguresTest {
  private static final long SECOND = 1_000_000;

  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;
  private World world;
  private int worlds;

  @BeforeEach
  void start() {
    world = new World(store, store, root.resolve("state" + worlds++));
    world.witnessesUnasked = true;
  }

  private void submit(String id, String name, Integer dueInS, String... after) {
    Instant deadline = dueInS == null ? null : world.reports().pool().now().plusSeconds(dueInS);
    String output = root.resolve(id + ".csv").toString();
    world.submit(
        id,
        new Submission(
            "SELECT 1",
            Map.of(),
            Map.of(),
            output,
            false,
            "a",
            name,
            null,
            deadline,
            List.of(after)),
        null);
  }

  /** Leaves the job with tasks that have begun and do not end. */
  private void submitStuck(String id, String name, Integer dueInS) {
    world.worker.holdsTasks(true);
    submit(id, name, dueInS);
    world.runUntil(() -> world.status(id).tasksRunning() > 0);
  }

  /** Leaves the job with its scan done, and no plan for its upload. */
  private void submitAndScan(String id) {
    world.hangs = call -> call instanceof BlockingCall.Advance && world.worker.scansDone() > 0;
    submit(id, id, null);
    world.runUntil(() -> world.worker.scansDone() == 2);
    pass(2);
  }

  private void rejoin() {
    world.worker.holdsTasks(false);
    world.workerIsUp(false);
    world.workerIsUp(true);
  }

  private void watch(int seconds, Runnable check) {
    long until = world.micros() + seconds * SECOND;
    while (world.micros() < until) {
      check.run();
      world.move();
    }
  }

  private void pass(int seconds) {
    watch(seconds, () -> {});
  }

  private Outlook outlook() {
    return world.reports().outlook(null);
  }

  private void assertLate(String id) {
    assertThat(world.status(id).deadlineState()).isEqualTo(DeadlineState.AT_RISK);
    assertThat(outlook().verdict()).isNotEqualTo(Outlook.Verdict.OK);
  }

  @Test
  void aJobWhoseLastRunDoesNotFitStaysLateAsItStarts() {
    submitStuck("yesterday", "heavy", null);
    pass(29);
    rejoin();
    world.settle();

    submitStuck("tight", "heavy", 18);
    watch(6, () -> assertLate("tight"));
  }

  @Test
  void aJobWhoseLastRunFitsIsOnTimeOnlyUntilItHasUsedAsMuch() {
    submitStuck("yesterday", "heavy", null);
    pass(29);
    rejoin();
    world.settle();

    submitStuck("loose", "heavy", 3600);
    watch(
        6,
        () -> assertThat(world.status("loose").deadlineState()).isEqualTo(DeadlineState.ON_TIME));
    pass(30);
    assertThat(world.status("loose").deadlineState()).isEqualTo(DeadlineState.UNKNOWN);
  }

  @Test
  void thePlannersGuessAloneIsNoAllClear() {
    submitStuck("new", "new", 18);
    watch(
        6,
        () -> {
          assertThat(world.status("new").deadlineState()).isEqualTo(DeadlineState.UNKNOWN);
          assertThat(outlook().verdict()).isEqualTo(Outlook.Verdict.WARNING);
        });
  }

  @Test
  void aLateJobStaysLateThroughFailovers() {
    submitStuck("a", "a", 60);
    world.runUntil(() -> world.status("a").late());
    pass(2);
    for (int leaders = 0; leaders < 2; leaders++) {
      world.crash(false);
      watch(4, () -> assertLate("a"));
    }
  }

  @Test
  void aFailoverThatLosesNoWorkKeepsTheProgress() {
    submitAndScan("a");
    double before = world.status("a").progress();
    assertThat(before).isPositive();
    world.crash(false);

    watch(3, () -> assertThat(world.status("a").progress()).isGreaterThanOrEqualTo(before));
    world.hangs = _ -> false;
    world.settle();
    assertThat(world.status("a").slotS().recomputed()).isZero();
  }

  /** At each moment from the end of a stage's tasks until all of that has been shown. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailoverAtAnyMomentTakesBackNoFigure(boolean oldDisks) {
    boolean shown = false;
    for (int moves = 0; !shown; moves++) {
      assertThat(moves).isLessThan(1000);
      start();
      submitStuck("a", "a", null);
      pass(2);
      world.hangs = BlockingCall.Advance.class::isInstance;
      world.endHeldTasks();
      world.run(moves);
      List<Double> before = figuresOf("a");
      shown = world.status("a").progress() > 0;
      world.crash(oldDisks);
      watch(3, () -> assertNoneFell(before, figuresOf("a")));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailoverAtAnyMomentOfAJobsLifeLowersNoSlotTime(boolean oldDisks) {
    boolean settled = false;
    for (int moves = 0; !settled; moves++) {
      assertThat(moves).isLessThan(1000);
      start();
      String id = "a" + moves;
      submitStuck(id, id, null);
      pass(1);
      world.endHeldTasks();
      world.run(moves);
      List<Double> before = figuresOf(id);
      settled = world.isSettled();
      world.crash(oldDisks);
      watch(2, () -> assertNoneFell(before, figuresOf(id)));
    }
  }

  private List<Double> figuresOf(String id) {
    PoolStatus pool = world.reports().pool();
    return List.of(
        world.status(id).progress(),
        world.status(id).slotS().used(),
        pool.slotS().used(),
        pool.teams().stream().mapToDouble(PoolStatus.TeamShare::slotS).sum());
  }

  private static void assertNoneFell(List<Double> before, List<Double> after) {
    assertThat(after)
        .zipSatisfy(before, (now, then) -> assertThat(now).isGreaterThanOrEqualTo(then - 1e-6));
  }

  @Test
  void workersThatHaveYetToFindANewLeaderAreNotSaidToBeDown() {
    submitStuck("a", "a", null);
    pass(2);
    world.crashWithWorker();
    pass(1);

    assertThat(outlook().verdict()).isEqualTo(Outlook.Verdict.WARNING);
    assertThat(outlook().summary()).startsWith("Workers have yet to report to the new leader.");
    assertThat(world.status("a").reason()).contains("report to the new leader");
  }

  @Test
  void aJobsSlotTimeDoesNotFallWhenATaskReportsLessThanItWasSeenToHold() {
    submitStuck("a", "a", null);
    pass(3);
    double before = world.status("a").slotS().used();
    assertThat(before).isPositive();
    world.endHeldTasks();

    watch(3, () -> assertThat(world.status("a").slotS().used()).isGreaterThanOrEqualTo(before));
  }

  @Test
  void thePoolsSlotTimeDoesNotFallAtAFailover() {
    submitStuck("a", "a", null);
    pass(3);
    world.hangs = BlockingCall.Advance.class::isInstance;
    world.endHeldTasks();
    double before = world.reports().pool().slotS().used();
    world.crash(false);

    assertThat(world.reports().pool().slotS().used()).isGreaterThanOrEqualTo(before);
  }

  @Test
  void anIdlePoolsSlotTimeDoesNotFallAtAFailover() {
    submit("a", "a", null);
    world.runUntil(() -> world.status("a").state().ended());
    double before = world.reports().pool().slotS().used();
    world.crash(false);

    assertThat(before).isEqualTo(world.status("a").slotS().used()).isPositive();
    assertThat(world.reports().pool().slotS().used()).isGreaterThanOrEqualTo(before);
  }

  @Test
  void aWaitForSlotsAfterTheFirstTaskIsNotShownAsRunning() {
    submitAndScan("a");
    world.hangs = call -> call instanceof BlockingCall.Advance && call.job().equals("a");
    world.worker.holdsTasks(true);
    for (int i = 0; i < 100; i++) {
      submit("urgent-" + i, "urgent", 1);
    }
    pass(1);
    world.worker.defersTasks(true);
    world.hangs = _ -> false;
    pass(20);
    assertThat(world.status("a").reason()).contains("a slot");
    assertThat(world.detail("a").time().slotWaitS()).isBetween(19.0, 20.0);
    assertThat(world.detail("a").time().runningS()).isLessThan(5);

    world.crash(false);
    world.answerTo(world.askToCancel("a"));
    assertThat(world.detail("a").time().slotWaitS()).isBetween(17.0, 20.0);
  }

  @Test
  void workThatIsRedoneUnderTheNextLeaderCountsAsRedone() {
    submitAndScan("a");
    world.worker.wipe();
    world.workerIsUp(false);
    pass(2);
    world.hangs = _ -> false;
    world.crash(false);
    world.workerIsUp(true);
    world.settle();
    assertThat(world.worker.scansDone()).isEqualTo(4);
    StageProfile scan = world.detail("a").profile().stages().getFirst();

    assertThat(scan.splitsRedone()).isEqualTo(2);
    assertThat(world.status("a").slotS().recomputed()).isPositive();
  }

  @Test
  void aJobShowsTheLossOfAWorkerThatDiedWithTheLeader() {
    submitAndScan("a");
    world.worker.wipe();
    world.crashWithWorker();
    pass(12);
    assertThat(outlook().losses()).hasSize(1);

    assertThat(outlook().losses().getFirst().jobs())
        .extracting(PoolEvent.Cost::job)
        .containsExactly("a");
    assertThat(world.detail("a").profile().redone()).hasSize(1);
  }

  @Test
  void aLossOutlivesASecondFailoverBeforeTheWorkerIsGivenUp() {
    submitAndScan("a");
    for (int seconds : List.of(5, 12, 12)) {
      world.crashWithWorker();
      pass(seconds);
    }
    assertThat(world.detail("a").profile().redone()).hasSize(1);
  }

  @Test
  void aWorkerThatIsRestartedAsTheLeaderChangesIsShownAsLostOnce() {
    submitAndScan("a");
    world.crash(false);
    pass(12);
    assertThat(outlook().losses()).isEmpty();

    world.worker.restart();
    for (int leaders = 0; leaders < 2; leaders++) {
      world.crash(false);
      pass(12);
      assertThat(outlook().losses()).hasSize(1);
      assertThat(world.detail("a").profile().redone())
          .singleElement()
          .satisfies(redo -> assertThat(redo.toString()).contains("restarted"));
    }
  }
}
