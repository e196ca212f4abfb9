package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Command.Notice;
import dev.daybreak.scheduler.Rig.Held;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewsTest {
  private static JobView job(Rig rig) {
    return rig.scheduler.job("job").orElseThrow();
  }

  @Test
  void aTaskCountsWhileItRunsHoweverManySlotsAreFree() {
    Rig rig = new Rig(4, 8);
    rig.submit("job", Rig.scan(0, 1));
    rig.begin(rig.tasks.getFirst());
    rig.pass(2 * SECOND);
    assertThat(job(rig).overrunning()).isFalse();
    rig.pass(58 * SECOND);

    assertThat(job(rig).overrunning()).isTrue();
    assertThat(job(rig).forecastMicros()).isGreaterThan(rig.now + 50 * SECOND);
    assertThat(job(rig).stages().getFirst().maxTaskMicros()).isEqualTo(60 * SECOND);
    assertThat(job(rig).stages().getFirst().runningMicros()).isEqualTo(60 * SECOND);
    assertThat(rig.scheduler.pool().teams().getFirst().slotMicros()).isEqualTo(60 * SECOND);
  }

  @Test
  void aForecastIsAGuessUntilItHasTakenInTheFirstTasksTime() {
    Rig rig = new Rig(1, 1);
    rig.submit("job", Rig.scan(0, 10));
    assertThat(job(rig).guessed()).isTrue();
    rig.say(
        "w0", new ToLeader.TaskFinished(rig.tasks.getFirst().order().task(), 100 * SECOND, 0, 1));
    assertThat(job(rig)).matches(job -> job.guessed() || job.forecastMicros() > 500 * SECOND);
    rig.pass(2 * SECOND);

    assertThat(job(rig).guessed()).isFalse();
    assertThat(job(rig).forecastMicros()).isGreaterThan(500 * SECOND);
  }

  @Test
  void aStagesTailNamesItsLastWorkersAndWhatTheyWaitedFor() {
    Rig rig = new Rig(10, 1);
    rig.submit("job", Rig.scan(0, 10));
    Held last = rig.tasks.getLast();
    rig.pass(SECOND);
    rig.say(last.worker(), new ToLeader.TaskStarted(last.order().task(), SECOND / 2));
    rig.finishWhile(task -> !task.equals(last));
    rig.pass(SECOND);
    rig.finish(last, 77);

    TailView tail = job(rig).stages().getFirst().tail();
    assertThat(tail.doneMicros()).containsExactly(SECOND, SECOND, 2 * SECOND, 2 * SECOND);
    assertThat(tail.lastTasks()).hasSize(5);
    assertThat(tail.lastTasks().getFirst())
        .extracting(
            TailView.Task::worker,
            TailView.Task::assignedMicros,
            TailView.Task::inputMicros,
            TailView.Task::startedMicros,
            TailView.Task::endedMicros,
            TailView.Task::outputBytes)
        .containsExactly(last.worker(), 0L, SECOND / 2, SECOND, 2 * SECOND, 77L);
  }

  @Test
  void theMedianOfTwoTasksLiesBetweenThem() {
    Rig rig = new Rig(1, 2);
    rig.submit("job", Rig.scan(0, 2));
    List<Held> tasks = List.copyOf(rig.tasks);
    rig.say("w0", new ToLeader.TaskFinished(tasks.get(0).order().task(), 3 * SECOND, 0, 1));
    rig.say("w0", new ToLeader.TaskFinished(tasks.get(1).order().task(), SECOND, 0, 1));

    assertThat(job(rig).stages().getFirst().medianTaskMicros()).isEqualTo(2 * SECOND);
  }

  @Test
  void tasksThatTakeTurnsHoldNoMoreThanTheSlots() {
    Rig rig = new Rig(1, 1);
    rig.submit("job", Rig.scan(0, 2));
    assertThat(rig.tasks).hasSize(2);
    List.copyOf(rig.tasks).forEach(rig::begin);
    rig.pass(10 * SECOND);

    assertThat(job(rig).stages().getFirst().runningMicros()).isEqualTo(10 * SECOND);
    assertThat(rig.scheduler.pool().workers().getFirst().slotsInUse()).isOne();
  }

  @Test
  void aNewLeaderBooksOnlyThePartOfATaskThatItSaw() {
    Rig rig = new Rig(1, 1);
    rig.submit("job", Rig.scan(0, 1));
    Held task = rig.tasks.getFirst();
    rig.begin(task);
    rig.pass(7 * SECOND);
    rig.replaceLeader(
        new Event.JobAdded("job", "team", null, true),
        Rig.stages("job", Rig.scan(0, 1)),
        new Event.WorkerConnected("w0"));
    rig.pass(3 * SECOND);
    rig.say("w0", new ToLeader.TaskFinished(task.order().task(), 10 * SECOND, 0, 1));

    assertThat(job(rig).slotTime().total()).isEqualTo(3 * SECOND);
    assertThat(job(rig).stages().getFirst().maxTaskMicros()).isEqualTo(10 * SECOND);
  }

  @Test
  void aTeamThatIsAheadOfItsShareIsStillAheadUnderTheNextLeader() {
    Rig rig = new Rig(1, 2);
    Event[] jobs = {
      new Event.JobAdded("job", "ahead", null, true),
      Rig.stages("job", Rig.scan(0, 50)),
      new Event.JobAdded("other", "behind", null, true)
    };
    rig.tell(jobs);
    rig.finishWhile(_ -> rig.finished.size() < 10);
    rig.pass(SECOND);
    LeaderHandoff handoff = rig.scheduler.handoff();
    assertThat(handoff.night().teams())
        .extracting(LeaderHandoff.Standing::lagMicros)
        .containsExactly(-5.0 * SECOND, 5.0 * SECOND);

    rig.replaceLeader(new Event.Inherited(handoff), jobs[0], jobs[1], jobs[2]);
    rig.pass(SECOND);
    assertThat(rig.scheduler.handoff().night()).isEqualTo(handoff.night());
  }

  @Test
  void aLossIsDividedAmongItsJobs() {
    Rig rig = new Rig(1, 4);
    rig.submit("job", Rig.scan(0, 3));
    rig.finish(rig.tasks.getFirst());
    rig.submit("other", Rig.scan(0, 1));
    List.copyOf(rig.tasks).forEach(rig::begin);
    rig.pass(2 * SECOND);
    rig.kill("w0");

    assertThat(job(rig).stages().getFirst().maxTaskMicros()).isEqualTo(2 * SECOND);
    assertThat(rig.commands(Notice.class).getLast().costs())
        .containsExactly(
            new Notice.Cost("job", 2, 5 * SECOND), new Notice.Cost("other", 1, 2 * SECOND));
  }

  @Test
  void aDenialIsNotShownOnceTheStoreServesTheJob() {
    Rig rig = new Rig(2, 1);
    rig.submit("job", Rig.scan(0, 1));
    rig.fail(rig.tasks.getFirst(), ErrorCode.ACCESS_DENIED);
    rig.pass(SECOND);
    assertThat(job(rig).waitingFor()).contains("the cause");
    assertThat(job(rig).forecastMicros()).isNull();

    rig.begin(rig.tasks.getFirst());
    assertThat(job(rig).waitingFor()).isNull();
    assertThat(job(rig).forecastMicros()).isNotNull();
  }
}
