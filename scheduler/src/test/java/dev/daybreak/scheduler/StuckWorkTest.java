package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.MINUTE;
import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Rig.Held;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that is stuck moves to a worker that can do it. */
class StuckWorkTest {
  /** A holder whose disk hangs keeps each fetch waiting for two minutes. */
  @Test
  void aHolderThatFailsEveryFetchSlowlyLosesItsRuns() {
    Rig rig = new Rig(3, 1);
    Stage scan = Rig.scan(0, 3);
    rig.submit("job", scan);
    rig.finishAll();
    rig.tell(Rig.stages("job", Rig.shuffle(1, 1, scan)));
    Held producer =
        rig.finished.stream().filter(task -> rig.on(task.worker()).isEmpty()).toList().getLast();
    for (int round = 0; round < 3; round++) {
      rig.pass(2 * MINUTE);
      List.copyOf(rig.tasks).stream()
          .filter(task -> task.stage() == 1 && !task.worker().equals(producer.worker()))
          .forEach(task -> rig.complain(task, 0, producer.range(), producer.worker()));
      rig.pass(SECOND);
    }
    assertThat(rig.disks.get(producer.worker())).isEmpty();
  }

  @Test
  void aTaskThatSticksOnTwoWorkersIsTriedOnAThird() {
    Rig rig = new Rig(3, 2);
    rig.submit("job", Rig.scan(0, 1));
    rig.forEachTask(40, task -> beginOnce(rig, task));
    assertThat(rig.tasks).hasSize(2);
    rig.forEachTask(600, task -> beginOnce(rig, task));
    assertThat(rig.tasks).extracting(Held::worker).containsExactlyInAnyOrder("w0", "w1", "w2");
  }

  @Test
  void aTaskThatSticksOnADrainingWorkerIsTriedOnTheOnlyOther() {
    Rig rig = new Rig(2, 2);
    rig.submit("job", Rig.scan(0, 1));
    rig.begin(rig.tasks.getFirst());
    rig.tell(new Event.Drain(rig.tasks.getFirst().worker(), true));
    rig.pass(MINUTE);
    assertThat(rig.tasks).extracting(Held::worker).containsExactlyInAnyOrder("w0", "w1");
  }

  /** The worker's disk hangs as it stores their input. */
  @Test
  void tasksThatAWorkerNeverStartsAreDoneElsewhere() {
    Rig rig = new Rig(2, 1);
    Stage scan = Rig.scan(0, 2);
    rig.submit("job", scan);
    rig.finishAll();
    Stage large = Rig.stage(1, 16, i -> List.of(new Slice(0, 0, i, i + 1, 0, 2, false, 100 << 20)));
    rig.tell(Rig.stages("job", large));
    assertThat(rig.on("w0")).hasSizeGreaterThan(1);
    rig.forEachTask(1800, _ -> rig.finishWhile(task -> task.worker().equals("w1")));
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(2);
  }

  @Test
  void aSplitThatHangsAsItRunsAloneIsTriedAloneElsewhere() {
    Rig rig = new Rig(2, 2);
    isolate(rig, "job");
    rig.begin(rig.tasks.getFirst());
    rig.pass(50 * SECOND);
    assertThat(rig.tasks).hasSize(1);
    rig.pass(20 * SECOND);
    assertThat(rig.tasks).extracting(Held::worker).containsExactlyInAnyOrder("w0", "w1");
    assertThat(rig.tasks).allMatch(task -> task.order().alone());
  }

  /** Two workers of one name keep displacing each other. */
  @Test
  void aWorkerThatKeepsRegisteringDoesNotKeepANewLeaderWaiting() {
    Rig rig = new Rig(3, 1);
    rig.replaceLeader(
        new Event.JobAdded("job", "team", null, true), Rig.stages("job", Rig.scan(0, 4)));
    rig.start("w0");
    for (int i = 0; i < 10; i++) {
      rig.start("w1");
      rig.pass(SECOND / 2);
    }
    assertThat(rig.on("w0")).isNotEmpty();
  }

