package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.Priorities;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One team's tasks take all four slots of a pool, and do not end. */
class HoggingTest {
  private static final List<String> WORKERS = List.of("w0", "w1", "w2", "w3");

  private final Rig rig = new Rig(WORKERS.size(), 1);

  private void fillThePool(Stage stage) {
    rig.submit("endless", stage);
    WORKERS.forEach(worker -> rig.begin(rig.on(worker).getFirst()));
  }

  private void fillThePoolForLong() {
    fillThePool(Rig.scan(0, 100));
    rig.pass(8 * SECOND);
  }

  private static Stage scanOf(int splits, long splitMicros, int maxRange) {
    return Rig.withSplits(
        0,
        Collections.nCopies(splits, new Split(List.of(), List.of(), 1, splitMicros, null)),
        maxRange);
  }

  @Test
  void aFirstWaveOfRangesOverAMinuteLongIsNotEndless() {
    fillThePool(scanOf(8192, 20 * SECOND, 4));
    rig.pass(SECOND);
    assertThat(rig.tasks).allMatch(task -> task.range().size() == 4);
    addOtherTeam();
    rig.pass(80 * SECOND);

    assertThat(runningInTheBackground()).isEmpty();
  }

  @Test
  void splitsOfMinutesAreNotEndlessInANightOfHours() {
    fillThePool(scanOf(100, 120 * SECOND, 1));
    rig.tell(
        new Event.JobAdded("other", "others", null, false),
        Rig.stages("other", scanOf(4000, 15 * SECOND, 1)));
    rig.pass(120 * SECOND);

    assertThat(runningInTheBackground()).isEmpty();
  }

  @Test
  void theyAreAtOnceBesideANightOfSeconds() {
    fillThePool(scanOf(100, 120 * SECOND, 1));
    addOtherTeam();
    rig.pass(2 * SECOND);

    assertThat(runningInTheBackground()).hasSize(2);
  }

  @Test
  void theTimeInWhichWorkersSayThatTasksArePausedDoesNotCount() {
    fillThePool(Rig.scan(0, 100));
    rig.pass(4 * SECOND);
    setPaused(true);
    addOtherTeam();
    rig.pass(20 * SECOND);
    assertThat(runningInTheBackground()).isEmpty();

    setPaused(false);
    rig.pass(3 * SECOND);
    assertThat(runningInTheBackground()).hasSize(2);
  }

  @Test
  void tasksAreNotEndlessWhileTheStoreStallsThem() {
    fillThePool(Rig.scan(0, 100));
    List<Rig.Held> begun =
        rig.tasks.stream().filter(task -> rig.started.contains(task.order().task())).toList();
    addOtherTeam();
    for (int second = 0; second < 20; second++) {
      begun.forEach(task -> rig.say(task.worker(), new ToLeader.TaskStalled(task.order().task())));
      rig.pass(SECOND);
    }
    assertThat(runningInTheBackground()).isEmpty();

    rig.pass(8 * SECOND);
    assertThat(runningInTheBackground()).hasSize(2);
  }

  private void setPaused(boolean paused) {
    for (Rig.Held task : List.copyOf(rig.tasks)) {
      if (rig.started.contains(task.order().task())) {
        rig.say(task.worker(), new ToLeader.TaskPaused(task.order().task(), paused));
      }
    }
  }

  @Test
  void aTeamThatIsAloneKeepsEverySlot() {
    fillThePoolForLong();
    assertThat(runningInTheBackground()).isEmpty();
  }

  @Test
  void itKeepsItsShareAndAnotherTeamGetsTheRest() {
    fillThePoolForLong();
    addOtherTeam();
    List<String> freed = runningInTheBackground();
    assertThat(freed).hasSize(2);

    rig.finishWhile(task -> task.job().equals("other") && freed.contains(task.worker()));
    assertThat(rig.finished).hasSize(200);
    assertThat(rig.tasks.stream().filter(task -> rig.started.contains(task.order().task())))
        .hasSize(4);
  }

  @Test
  void aTeamWhoseTasksDoEndGetsItsSlotsBack() {
    fillThePoolForLong();
    addOtherTeam();
    List<String> freed = runningInTheBackground();
    rig.finish(
        rig.on(WORKERS.stream().filter(worker -> !freed.contains(worker)).findFirst().orElseThrow())
            .getFirst());
    rig.pass(SECOND);
    assertThat(freed).isNotEmpty();
    assertThat(runningInTheBackground()).isEmpty();
  }

  @Test
  void aTaskInTheBackgroundIsCancelledOnceNoOtherCanBegin() {
    fillThePoolForLong();
    addOtherTeam();
    String worker = runningInTheBackground().getFirst();
    long endless = rig.on(worker).getFirst().order().task();
    for (int begun = 1; begun < Priorities.MOST_BEGUN_PER_SLOT; begun++) {
      assertThat(rig.sent(worker, ToWorker.CancelTask.class)).isEmpty();
      rig.begin(
          rig.on(worker).stream()
              .filter(
                  task -> task.job().equals("other") && !rig.started.contains(task.order().task()))
              .findFirst()
              .orElseThrow());
      rig.pass(SECOND / 2);
    }
    assertThat(rig.sent(worker, ToWorker.CancelTask.class))
        .containsExactly(new ToWorker.CancelTask(endless));
  }

  private void addOtherTeam() {
    rig.tell(
        new Event.JobAdded("other", "others", null, false), Rig.stages("other", Rig.scan(0, 200)));
    rig.pass(SECOND);
  }

  /** The workers whose running task has been told to give way to any other. */
  private List<String> runningInTheBackground() {
    Map<Long, Integer> priorities = new HashMap<>();
    for (String worker : WORKERS) {
      rig.sent(worker, ToWorker.SetPriority.class)
          .forEach(order -> priorities.put(order.task(), order.priority()));
    }
    return rig.tasks.stream()
        .filter(task -> rig.started.contains(task.order().task()))
        .filter(task -> priorities.getOrDefault(task.order().task(), 0) == Priorities.BACKGROUND)
        .map(Rig.Held::worker)
        .toList();
  }
}
