package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.scheduler.Rig.Held;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class StoreBlameTest {
  @Test
  void aWorkerThatIsDeniedWhatOthersReadIsSetAsideAndFailsNoJob() {
    Rig rig = new Rig(3, 2);
    rig.submit("job", Rig.scan(0, 20));
    run(rig, ErrorCode.ACCESS_DENIED, task -> task.worker().equals("w1"), 1);

    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
    assertThat(rig.scheduler.pool().workers())
        .filteredOn(worker -> worker.state() == PoolView.State.SUSPECT)
        .singleElement()
        .satisfies(worker -> assertThat(worker.reason()).contains("denies", "the cause"));
  }

  @Test
  void mostWorkersMayHaveBadKeys() {
    Rig rig = new Rig(8, 2);
    rig.submit("job", Rig.scan(0, 20));
    run(rig, ErrorCode.ACCESS_DENIED, task -> !task.worker().equals("w7"), 10);

    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
    assertThat(rig.stateOf("w7")).isEqualTo(PoolView.State.UP);
  }

  @Test
  void aJobWaitsWhileOnlyWorkersWithBadKeysAreLeft() {
    Rig rig = new Rig(2, 2);
    Predicate<Held> stale = task -> task.worker().equals("w1");
    rig.submit("first", Rig.scan(0, 8));
    run(rig, ErrorCode.ACCESS_DENIED, stale, 1);
    rig.kill("w0");
    rig.tell(new Event.JobEnded("first"));
    rig.submit("second", Rig.scan(0, 8));
    run(rig, ErrorCode.ACCESS_DENIED, stale, 100);
    rig.start("w0");
    run(rig, ErrorCode.ACCESS_DENIED, stale, 10);

    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(2);
  }

  @Test
  void oneFileThatIsDeniedToAllFailsItsJobEarlyAndSetsNobodyAside() {
    Rig rig = new Rig(4, 1);
    rig.submit("job", Rig.scan(0, 1000));
    run(rig, ErrorCode.ACCESS_DENIED, task -> task.range().start() == 0, 2);

    assertThat(rig.commands(Command.StageFailed.class))
        .singleElement()
        .matches(failed -> failed.code() == ErrorCode.ACCESS_DENIED);
    assertThat(rig.finished).hasSizeLessThan(100);
    assertNobodyWasQuarantined(rig);
  }

  @Test
  void aWorkerWithABadDiskDoesNotKeepADeniedJobWaitingForEver() {
    Rig rig = new Rig(3, 1);
    rig.submit("job", Rig.scan(0, 1));
    for (int second = 0; second < 60; second++) {
      for (Held task : List.copyOf(rig.tasks)) {
        rig.fail(
            task, task.worker().equals("w1") ? ErrorCode.DISK_FAILED : ErrorCode.ACCESS_DENIED);
      }
      rig.pass(SECOND);
    }

    assertThat(rig.commands(Command.StageFailed.class)).hasSize(1);
  }

  @Test
  void aThrottledJobWaitsWithOneTaskAtMostAndSaysWhy() {
    Rig rig = new Rig(4, 2);
    rig.submit("job", Rig.scan(0, 100));
    run(rig, ErrorCode.STORE_UNAVAILABLE, _ -> true, 1);
    for (int step = 0; step < 300; step++) {
      assertThat(rig.tasks).hasSizeLessThan(2);
      assertThat(rig.scheduler.job("job").orElseThrow().waitingFor()).contains("the cause");
      List.copyOf(rig.tasks).forEach(task -> rig.fail(task, ErrorCode.STORE_UNAVAILABLE));
      rig.pass(SECOND / 10);
    }
    run(rig, ErrorCode.STORE_UNAVAILABLE, _ -> false, 5);

    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
    assertNobodyWasQuarantined(rig);
  }

  @Test
  void aWorkerThatAloneCannotReachTheStoreIsSetAside() {
    Rig rig = new Rig(3, 1);
    rig.submit("job", Rig.scan(0, 100));
    run(rig, ErrorCode.STORE_UNAVAILABLE, task -> task.worker().equals("w1"), 20);

    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
    assertThat(rig.commands(Command.Notice.class))
        .filteredOn(notice -> notice.kind() == Command.Notice.Kind.QUARANTINED)
        .extracting(Command.Notice::worker)
        .containsOnly("w1");
  }

  @Test
  void aThrottledScanGivesUpItsOtherTasksOnlyIfNoneHasBeenServed() {
    for (boolean served : List.of(false, true)) {
      Rig rig = new Rig(3, 1);
      rig.submit("job", Rig.scan(0, 100));
      List.copyOf(rig.tasks).forEach(rig::begin);
      if (served) {
        rig.finish(rig.on("w2").getFirst());
      }
      Held other = rig.on("w1").getFirst();
      rig.fail(rig.on("w0").getFirst(), ErrorCode.STORE_UNAVAILABLE, JobException.THROTTLED);
      rig.pass(SECOND);

      assertThat(rig.tasks.contains(other)).isEqualTo(served);
      assertThat(rig.tasks.size() > 1).isEqualTo(served);
    }
  }

  @Test
  void aWorkerThatAloneIsThrottledIsNotSetAside() {
    Rig rig = new Rig(3, 1);
    rig.submit("job", Rig.scan(0, 100));
    String busy = JobException.THROTTLED + " 429.";
    run(rig, ErrorCode.STORE_UNAVAILABLE, busy, task -> task.worker().equals("w1"), 20);

    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
    assertNobodyWasQuarantined(rig);
  }

  private static void run(Rig rig, ErrorCode code, Predicate<Held> fails, int seconds) {
    run(rig, code, "the cause", fails, seconds);
  }

  private static void run(
      Rig rig, ErrorCode code, String message, Predicate<Held> fails, int seconds) {
    for (int step = 0; step < 10 * seconds; step++) {
      for (Held task : List.copyOf(rig.tasks)) {
        if (rig.tasks.contains(task) && fails.test(task)) {
          rig.fail(task, code, message);
        } else if (rig.tasks.contains(task)) {
          rig.finish(task);
        }
      }
      rig.pass(SECOND / 10);
    }
  }

  private static void assertNobodyWasQuarantined(Rig rig) {
    assertThat(rig.commands(Command.Notice.class))
        .noneMatch(notice -> notice.kind() == Command.Notice.Kind.QUARANTINED);
  }
}
