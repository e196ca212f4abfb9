package dev.daybreak.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Replica;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.core.Micros;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Jobs that add equal shared stages, under numbers of their own. */
class SharedStagesTest {
  private static final int SPLITS = 4;

  private final Rig rig = new Rig(SPLITS, 1);

  @Test
  void equalStagesRunOnceAndEachJobHearsOfThem() {
    submit("a", 0);
    submit("b", 5);
    rig.finishAll();
    submit("late", 2);

    assertThat(rig.finished).hasSize(2 * SPLITS);
    assertThat(rig.commands(Command.StageComplete.class))
        .extracting(complete -> complete.job() + complete.stage())
        .containsExactlyInAnyOrder("a1", "b6", "late3");
  }

  @Test
  void theRunsOutliveEveryJobButTheLast() {
    submit("a", 0);
    submit("b", 0);
    rig.finish(rig.tasks.getFirst());
    rig.tell(new Event.JobEnded("a"));
    rig.finishAll();
    assertThat(rig.finished).hasSize(2 * SPLITS);
    assertThat(rig.commands(Command.StageComplete.class))
        .extracting(Command.StageComplete::job)
        .containsExactly("b");

    rig.tell(new Event.JobEnded("b"));
    assertThat(rig.disks.values()).allMatch(Set::isEmpty);
  }

  @Test
  void readersRunWhereTheirRowsWereGathered() {
    submit("a", 0);
    rig.finishAll();
    rig.tell(reading("a"));

    assertThat(rig.tasks)
        .extracting(task -> task.worker() + "/" + task.range().start())
        .containsExactlyInAnyOrder("w0/0", "w1/1", "w2/2", "w3/3");
  }

  @Test
  void aBusyOwnerKeepsTheSplitsThatCostMoreToSendThanToRun() {
    submit("a", 0);
    rig.finishAll();
    rig.tell(
        Rig.stages(
            "a", Rig.stage(2, 12, _ -> List.of(new Slice(0, 1, 0, 1, 0, 1, false, 1L << 29)))));
    rig.pass(Micros.SECOND);
    rig.finishAll();

    assertThat(rig.finished)
        .filteredOn(task -> task.stage() == 2)
        .hasSize(12)
        .allMatch(task -> task.worker().equals("w0"));
  }

  @Test
  void aLostWorkersShareIsMadeAgainOnceForAllReaders() {
    submit("a", 0);
    submit("b", 0);
    rig.finishAll();
    rig.tell(reading("a"), reading("b"));
    int lost = rig.disks.get("w2").size();
    rig.finished.clear();
    rig.kill("w2");
    rig.finishAll();

    assertThat(rig.finished).filteredOn(task -> task.job().startsWith("shared-")).hasSize(lost);
    assertThat(rig.commands(Command.StageComplete.class))
        .filteredOn(complete -> complete.stage() == 2)
        .hasSize(2);
  }

  @Test
  void readersOfTheOtherSharesGoOnWhileALostOneIsMadeAgain() {
    submit("a", 0);
    rig.finishAll();
    rig.kill("w2");
    rig.tell(reading("a"));
    rig.finishWhile(task -> task.stage() == 2);

    assertThat(rig.finished)
        .filteredOn(task -> task.stage() == 2)
        .extracting(task -> task.range().start())
        .containsExactlyInAnyOrder(0, 1, 3);
  }

  @Test
  void aReplicaIsGatheredOnItsOwnWorkersOnly() {
    int width = Rig.scan(0, 1).program().sink().buckets() / 2;
    List<Split> halves =
        IntStream.of(0, width)
            .mapToObj(from -> new Slice(0, 0, from, from + width, 0, SPLITS, false, 1L << 30))
            .map(slice -> new Split(List.of(), List.of(slice), 1, Rig.SPLIT_MICROS, null))
            .toList();
    var sink = new Sink.Refine(List.of(), 2 * width, List.of(0, width), new Replica(0, 2, 2));
    var program = new Program(Rig.withSplits(1, halves, 1).program().root(), sink, Map.of());
    rig.tell(
        new Event.JobAdded("a", "team", null, false),
        shared("a", new Stage(1, "gather", program, halves, 1, 1L)));
    rig.finishAll();

    assertThat(rig.finished.subList(SPLITS, rig.finished.size()))
        .map(Rig.Held::worker)
        .containsExactlyInAnyOrder("w0", "w2");
  }

