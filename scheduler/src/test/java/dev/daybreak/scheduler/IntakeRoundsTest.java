package dev.daybreak.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.core.Micros;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IntakeRoundsTest {
  private static final int WORKERS = 4;
  private static final int SPLITS = 400;
  private static final StageId SCAN = new StageId("job", 0, "digest");

  private final Rig rig = new Rig(WORKERS, 2);
  private final Stage scan = owned(Rig.scan(0, SPLITS));

  @Test
  void aStageHasAFewRoundsHoweverManyRunsItMakes() {
    rig.submit("job", scan);
    scanUpTo(SPLITS / 2);
    assertThat(rig.sent("w0", ToWorker.TakeIn.class)).hasSizeBetween(3, 4);
    scanUpTo(SPLITS);
    for (int i = 0; i < WORKERS; i++) {
      assertThat(rig.sent("w" + i, ToWorker.Own.class))
          .containsExactly(new ToWorker.Own(SCAN, i, SPLITS));
      assertThat(rig.sent("w" + i, ToWorker.TakeIn.class)).hasSizeBetween(7, 10);
    }
  }

  @Test
  void readersRunAtTheirOwnersWhichThenLetGo() {
    rig.submit("job", scan);
    scanUpTo(SPLITS);
    rig.finished.clear();
    read();
    assertThat(rig.finished)
        .hasSize(64)
        .allMatch(task -> task.worker().equals("w" + task.range().start() / 16));
    rig.pass(Micros.SECOND);
    assertThat(rig.sent("w1", ToWorker.Disown.class)).containsExactly(new ToWorker.Disown(SCAN, 1));
  }

  @Test
  void idleWorkersTakeOverFromASlowOwnerAtOnce() {
    assertThat(splitsTakenFromFirstOwner(5)).isPositive();
  }

  @Test
  void anOwnerThatIsOnlyALittleSlowKeepsItsSplits() {
    assertThat(splitsTakenFromFirstOwner(1.5)).isZero();
  }

  @Test
  void idleWorkersSoonTakeOverFromAnOwnerThatCannotStartItsTasks() {
    readAllButTheFirstOwners(300 * Micros.MILLI);
    rig.pass(Micros.SECOND / 2);
    assertThat(rig.on("w1")).isEmpty();
    rig.pass(Micros.SECOND);
    assertThat(rig.on("w1")).isNotEmpty();
  }

  /** Its splits take longer to fetch again than to run. */
  private void readAllButTheFirstOwners(long micros) {
    rig.submit("job", scan);
    scanUpTo(SPLITS);
    List<Split> splits =
        IntStream.range(0, 64)
            .mapToObj(i -> new Slice(0, 0, i, i + 1, 0, SPLITS, false, 70_000_000))
            .map(slice -> new Split(List.of(), List.of(slice), 1, micros, null))
            .toList();
    rig.tell(Rig.stages("job", Rig.withSplits(1, splits, 1)));
    rig.finishWhile(task -> task.range().start() >= 16);
  }

  /** No time passes. */
  private long splitsTakenFromFirstOwner(double slowness) {
    long micros = 300 * Micros.MILLI;
    readAllButTheFirstOwners(micros);
    for (int i = 0; i < 4; i++) {
      Rig.Held task = rig.on("w0").getFirst();
      rig.tasks.remove(task);
      rig.say(
          "w0", new ToLeader.TaskFinished(task.order().task(), (long) (slowness * micros), 0, 1));
    }
    return rig.tasks.size() - rig.on("w0").size();
  }

  @Test
  void aLateTaskIsDuplicatedWithAllOfItsSplits() {
    var split = new Split(List.of(), List.of(), 1, 100 * Micros.MILLI, null);
    rig.submit("job", new Stage(0, "", scan.program(), Collections.nCopies(SPLITS, split), 4, 0));
    Rig.Held late = rig.tasks.getFirst();
    assertThat(late.range().size()).isEqualTo(4);
    rig.begin(late);
    while (rig.tasks.size() > 1) {
      rig.finish(rig.tasks.get(1), 8 << 20);
    }

    rig.pass(15 * Micros.SECOND);

    assertThat(rig.tasks).map(Rig.Held::range).containsExactly(late.range(), late.range());
  }

  @Test
  void aLostOwnersSeatGoesToItsReplacementWhichIsOfferedEverything() {
    rig.submit("job", scan);
    scanUpTo(SPLITS / 2);
    rig.kill("w2");
    rig.start("w9");
    scanUpTo(SPLITS);
    assertThat(rig.sent("w9", ToWorker.Own.class))
        .containsExactly(new ToWorker.Own(SCAN, 2, SPLITS));
    assertThat(rig.sent("w3", ToWorker.Own.class)).hasSize(1);
  }

  @Test
  void aNewLeaderKeepsTheOwnersThatWorkersName() {
    rig.submit("job", scan);
    scanUpTo(SPLITS);
    rig.replaceLeader();
    rig.tell(new Event.JobsLoading(Set.of("job")));
    for (int i = 0; i < WORKERS; i++) {
      rig.tell(new Event.WorkerConnected("w" + i));
      rig.say("w" + i, new ToLeader.Owning(SCAN, WORKERS - 1 - i));
    }
    rig.tell(new Event.JobAdded("job", "team", null, true), Rig.stages("job", scan));
    rig.finished.clear();
    read();
    assertThat(rig.finished)
        .hasSize(64)
        .allMatch(task -> task.worker().equals("w" + (3 - task.range().start() / 16)));
  }

  @Test
  void anOwnerThatThePlanDoesNotHaveIsToldToLetGo() {
    rig.submit("job", scan);
    rig.say("w0", new ToLeader.Owning(SCAN, WORKERS));
    assertThat(rig.sent("w0", ToWorker.Disown.class))
        .containsExactly(new ToWorker.Disown(SCAN, WORKERS));
  }

  @Test
  void aSharedScanIsTakenInOnlyOnceThePoolFallsIdle() {
    var logged = new Event.LoggedStage(scan, "digest", true);
    rig.tell(
        new Event.JobAdded("job", "team", null, false),
        new Event.StagesAdded("job", List.of(logged), List.of(0), 0));
    scanUpTo(SPLITS / 2);
    assertThat(rig.sent("w0", ToWorker.Own.class)).isEmpty();
    scanUpTo(SPLITS - 1);
    assertThat(rig.sent("w0", ToWorker.TakeIn.class)).isNotEmpty();
  }

  private void read() {
    rig.tell(Rig.stages("job", Rig.shuffle(1, 64, scan)));
    while (!rig.tasks.isEmpty()) {
      List.copyOf(rig.tasks).stream().filter(rig.tasks::contains).forEach(rig::finish);
    }
  }

  /** Finishes tasks of 100 kB for each owner, until so many have been or none is left. */
  private void scanUpTo(int splits) {
    while (!rig.tasks.isEmpty() && (rig.finished.size() < splits || splits == SPLITS)) {
      rig.finish(rig.tasks.getFirst(), WORKERS * 100_000);
      rig.pass(100 * Micros.MILLI);
    }
  }

  private static Stage owned(Stage stage) {
    Sink sink = new Sink.Hash(List.of(), 64).ownedBy(WORKERS);
    return new Stage(
        0, "", new Program(stage.program().root(), sink, Map.of()), stage.splits(), 1, 0);
  }
}
