package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Use;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.testkit.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a job's own fault fails it, and its own trouble holds up no other job. */
class WhoseFaultTest {
  private static final long DISK = 1L << 40;

  @Test
  void aJobThatTheStoreHoldsUpGivesItsTurnAtTheDisksToOneThatWaits() {
    Rig rig = new Rig(1, 4);
    rig.submit("throttled", Rig.scan(0, 2));
    rig.finish(rig.tasks.getFirst(), DISK / 2);
    rig.submit("other", Rig.scan(0, 40));
    rig.refuse(
        rig.tasks.stream().filter(task -> task.job().equals("other")).findFirst().orElseThrow(),
        Map.of("throttled", DISK / 2, "other", DISK / 2));
    assertThat(rig.scheduler.job("other").orElseThrow().waitingFor()).contains("its turn");

    rig.forEachTask(20, task -> rig.fail(task, ErrorCode.STORE_UNAVAILABLE));
    assertThat(rig.scheduler.job("other").orElseThrow().waitingFor()).contains("its turn");
    rig.forEachTask(
        40,
        task -> {
          if (task.job().equals("throttled")) {
            rig.fail(task, ErrorCode.STORE_UNAVAILABLE);
          } else {
            rig.finish(task);
          }
        });
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  @Test
  void keysThatTheStoreRefusesForAWhileFailNoJob() {
    Rig rig = new Rig(3, 1);
    rig.submit("job", Rig.scan(0, 1));
    rig.forEachTask(120, task -> rig.fail(task, ErrorCode.ACCESS_DENIED, JobException.BAD_KEYS));
    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
    assertThat(rig.scheduler.job("job").orElseThrow().waitingFor()).contains("keys");

    rig.forEachTask(10, rig::finish);
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  @Test
  void aNewLeaderWaitsForTheWorkersThatLeftJustBeforeIt() {
    Rig rig = new Rig(3, 1);
    rig.kill("w1");
    rig.kill("w2");
    rig.pass(2 * SECOND);
    rig.replaceLeader(
        new Event.JobAdded("job", "team", null, true), Rig.stages("job", Rig.scan(0, 1)));
    rig.tell(new Event.WorkerConnected("w0"));
    rig.forEachTask(20, task -> rig.fail(task, ErrorCode.ACCESS_DENIED));
    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();

    rig.forEachTask(20, task -> rig.fail(task, ErrorCode.ACCESS_DENIED));
    assertThat(rig.commands(Command.StageFailed.class)).hasSize(1);
  }

  @Test
  void aLeaderThatHasSeenOnlySqueezedDisksWaitsForRoom() {
    Rig rig = new Rig(2, 1);
    rig.disk = new ToLeader.Disk(0, DISK / 100, DISK);
    rig.replaceLeader(
        new Event.JobAdded("job", "team", null, true), Rig.stages("job", Rig.scan(0, 4)));
    rig.tell(new Event.WorkerConnected("w0"), new Event.WorkerConnected("w1"));
    rig.forEachTask(25, task -> rig.refuse(task, Map.of("job", DISK / 100)));
    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();

    rig.forEachTask(60, task -> rig.refuse(task, Map.of("job", DISK / 100)));
    assertThat(rig.commands(Command.StageFailed.class)).hasSize(1);
  }

  @Test
  void aJobThatFitsNowhereFailsBesideAWorkerWithBadKeys() {
    Rig rig = new Rig(3, 1);
    rig.submit("job", Rig.scan(0, 100));
    rig.forEachTask(
        240,
        task -> {
          if (task.worker().equals("w0")) {
            rig.fail(task, ErrorCode.ACCESS_DENIED);
          } else if (rig.finished.size() < 20) {
            rig.finish(task);
          } else {
            rig.refuse(task, Map.of("job", DISK));
          }
        });
    assertThat(rig.commands(Command.StageFailed.class))
        .extracting(Command.StageFailed::code)
        .containsExactly(ErrorCode.DISK_FULL);
  }

  @Test
  void aJobThatFitsNowhereFailsBesideAWorkerThatIsCutOffFromTheStore() {
    Rig rig = new Rig(3, 1);
    rig.submit("job", Rig.scan(0, 100));
    rig.forEachTask(
        120,
        task -> {
          if (task.worker().equals("w0")) {
            rig.fail(task, ErrorCode.STORE_UNAVAILABLE);
          } else {
            rig.refuse(task, Map.of("job", DISK));
          }
        });
    assertThat(rig.commands(Command.StageFailed.class))
        .extracting(Command.StageFailed::code)
        .containsExactly(ErrorCode.DISK_FULL);
  }

  @Test
  void anOutageOfTheStoreDoesNotWriteOffTheOneDiskWithRoom() {
    Rig rig = new Rig(2, 1);
    rig.submit("job", Rig.scan(0, 100));
    Consumer<Rig.Held> fitsOnlyOnW0 =
        task -> {
          if (task.worker().equals("w1")) {
            rig.refuse(task, Map.of("job", DISK));
          }
        };
    rig.forEachTask(10, fitsOnlyOnW0);
    rig.forEachTask(90, task -> rig.fail(task, ErrorCode.STORE_UNAVAILABLE));
    rig.forEachTask(90, fitsOnlyOnW0);
    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
  }

  @Test
  void aFullDiskThatNeverGetsAsFarAsTheStoreDoesNotShowThatTheOthersAreCutOff() {
    Rig rig = new Rig(3, 1);
    var scan = Rig.scan(0, 1);
    rig.submit("job", scan);
    rig.finishAll();
    rig.tell(Rig.stages("job", Rig.shuffle(1, 9, scan)));
    rig.forEachTask(
        300,
        task -> {
          if (task.worker().equals("w2")) {
            rig.refuse(task, Map.of());
          } else {
            rig.fail(task, ErrorCode.STORE_UNAVAILABLE);
          }
        });
    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
  }

  @Test
  void aJobThatFitsNowhereFailsBesideAWorkerThatKeepsRestarting() {
    Rig rig = new Rig(3, 1);
    rig.submit("job", Rig.scan(0, 100));
    for (int restarts = 0; restarts < 6; restarts++) {
      rig.forEachTask(17, task -> rig.refuse(task, Map.of()));
      rig.kill("w2");
      rig.forEachTask(8, task -> rig.refuse(task, Map.of()));
      rig.start("w2");
    }
    assertThat(rig.commands(Command.StageFailed.class))
        .extracting(Command.StageFailed::code)
        .containsExactly(ErrorCode.DISK_FULL);
  }

  @Test
  void aJoinThatFitsNowhereFailsBesideAWorkerThatIsCutOffFromTheStore() {
    Rig rig = new Rig(3, 1);
    var small = Rig.scan(0, 1);
    rig.submit("job", small);
    rig.finishAll();
    rig.tell(Rig.stages("job", Rig.shuffle(1, 9, small)));
    rig.forEachTask(
        300,
        task -> {
          if (task.worker().equals("w2")) {
            rig.fail(task, ErrorCode.STORE_UNAVAILABLE);
          } else {
            var read = new ToLeader.Charge("job", 1, false, Use.storeRead(DISK));
            rig.say(
                task.worker(),
                new ToLeader.Heartbeat(
                    0, rig.inventory(task.worker()).disk(), 0, 0, List.of(read)));
            rig.refuse(task, Map.of("job", DISK));
          }
        });
    assertThat(rig.commands(Command.StageFailed.class)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOneWorkerWithRoomHasTenMinutesToComeBack(boolean drained) {
    Rig rig = new Rig(2, 1);
    rig.submit("job", Rig.scan(0, 100));
    Consumer<Rig.Held> fitsOnlyOnW0 =
        task -> {
          if (task.worker().equals("w1")) {
            rig.refuse(task, Map.of());
          }
        };
    rig.begin(rig.on("w0").getFirst());
    rig.forEachTask(90, fitsOnlyOnW0);
    if (drained) {
      rig.tell(new Event.Drain("w0", true));
    } else {
      rig.kill("w0");
    }
    rig.forEachTask(590, fitsOnlyOnW0);
    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
    rig.forEachTask(20, fitsOnlyOnW0);
    assertThat(rig.commands(Command.StageFailed.class))
        .extracting(Command.StageFailed::code)
        .containsExactly(ErrorCode.DISK_FULL);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 11, 12, 13, 14, 15})
  void theOneTaskOfAThrottledJobIsTriedElsewhereIfItHangs(int throttledSeconds) {
    Rig rig = new Rig(2, 2);
    rig.submit("job", Rig.scan(0, 8));
    rig.forEachTask(throttledSeconds, task -> rig.fail(task, ErrorCode.STORE_UNAVAILABLE));
    rig.pass(5 * SECOND);
    assertThat(rig.tasks).hasSize(1);
    Rig.Held hung = rig.tasks.getFirst();
    rig.begin(hung);
    rig.forEachTask(120, _ -> rig.finishWhile(task -> !task.worker().equals(hung.worker())));
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  @Test
  void aLeaderWhoseOnlyWorkerHangsOffersToHandOver() {
    Rig rig = new Rig(1, 1);
    rig.submit("job", Rig.scan(0, 1));
    rig.begin(rig.tasks.getFirst());
    rig.pass(610 * SECOND);
    assertThat(rig.commands(Command.HandOver.class))
        .isNotEmpty()
        .allMatch(Command.HandOver::useless);
  }

  @Test
  void theRunsOfAJobWhosePlanIsUnreadMakeWayOnAFullDisk() {
    Rig rig = new Rig(1, 1);
    rig.submit("unread", Rig.scan(0, 2));
    rig.finishAll();
    rig.replaceLeader(new Event.JobsLoading(Set.of("unread")));
    rig.tell(new Event.WorkerConnected("w0"));
    rig.submit("other", Rig.scan(0, 1));
    assertThat(rig.disks.get("w0")).hasSize(2);

    rig.refuse(rig.tasks.getFirst(), Map.of("unread", DISK));
    assertThat(rig.disks.get("w0")).isEmpty();

    rig.tell(
        new Event.JobAdded("unread", "team", null, true), Rig.stages("unread", Rig.scan(0, 2)));
    rig.forEachTask(10, rig::finish);
    assertThat(rig.finished).filteredOn(task -> task.job().equals("unread")).hasSize(4);
  }

  @Test
  void aLeaderWhoseWorkersAllLackTheStoreOffersToHandOver() {
    Rig rig = new Rig(3, 1);
    rig.kill("w0");
    rig.submit("job", Rig.scan(0, 1));
    rig.forEachTask(150, task -> rig.fail(task, ErrorCode.STORE_UNAVAILABLE));
    assertThat(rig.commands(Command.HandOver.class)).isNotEmpty();
  }

  @Test
  void aLeaderWhoseWorkersAllHaveOldKeysOffersToHandOver() {
    Rig rig = new Rig(2, 1);
    rig.submit("job", Rig.scan(0, 1));
    rig.forEachTask(150, task -> rig.fail(task, ErrorCode.ACCESS_DENIED, JobException.BAD_KEYS));
    assertThat(rig.commands(Command.HandOver.class))
        .isNotEmpty()
        .allMatch(Command.HandOver::useless);
  }

  @Test
  void aLeaderWhoseWorkersAreAllDrainedOffersToHandOver() {
    Rig rig = new Rig(2, 1);
    rig.tell(new Event.Drain("w0", true), new Event.Drain("w1", true));
    rig.submit("job", Rig.scan(0, 1));
    rig.pass(150 * SECOND);
    assertThat(rig.commands(Command.HandOver.class))
        .isNotEmpty()
        .allMatch(Command.HandOver::useless);
  }

  @Test
  void aLeaderWhoseWorkersAreOnlyBusyOrIdleStays() {
    Rig rig = new Rig(2, 1);
    rig.pass(150 * SECOND);
    rig.submit("job", Rig.scan(0, 2000));
    for (int second = 0; second < 100; second++) {
      rig.finish(rig.tasks.getFirst());
      rig.pass(SECOND);
    }
    List.copyOf(rig.tasks).forEach(rig::begin);
    rig.pass(300 * SECOND);
    assertThat(rig.commands(Command.HandOver.class)).isEmpty();
  }

  /** The worker has reset its request, but the store has all of its bytes and may yet keep it. */
  @Test
  void anUploadWaitsForAPartThatTheStoreHasNotAnswered() {
    Rig rig = new Rig(2, 1);
    rig.submit("job", Rig.upload());
    rig.begin(rig.tasks.removeFirst());
    rig.pass(20 * SECOND);
    rig.finish(rig.tasks.getFirst());
    rig.pass(10 * SECOND);
    KnownIssue.shows(
        "held-part",
        "Expecting empty but was",
        () -> assertThat(rig.commands(Command.StageComplete.class)).isEmpty());
  }

  @Test
  void theReadersOfASharedScanThatTheStoreHoldsUpGoAlone() {
    Rig rig = new Rig(2, 1);
    var scan = new Event.LoggedStage(Rig.scan(0, 2), "scatter", true);
    for (String job : List.of("a", "b")) {
      rig.tell(
          new Event.JobAdded(job, "team", null, false),
          new Event.StagesAdded(job, List.of(scan), List.of(0), 0));
    }
    rig.forEachTask(5, task -> rig.fail(task, ErrorCode.STORE_UNAVAILABLE));
    assertThat(rig.commands(Command.StopSharing.class)).isEmpty();
    rig.forEachTask(35, task -> rig.fail(task, ErrorCode.STORE_UNAVAILABLE));
    assertThat(rig.commands(Command.StopSharing.class)).hasSize(2);
  }

  @Test
  void tasksOutliveANewLeadersWaitForTheirPlan() {
    Rig rig = new Rig(1, 2);
    var scan = Rig.scan(0, 2);
    rig.submit("job", scan);
    List<Rig.Held> tasks = List.copyOf(rig.tasks);
    tasks.forEach(rig::begin);
    rig.replaceLeader(new Event.JobsLoading(Set.of("job")));
    rig.tell(new Event.WorkerConnected("w0"));
    rig.finish(tasks.getFirst());
    rig.pass(5 * SECOND);
    rig.tell(
        new Event.JobAdded("job", "team", null, true),
        Rig.stages("job", scan),
        new Event.JobsLoading(Set.of()));
    rig.pass(5 * SECOND);
    rig.finishAll();
    assertThat(rig.finished).hasSize(2).isEqualTo(tasks);
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }
}
