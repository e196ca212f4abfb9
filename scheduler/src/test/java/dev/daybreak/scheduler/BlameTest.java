package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.HOUR;
import static dev.daybreak.scheduler.core.Micros.MILLI;
import static dev.daybreak.scheduler.core.Micros.MINUTE;
import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Rig.Held;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlameTest {
  private static Rig withOneSplit(int workers) {
    Rig rig = new Rig(workers, 2);
    rig.submit("job", Rig.scan(0, 1));
    return rig;
  }

  /** Leaves one consumer, on another worker than some of its input. */
  private static Rig withOneConsumer() {
    Rig rig = new Rig(3, 1);
    Stage scan = Rig.scan(0, 3);
    rig.submit("job", scan);
    rig.finishAll();
    rig.tell(Rig.stages("job", Rig.shuffle(1, 1, scan)));
    return rig;
  }

  private static Held remoteProducer(Rig rig, Held consumer) {
    return rig.finished.stream()
        .filter(task -> !task.worker().equals(consumer.worker()))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void badDataFailsTheJobAtOnce() {
    Rig rig = withOneSplit(2);
    rig.fail(rig.tasks.getFirst(), ErrorCode.BAD_DATA);

    assertThat(rig.commands(Command.StageFailed.class))
        .containsExactly(new Command.StageFailed("job", 0, ErrorCode.BAD_DATA, "the cause"));
    assertThat(rig.tasks).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"DISK_FAILED", "STORE_UNAVAILABLE", "CORRUPT_RUN"})
  void faultsOfMachinesAndStoresNeverFailAJob(ErrorCode code) {
    Rig rig = withOneSplit(2);
    for (int i = 0; i < 30; i++) {
      rig.fail(rig.tasks.getFirst(), code);
      rig.pass(4 * SECOND);
    }
    rig.finishAll();

    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSplitThatCrashesThreeWorkersAloneFailsItsJob(boolean leaderChanges) {
    Rig rig = withOneSplit(8);
    List<String> alive = new ArrayList<>(rig.disks.keySet());
    List<Held> tries = new ArrayList<>();
    while (!rig.tasks.isEmpty()) {
      tries.add(rig.tasks.getFirst());
      alive.remove(tries.getLast().worker());
      rig.crash(tries.getLast().worker());
      if (leaderChanges) {
        rig.replaceLeader(
            new Event.Inherited(rig.scheduler.handoff()),
            new Event.JobAdded("job", "team", null, true),
            Rig.stages("job", Rig.scan(0, 1)));
        alive.forEach(worker -> rig.tell(new Event.WorkerConnected(worker)));
      }
      rig.pass(2 * SECOND);
    }

    assertThat(tries.stream().map(task -> task.order().alone())).containsExactly(false, true, true);
    assertThat(rig.commands(Command.StageFailed.class))
        .isNotEmpty()
        .allSatisfy(failed -> assertThat(failed.message()).contains("Split 0", "alone", "no heap"));
  }

  /** A worker that is short of memory may fall silent before it is killed. */
  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "10, true", "10, false"})
  void aSplitThatDrawsTheMemoryKillerFailsItsJob(int silentS, boolean closesItsLink) {
    Rig rig = withOneSplit(4);
    for (int kills = 0; kills < 10 && !rig.tasks.isEmpty(); kills++) {
      Held task = rig.tasks.getFirst();
      rig.begin(task);
      rig.say(task.worker(), new ToLeader.OverMemory(20 << 20));
      rig.silent.add(task.worker());
      rig.pass(silentS * SECOND);
      rig.tasks.remove(task);
      if (closesItsLink) {
        rig.kill(task.worker());
      }
      rig.silent.clear();
      rig.start(task.worker());
      rig.pass(33 * SECOND);
    }

    assertThat(rig.commands(Command.StageFailed.class))
        .singleElement()
        .satisfies(failed -> assertThat(failed.message()).contains("alone", "20 MiB", "kernel"));
  }

  @Test
  void aWorkerThatIsBackWithinItsMemoryIsKilledFromOutside() {
    Rig rig = withOneSplit(4);
    for (int kills = 0; kills < 10; kills++) {
      Held task = rig.tasks.getFirst();
      rig.begin(task);
      rig.say(task.worker(), new ToLeader.OverMemory(20 << 20));
      rig.say(task.worker(), new ToLeader.OverMemory(0));
      rig.kill(task.worker());
      rig.start(task.worker());
      rig.pass(33 * SECOND);
    }
    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
  }

  @Test
  void aStageWhoseEverySplitCrashesCostsThreeMoreWorkersAtMost() {
    Rig rig = new Rig(3, 2);
    rig.submit("job", Rig.scan(0, 100));
    rig.tasks.stream().map(Held::worker).distinct().toList().forEach(rig::crash);
    IntStream.range(3, 20).forEach(i -> rig.start("w" + i));
    int crashes = 0;
    for (rig.pass(SECOND); !rig.tasks.isEmpty(); rig.pass(SECOND)) {
      assertThat(rig.tasks).hasSize(1);
      rig.crash(rig.tasks.getFirst().worker());
      crashes++;
    }

    assertThat(crashes).isEqualTo(3);
    assertThat(rig.commands(Command.StageFailed.class)).hasSize(1);
  }

  @Test
  void aDiskThatWasFullOnlyAtFirstDoesNotHelpToFailAJob() {
    Rig rig = new Rig(2, 1);
    rig.submit("job", Rig.scan(0, 20));
    rig.fail(
        rig.tasks.stream().filter(t -> t.worker().equals("w0")).findAny().orElseThrow(),
        ErrorCode.DISK_FULL);
    for (int second = 0; second < 100; second++) {
      rig.tasks.stream()
          .filter(task -> task.worker().equals("w1"))
          .toList()
          .forEach(task -> rig.fail(task, ErrorCode.DISK_FULL));
      rig.pass(SECOND);
    }

    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
  }

  @Test
  void aSplitThatHasCrashedTwoWorkersIsNotGivenTheLast() {
    Rig rig = withOneSplit(3);
    for (int i = 0; i < 2; i++) {
      rig.crash(rig.tasks.getFirst().worker());
      rig.pass(SECOND);
    }

    assertThat(rig.tasks).isEmpty();
    assertThat(rig.commands(Command.StageFailed.class)).hasSize(1);
  }

  /** The innocent task may have ended and the next have begun, with neither piece of news out. */
  @Test
  void aCrashIsNotChargedWhileAnotherTaskWaitsOnThatWorker() {
    Rig rig = new Rig(1, 1);
    rig.submit("innocent", Rig.scan(0, 1));
    rig.begin(rig.tasks.getFirst());
    rig.submit("other", Rig.scan(0, 1));
    assertThat(rig.tasks).hasSize(2);
    rig.crash("w0");

    assertThat(rig.scheduler.handoff().crashes())
        .isNotEmpty()
        .noneMatch(LeaderHandoff.Crash::alone);
  }

  @Test
  void aSplitThatWasOnlyBesideACrashIsNotCharged() {
    Rig rig = new Rig(1, 2);
    rig.submit("guilty", Rig.scan(0, 1));
    rig.submit("innocent", Rig.scan(0, 1));
    for (int round = 0; round < 10 && !rig.tasks.isEmpty(); round++) {
      Held first = rig.tasks.getFirst();
      rig.begin(first);
      if (first.job().equals("guilty")) {
        rig.crash("w0");
        rig.start("w0");
      } else {
        rig.finish(first);
      }
      rig.pass(SECOND);
    }

    assertThat(rig.commands(Command.StageFailed.class))
        .extracting(Command.StageFailed::job)
        .containsExactly("guilty");
    assertThat(rig.commands(Command.StageComplete.class))
        .extracting(Command.StageComplete::job)
        .containsExactly("innocent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyNumberOfKillsFromOutsideOnlyCostsTime(boolean workersReturn) {
    Rig rig = withOneSplit(31);
    for (int kills = 0; kills < 30; kills++) {
      Held task = rig.tasks.getFirst();
      rig.begin(task);
      rig.kill(task.worker());
      if (workersReturn) {
        rig.start(task.worker());
      }
      rig.pass(33 * SECOND);
    }
    rig.finishAll();

    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  @Test
  void anUploadThatTakesNoPartForAMinuteIsGivenUp() {
    Rig rig = new Rig(2, 2);
    rig.submit("job", Rig.upload());
    long began = rig.now;
    for (int i = 0; i < 100 && rig.commands(Command.StageFailed.class).isEmpty(); i++) {
      List.copyOf(rig.tasks).forEach(task -> rig.fail(task, ErrorCode.STORE_UNAVAILABLE));
      rig.pass(4 * SECOND);
    }

    assertThat(rig.commands(Command.StageFailed.class))
        .extracting(Command.StageFailed::code)
        .containsExactly(ErrorCode.UPLOAD_GONE);
    assertThat(rig.now - began).isGreaterThan(MINUTE);
  }

  @Test
  void aSplitThatThrowsIsTriedOnDifferentWorkers() {
    Rig rig = withOneSplit(4);
    Set<String> aloneOn = new HashSet<>();
    while (!rig.tasks.isEmpty()) {
      Held task = rig.tasks.getFirst();
      if (task.order().alone()) {
        aloneOn.add(task.worker());
      }
      rig.fail(task, ErrorCode.INTERNAL_ERROR);
    }

    assertThat(aloneOn).hasSize(3);
    assertThat(rig.commands(Command.StageFailed.class)).hasSize(1);
  }

  @Test
  void brokenLinksAreNoCrashes() {
    Rig rig = withOneSplit(1);
    for (int i = 0; i < 10; i++) {
      rig.tell(new Event.WorkerDisconnected("w0"));
      rig.tell(new Event.WorkerConnected("w0"));
    }
    rig.kill("w0");
    rig.start("w0");

    assertThat(rig.tasks).singleElement().matches(task -> !task.order().alone());
  }

  @Test
  void machinesThatGoSilentUseUpNoRetries() {
    Rig rig = withOneSplit(12);
    for (int i = 0; i < 10; i++) {
      Held task = rig.tasks.removeFirst();
      assertThat(task.order().alone()).isFalse();
      rig.silent.add(task.worker());
      rig.pass(10 * SECOND);
      rig.kill(task.worker());
    }
    rig.finishAll();

    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  @Test
  void aWorkerThatShowsLateThatItHadNotCrashedTakesBackTheCharge() {
    Rig rig = withOneSplit(1);
    for (int i = 0; i < 2; i++) {
      rig.fail(rig.tasks.getFirst(), ErrorCode.INTERNAL_ERROR);
    }
    for (int i = 0; i < 5; i++) {
      rig.kill("w0");
      rig.pass(MINUTE);
      rig.tell(new Event.WorkerConnected("w0"));
    }
    rig.finishAll();

    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  /** SPARK-29965. */
  @Test
  void aSilentWorkerIsRoutedAroundAndALateHeartbeatDoesNotReviveIt() {
    Rig rig = withOneSplit(2);
    String victim = rig.tasks.getFirst().worker();
    rig.silent.add(victim);
    rig.pass(4 * SECOND);
    rig.say(victim, new ToLeader.Heartbeat(Long.MAX_VALUE, new ToLeader.Disk(0, 1)));

    assertThat(rig.stateOf(victim)).isEqualTo(PoolView.State.SUSPECT);
    assertThat(rig.tasks).anyMatch(task -> !task.worker().equals(victim));
  }

  @Test
  void aLeaderThatWasPausedSuspectsNobody() {
    Rig rig = withOneSplit(2);
    rig.now += HOUR;
    rig.pass(SECOND);

    assertThat(rig.commands(Command.Notice.class))
        .noneMatch(n -> n.kind() == Command.Notice.Kind.LOST);
  }

  @Test
  void aLeaderThatReachesFewWorkersHandsOverOnce() {
    Rig rig = withOneSplit(5);
    rig.silent.addAll(List.of("w1", "w2", "w3"));
    rig.pass(MINUTE);

    assertThat(rig.commands(Command.HandOver.class)).hasSize(1);
  }

  @Test
  void runsThatALiveWorkerNeverDescribesAreMadeElsewhere() {
    Rig rig = withOneSplit(2);
    rig.hungDisks.add(rig.tasks.getFirst().worker());
    rig.finishAll();
    rig.pass(31 * SECOND);
    rig.finishAll();

    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  @Test
  void consumersThatAllWaitForSlowHoldersAreNotDuplicated() {
    Rig rig = new Rig(3, 2);
    Stage scan = Rig.scan(0, 3);
    rig.submit("job", scan);
    rig.finishAll();
    rig.tell(Rig.stages("job", Rig.shuffle(1, 3, scan)));
    List<Held> waiting = List.copyOf(rig.tasks);
    assertThat(waiting.stream().map(Held::worker).distinct()).hasSizeGreaterThan(1);
    rig.pass(MINUTE);

    assertThat(rig.tasks).isEqualTo(waiting);
  }

  @Test
  void aHolderThatIsSlowToDescribeItsRunsKeepsThem() {
    Rig rig = withOneSplit(2);
    String holder = rig.tasks.getFirst().worker();
    rig.hungDisks.add(holder);
    rig.finishAll();
    for (int round = 0; round < 10; round++) {
      rig.pass(10 * SECOND);
      rig.say(holder, new ToLeader.Summarizing());
    }

    assertThat(rig.tasks).isEmpty();
    assertThat(rig.disks.get(holder)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0,false", "5,true", "70,false"})
  void aHolderLosesItsRunsOnlyIfASecondTryFailsSoonAfterTheFirst(int seconds, boolean lost) {
    Rig rig = withOneConsumer();
    Held first = rig.tasks.getFirst();
    Held producer =
        rig.finished.stream().filter(t -> !t.worker().equals(first.worker())).toList().getLast();
    rig.complain(first, 0, producer.range(), producer.worker());
    rig.pass(SECOND);
    Held second = rig.tasks.getFirst();
    assertThat(second.worker()).isNotIn(first.worker(), producer.worker());
    rig.pass(seconds * SECOND);
    rig.complain(second, 0, producer.range(), producer.worker());
    rig.pass(SECOND);

    assertThat(rig.disks.get(producer.worker()).contains(producer.order().run())).isEqualTo(!lost);
  }

  /** TEZ-3972. */
  @Test
  void oneConsumerThatCannotReachALiveHolderIsMovedWithNothingRedone() {
    Rig rig = withOneConsumer();
    Held consumer = rig.tasks.getFirst();
    Held producer = remoteProducer(rig, consumer);
    rig.complain(consumer, 0, producer.range(), producer.worker());
    rig.pass(SECOND);

    assertThat(rig.tasks)
        .singleElement()
        .matches(task -> task.stage() == 1 && !task.worker().equals(consumer.worker()));
  }

  /** FLINK-21788. */
  @Test
  void aRunThatItsLiveHolderDoesNotOfferIsMadeAgain() {
    Rig rig = withOneConsumer();
    Held consumer = rig.tasks.getFirst();
    Held producer = remoteProducer(rig, consumer);
    rig.complain(consumer, 0, producer.range());
    rig.pass(Tuning.PING_MICROS);
    rig.complain(consumer, 0, producer.range());

    assertThat(rig.tasks).anyMatch(task -> task.order().run().equals(producer.order().run()));
  }

  @Test
  void aComplaintThatCrossesWithItsAnswerCostsNoRun() {
    Rig rig = withOneConsumer();
    Held consumer = rig.tasks.getFirst();
    Held producer = remoteProducer(rig, consumer);
    rig.complain(consumer, 0, producer.range());
    rig.complain(consumer, 0, producer.range());
    rig.pass(2 * SECOND);

    assertThat(rig.disks.get(producer.worker())).contains(producer.order().run());
  }

  @Test
  void aFullDiskEvictsTheLowestRankedJobAndNeverTheHighest() {
    Rig rig = new Rig(1, 4);
    rig.tell(
        new Event.JobAdded("first", "team", 20 * SECOND, false),
            Rig.stages("first", Rig.scan(0, 4)),
        new Event.JobAdded("last", "team", null, false), Rig.stages("last", Rig.scan(0, 40)));
    rig.tell(new Event.DeadlineSet("first", rig.now + 3 * SECOND));
    rig.pass(200 * MILLI);
    rig.finishWhile(task -> task.job().equals("last") && rig.finished.size() < 2);
    rig.finishWhile(task -> task.job().equals("first") && rig.finished.size() < 4);
    Set<RunId> before = Set.copyOf(rig.disks.get("w0"));

    rig.fail(
        rig.tasks.stream().filter(t -> t.job().equals("last")).findAny().orElseThrow(),
        ErrorCode.DISK_FULL);
    assertThat(rig.disks.get("w0")).isEqualTo(before);
    rig.fail(
        rig.tasks.stream().filter(t -> t.job().equals("first")).findAny().orElseThrow(),
        ErrorCode.DISK_FULL);
    assertThat(rig.disks.get("w0")).hasSize(2).allMatch(run -> run.stage().job().equals("first"));
  }

  @Test
  void aJobThatFitsOnNoDiskFailsWithAReason() {
    Rig rig = withOneSplit(2);
    for (int second = 0; second < 100; second++) {
      List.copyOf(rig.tasks).forEach(task -> rig.fail(task, ErrorCode.DISK_FULL));
      rig.pass(SECOND);
    }

    assertThat(rig.commands(Command.StageFailed.class))
        .singleElement()
        .matches(failed -> failed.code() == ErrorCode.DISK_FULL);
  }
}