  @Test
  void theHolderOfAHotKeyGathersFewerOtherBuckets() {
    int width = Rig.scan(0, 1).program().sink().buckets() / 16;
    List<Split> gather =
        IntStream.range(0, 16)
            .mapToObj(
                i ->
                    new Split(
                        List.of(),
                        List.of(
                            new Slice(
                                0, 0, i * width, (i + 1) * width, 0, SPLITS, false, 1L << 30)),
                        1,
                        (i == 0 ? 5 : 1) * Rig.SPLIT_MICROS,
                        null))
            .toList();
    rig.tell(
        new Event.JobAdded("a", "team", null, false), shared("a", Rig.withSplits(1, gather, 1)));
    rig.finishWhile(task -> task.order().splits().getFirst().costMicros() == Rig.SPLIT_MICROS);
    rig.finishAll();

    assertThat(
            rig.finished.subList(SPLITS, rig.finished.size()).stream()
                .collect(Collectors.groupingBy(Rig.Held::worker, Collectors.counting())))
        .isEqualTo(Map.of("w0", 1L, "w1", 5L, "w2", 5L, "w3", 5L));
  }

  @Test
  void idleSlotsGatherForAnOwnerThatIsBehind() {
    int width = Rig.scan(0, 1).program().sink().buckets() / 32;
    rig.tell(
        new Event.JobAdded("a", "team", null, false),
        shared(
            "a",
            Rig.stage(
                1,
                32,
                i ->
                    List.of(
                        new Slice(0, 0, i * width, (i + 1) * width, 0, SPLITS, false, 1L << 30)))));
    rig.finishWhile(_ -> rig.finished.size() < SPLITS);
    rig.finishWhile(task -> !task.worker().equals("w0"));

    assertThat(rig.finished.size() - SPLITS + rig.on("w0").size()).isEqualTo(32);
    assertThat(rig.on("w0")).hasSizeLessThan(8);
  }

  @Test
  void aReaderThatCannotReachAHolderIsAnswered() {
    submit("a", 0);
    rig.finishAll();
    rig.tell(reading("a"));
    Rig.Held task = rig.on("w0").getFirst();
    StageId gathered = rig.finished.getLast().order().run().stage();
    rig.say(
        "w0",
        new ToLeader.InputsMissing(
            task.order().task(), gathered, List.of(new Range(1, 2)), List.of("w1")));
    rig.pass(2 * Micros.SECOND);

    assertThat(rig.tasks).doesNotContain(task);
  }

  @Test
  void aSharedScanIsSpreadOverAsManyWorkersAsItHasSplits() {
    List<Split> splits = Collections.nCopies(8, new Split(List.of(), List.of(), 1, 2000, null));
    Stage scan = Rig.withSplits(0, splits, 1);
    var shared = new Rig(8, 2);
    shared.tell(
        new Event.JobAdded("a", "team", null, false),
        new Event.StagesAdded(
            "a", List.of(new Event.LoggedStage(scan, "d", true)), List.of(0), 0, 0));
    var alone = new Rig(8, 2);
    alone.submit("a", scan);

    assertThat(shared.tasks.stream().map(Rig.Held::worker).distinct()).hasSize(8);
    assertThat(alone.tasks.stream().map(Rig.Held::worker).distinct()).hasSizeLessThan(4);
  }