  /** Each restore of one backup elects a leader of the same term. */
  @Test
  void twoLeadersOfOneTermGiveNoTwoTasksOneId() {
    Rig rig = new Rig(1, 2);
    rig.submit("job", Rig.scan(0, 1));
    rig.scheduler = new Scheduler(1, Tuning.DEFAULT, rig.now);
    rig.tell(new Event.JobAdded("job", "team", null, true), Rig.stages("job", Rig.scan(0, 1)));
    rig.tell(new Event.WorkerConnected("w0"));
    rig.submit("next", Rig.scan(0, 1));
    assertThat(rig.tasks)
        .extracting(task -> task.order().task())
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void aSplitThatMustRunAloneLeavesABusyWorkerForAnEmptyOne() {
    Rig rig = new Rig(1, 2);
    rig.submit("endless", Rig.scan(0, 1));
    rig.begin(rig.tasks.getFirst());
    isolate(rig, "small");
    rig.start("w1");
    rig.pass(5 * SECOND);
    assertThat(rig.on("w1")).extracting(Held::job).containsExactly("small");
  }

  @Test
  void aTaskThatRunsOnEveryWorkerMakesWayForASplitThatMustRunAlone() {
    Rig rig = new Rig(2, 2);
    rig.submit("endless", Rig.scan(0, 1));
    rig.forEachTask(20, task -> beginOnce(rig, task));
    assertThat(rig.tasks).hasSize(2);
    isolate(rig, "small");
    Held lone = rig.tasks.getLast();
    rig.pass(15 * SECOND);
    assertThat(rig.on(lone.worker())).containsExactly(lone);
    assertThat(rig.tasks).extracting(Held::job).contains("endless");
  }

  @Test
  void aDuplicateIsNotStoppedForTheSakeOfATwinThatHangs() {
    Rig rig = new Rig(2, 2);
    rig.submit("job", Rig.scan(0, 1));
    rig.forEachTask(20, task -> beginOnce(rig, task));
    Held duplicate = rig.tasks.getLast();
    rig.tell(new Event.Drain(rig.tasks.getFirst().worker(), true));
    isolate(rig, "small");
    rig.pass(30 * SECOND);
    assertThat(rig.on(duplicate.worker())).contains(duplicate).hasSize(2);
  }

  @Test
  void aLongTaskMakesWayForASplitThatMustRunAloneAndHasLongerNextTime() {
    Rig rig = new Rig(1, 2);
    rig.submit("long", Rig.scan(0, 1));
    rig.begin(rig.tasks.getFirst());
    isolate(rig, "small");
    rig.pass(70 * SECOND);
    assertThat(rig.tasks).extracting(Held::job).containsExactly("small");

    rig.finish(rig.tasks.getFirst());
    Held again = rig.tasks.getFirst();
    rig.begin(again);
    isolate(rig, "next");
    rig.pass(100 * SECOND);
    assertThat(rig.tasks).contains(again);
    rig.pass(30 * SECOND);
    assertThat(rig.tasks).extracting(Held::job).containsExactly("next");
  }

  @Test
  void aSplitThatMustRunAloneEndsBesideAJobOfManyEndlessTasks() {
    Rig rig = new Rig(2, 3);
    rig.submit("endless", Rig.scan(0, 4));
    List.copyOf(rig.tasks).forEach(rig::begin);
    isolate(rig, "small");
    rig.submit("more", Rig.scan(0, 50));
    rig.forEachTask(
        600,
        task -> {
          List<Held> here = rig.on(task.worker());
          if (here.stream().noneMatch(other -> other.order().alone())) {
            beginOnce(rig, task);
          } else if (task.order().alone()
              && here.stream().noneMatch(other -> rig.started.contains(other.order().task()))) {
            rig.finish(task);
          }
        });
    assertThat(rig.finished).extracting(Held::job).containsExactly("small");
  }

  @Test
  void aSplitThatMustRunAloneLeavesATaskThatCannotBeStopped() {
    Rig rig = new Rig(2, 2);
    rig.submit("hung", Rig.scan(0, 1));
    rig.forEachTask(20, task -> beginOnce(rig, task));
    isolate(rig, "small");
    String stuck = rig.tasks.getLast().worker();
    // The rig gives back only the tasks that it lists.
    rig.tasks.removeIf(task -> task.worker().equals(stuck));
    rig.pass(3 * MINUTE);
    assertThat(rig.tasks).extracting(Held::job).contains("small");
  }

  @Test
  void aSplitThatRunsAloneDoesNotShutOthersOutForEver() {
    Rig rig = new Rig(1, 2);
    isolate(rig, "endless");
    rig.begin(rig.tasks.getFirst());
    rig.tell(new Event.JobAdded("tiny", "other", null, false), Rig.stages("tiny", Rig.scan(0, 1)));
    rig.forEachTask(20, _ -> rig.finishWhile(task -> task.job().equals("tiny")));
    assertThat(rig.finished).extracting(Held::job).contains("tiny");

    // The next try has twice as long.
    Held again = rig.tasks.getFirst();
    rig.begin(again);
    rig.submit("next", Rig.scan(0, 1));
    rig.pass(15 * SECOND);
    assertThat(rig.tasks).containsExactly(again);
  }

  /** Heartbeats queue behind a summary, which here takes 40 s to cross. */
  @Test
  void aSummaryThatIsSlowToCrossArrivesInTheEnd() {
    Rig rig = new Rig(1, 1);
    rig.hungDisks.add("w0");
    rig.submit("job", Rig.scan(0, 1));
    rig.finishAll();
    long request = rig.sent("w0", ToWorker.Summarize.class).getLast().request();
    rig.silent.add("w0");
    for (int second = 0; second < 40; second++) {
      rig.pass(SECOND);
      rig.say("w0", new ToLeader.Crossing());
    }
    rig.say("w0", new ToLeader.Summarized(request, StageSummary.of(new long[1], new long[1])));

    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aSummaryThatCannotBeSentFailsItsStageAtTheThirdTry(int failures) {
    Rig rig = new Rig(1, 1);
    rig.hungDisks.add("w0");
    rig.submit("job", Rig.scan(0, 1));
    rig.finishAll();
    for (int tries = 1; tries <= failures; tries++) {
      long request = rig.sent("w0", ToWorker.Summarize.class).getLast().request();
      if (tries == failures) {
        rig.hungDisks.clear();
      }
      rig.say("w0", new ToLeader.SummaryUnsent(request, "too large"));
      rig.pass(6 * SECOND);
    }
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(3 - failures);
    assertThat(rig.commands(Command.StageFailed.class))
        .hasSize(failures - 2)
        .allSatisfy(failed -> assertThat(failed.message()).contains("w0", "too large"));
    assertThat(rig.disks.get("w0")).hasSize(1);
  }

  private static void beginOnce(Rig rig, Held task) {
    if (!rig.started.contains(task.order().task())) {
      rig.begin(task);
    }
  }

  /** Submits a job whose one split throws until it must run alone. */
  private static void isolate(Rig rig, String job) {
    rig.submit(job, Rig.scan(0, 1));
    for (int i = 0; i < Tuning.CRASHES_BEFORE_ALONE; i++) {
      rig.fail(rig.tasks.getLast(), ErrorCode.INTERNAL_ERROR);
    }
    assertThat(rig.tasks.getLast().order().alone()).isTrue();
  }
}