  @Test
  void aNewLeaderKeepsTheRuns() {
    submit("a", 0);
    submit("b", 5);
    rig.finishAll();
    rig.commands.clear();
    rig.replaceLeader(new Event.JobAdded("b", "team", null, true), shared("b", 5));
    List.copyOf(rig.disks.keySet()).forEach(worker -> rig.tell(new Event.WorkerConnected(worker)));
    rig.pass(2 * Micros.SECOND);

    assertThat(rig.tasks).isEmpty();
    assertThat(rig.commands(Command.StageComplete.class))
        .extracting(Command.StageComplete::stage)
        .containsExactly(6);
  }

  @Test
  void everyJobThatWaitsHearsOfAFailure() {
    submit("a", 0);
    submit("b", 5);
    rig.fail(rig.tasks.getFirst(), ErrorCode.INPUT_CHANGED);
    submit("late", 2);

    assertThat(rig.commands(Command.StageFailed.class))
        .extracting(failed -> failed.job() + failed.stage())
        .containsExactlyInAnyOrder("a1", "b6", "late3");
    assertThat(rig.tasks).isEmpty();
  }

  @Test
  void onFullDisksTheReadersAreAskedToGoAlone() {
    submit("a", 0);
    submit("b", 5);
    while (rig.commands(Command.StopSharing.class).isEmpty()) {
      rig.pass(6 * Micros.SECOND);
      rig.fail(rig.tasks.getFirst(), ErrorCode.DISK_FULL);
    }

    assertThat(rig.commands(Command.StopSharing.class))
        .extracting(Command.StopSharing::job)
        .containsExactly("a", "b");
    assertThat(rig.commands(Command.StageFailed.class)).isEmpty();
  }

  @Test
  void theTimeIsBilledToTheReadersTeamsInEqualParts() {
    rig.tell(
        new Event.JobAdded("a", "red", null, false),
        shared("a", 0),
        new Event.JobAdded("b", "blue", null, false),
        shared("b", 0));
    rig.finishAll();

    assertThat(rig.scheduler.pool().teams())
        .extracting(PoolView.TeamView::slotMicros)
        .containsExactly(SPLITS * Rig.SPLIT_MICROS, SPLITS * Rig.SPLIT_MICROS);
  }

  private void submit(String job, int first) {
    rig.tell(new Event.JobAdded(job, "team", null, false), shared(job, first));
  }

  private static Event.StagesAdded shared(String job, int first) {
    int width = Rig.scan(0, 1).program().sink().buckets() / SPLITS;
    Stage gather =
        Rig.stage(
            first + 1,
            SPLITS,
            i -> List.of(new Slice(0, first, i * width, (i + 1) * width, 0, SPLITS, false, 1)));
    return shared(job, gather);
  }

  private static Event.StagesAdded shared(String job, Stage gather) {
    int first = gather.id() - 1;
    return new Event.StagesAdded(
        job,
        List.of(
            new Event.LoggedStage(Rig.scan(first, SPLITS), "scatter", true),
            new Event.LoggedStage(gather, "gather", true)),
        List.of(first + 1),
        0);
  }

  private static Event.StagesAdded reading(String job) {
    return Rig.stages(
        job,
        Rig.stage(2, SPLITS, i -> List.of(new Slice(0, 1, i, i + 1, i, i + 1, false, 1L << 30))));
  }

  @Test
  void theRunsWaitForAPlanThatTheNewLeaderHasYetToRead() {
    submit("a", 0);
    rig.finishAll();
    rig.replaceLeader(new Event.JobsLoading(Set.of("a")));
    rig.disks.keySet().forEach(worker -> rig.tell(new Event.WorkerConnected(worker)));
    rig.pass(10_000_000);
    rig.tell(
        new Event.JobAdded("a", "team", null, true),
        shared("a", 0),
        new Event.JobsLoading(Set.of()));
    rig.finishAll();
    assertThat(rig.finished).hasSize(2 * SPLITS);
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(2);
  }
}
