package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Samples;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.protocol.ToWorker.Summarize.Share;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's load makes no worker look dead, and neither it nor recovery grows with the pool. */
class LeaderLoadTest {
  private static final int BUCKETS = 16_384;

  private static Stage scan(int splits, Sink sink, int maxRange) {
    Stage plain = Rig.scan(0, splits);
    var program = new Program(plain.program().root(), sink, Map.of());
    return new Stage(0, "", program, plain.splits(), maxRange, 0);
  }

  private static Stage wideScan(int splits) {
    return scan(splits, new Sink.Hash(List.of(), BUCKETS), 1);
  }

  private static List<ToWorker.Summarize> requests(Rig rig) {
    return rig.received.keySet().stream()
        .flatMap(worker -> rig.sent(worker, ToWorker.Summarize.class).stream())
        .toList();
  }

  private static IntStream quotas(ToWorker.Summarize request) {
    return IntStream.concat(
        IntStream.of(request.samples()), request.others().stream().mapToInt(Share::samples));
  }

  private static void assertCounts(Rig rig, int splits) {
    assertThat(rig.commands(Command.StageComplete.class))
        .extracting(complete -> complete.summary().rows())
        .containsExactly((long) splits);
  }

  @Test
  void pingsThatTheLeaderHasNotWrittenOrWhoseAnswersItHasNotReadAreNoSilence() {
    Rig rig = new Rig(2, 1);
    rig.linksStalled = true;
    rig.silent.addAll(List.of("w0", "w1"));
    rig.pass(60 * SECOND);
    assertThat(rig.stateOf("w1")).isEqualTo(PoolView.State.UP);

    rig.linksStalled = false;
    rig.silent.remove("w0");
    rig.tell(new Event.LinksPolled());
    rig.pass(3 * SECOND);
    assertThat(rig.commands(Command.Notice.class))
        .filteredOn(notice -> notice.kind() == Command.Notice.Kind.LOST)
        .extracting(Command.Notice::worker)
        .containsExactly("w1");
  }

  @Test
  void aNewLeaderThatHasNotReadItsLinksRedoesNothing() {
    Rig rig = new Rig(2, 1);
    rig.linksStalled = true;
    rig.replaceLeader(
        new Event.JobAdded("job", "team", null, true), Rig.stages("job", Rig.scan(0, 2)));
    rig.start("w0");
    rig.pass(10 * SECOND);

    assertThat(rig.tasks).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 220, 600})
  void answersAndSamplesDoNotGrowWithThePool(int workers) {
    Rig rig = new Rig(workers, 1);
    rig.submit("job", wideScan(4 * workers));
    rig.finishAll();

    assertCounts(rig, 4 * workers);
    assertThat(requests(rig)).hasSizeLessThanOrEqualTo(64);
    var quotas = requests(rig).stream().flatMapToInt(LeaderLoadTest::quotas).summaryStatistics();
    assertThat(quotas.getCount()).isEqualTo(workers);
    assertThat(quotas.getSum())
        .isBetween((long) Samples.MAX_COUNT - workers, (long) Samples.MAX_COUNT);
  }

  @Test
  void aLongStageIsMostlyDescribedBeforeItsLastTaskEnds() {
    Rig rig = new Rig(220, 1);
    rig.submit("job", wideScan(880));
    rig.pass(SECOND);
    Rig.Held last = rig.tasks.getFirst();
    rig.begin(last);
    rig.finishWhile(task -> !task.equals(last));
    int early = requests(rig).size();
    assertThat(rig.commands(Command.StageComplete.class)).isEmpty();
    rig.finish(last);

    assertCounts(rig, 880);
    assertThat(early).isBetween(32, 64);
    assertThat(requests(rig).size() - early).isLessThanOrEqualTo(880 / 50);
    assertThat(requests(rig).stream().flatMapToInt(LeaderLoadTest::quotas).sum())
        .isLessThanOrEqualTo(Samples.MAX_COUNT);
  }

  @Test
  void theHoldersOfALateMergerAreAskedDirectly() {
    Rig rig = new Rig(220, 1);
    rig.hungDisks.add("w0");
    rig.submit("job", wideScan(220));
    rig.finishAll();
    int first = requests(rig).size();
    rig.hungDisks.clear();
    rig.pass(2 * SECOND);

    assertCounts(rig, 220);
    assertThat(requests(rig)).hasSize(first + 4);
  }

  @Test
  void noCountOfATablesPartitionsIsLeftOut() {
    Rig rig = new Rig(4, 1);
    rig.submit("job", scan(4, new Sink.Counted(new Sink.Hash(List.of(), 4), List.of()), 1));
    rig.finishAll();

    assertThat(requests(rig)).hasSize(4).allMatch(each -> each.samples() == Samples.MAX_COUNT);
  }

  @Test
  void aLossCostsOnlyTheAnswerThatWasStillOwed() {
    Rig rig = new Rig(8, 1);
    rig.hungDisks.add("w0");
    rig.submit("job", Rig.scan(0, 8));
    rig.finishAll();
    rig.kill("w0");
    rig.kill("w1");
    rig.finishAll();

    assertCounts(rig, 8);
    assertThat(requests(rig)).hasSize(8 + 1);
  }

  @Test
  void aHolderThatGaveItsPeerNoSummaryIsAskedByItself() {
    Rig rig = new Rig(4, 1, Tuning.DEFAULT.withLossRate(0).withCountsPerStage(BUCKETS));
    rig.hungDisks.addAll(List.of("w2", "w3"));
    rig.submit("job", wideScan(4));
    rig.finishAll();
    for (String worker : rig.hungDisks) {
      ToWorker.Summarize request = rig.sent(worker, ToWorker.Summarize.class).getFirst();
      rig.say(
          worker,
          new ToLeader.Summarized(request.request(), Rig.summaryOf(request.ranges()), List.of()));
    }

    assertCounts(rig, 4);
    assertThat(requests(rig)).hasSize(3);
  }

  @Test
  void aWiderRunReplacesTheAnswersThatItOverlaps() {
    Rig rig = new Rig(4, 1);
    rig.submit("job", scan(4, new Sink.Hash(List.of(), 4), 2));
    List<Rig.Held> tasks =
        rig.tasks.stream().sorted(Comparator.comparing(Rig.Held::range)).toList();
    assertThat(tasks).extracting(Rig.Held::worker).hasSize(4).doesNotHaveDuplicates();
    rig.hungDisks.add(tasks.get(1).worker());
    rig.finishAll();
    var wider = new RunId(tasks.getFirst().order().run().stage(), new Range(0, 2));
    rig.disks.put("w9", new HashSet<>(Set.of(wider)));
    rig.start("w9");
    rig.kill(tasks.get(1).worker());

    assertCounts(rig, 4);
    assertThat(requests(rig)).hasSize(4 + 1);
  }

  @Test
  void aTaskThatNamesOnlySomeOfItsGapsHearsOfEveryRepairAtOnce() {
    Rig rig = new Rig(40, 1);
    Stage scan = Rig.scan(0, 80);
    rig.submit("job", scan);
    rig.finishAll();
    rig.tell(Rig.stages("job", Rig.shuffle(1, 1, scan)));
    Rig.Held consumer = rig.tasks.getFirst();
    List<Rig.Held> lost =
        rig.finished.stream()
            .filter(
                task -> task.worker().matches("w[23].") && !task.worker().equals(consumer.worker()))
            .toList();
    lost.stream().map(Rig.Held::worker).distinct().forEach(rig::kill);
    rig.finished.clear();
    rig.received.clear();
    List<Range> named =
        lost.stream().map(Rig.Held::range).limit(ToLeader.InputsMissing.MOST_RANGES).toList();
    StageId input = lost.getFirst().order().run().stage();
    rig.say(
        consumer.worker(),
        new ToLeader.InputsMissing(consumer.order().task(), input, named, List.of()));
    rig.finishWhile(task -> task.stage() == 0);

    List<String> repairers = rig.finished.stream().map(Rig.Held::worker).distinct().toList();
    assertThat(repairers).hasSizeGreaterThan(named.size());
    assertThat(rig.sent(consumer.worker(), ToWorker.Holders.class))
        .flatMap(ToWorker.Holders::holders)
        .map(Peer::name)
        .containsExactlyInAnyOrderElementsOf(repairers);
  }

  @Test
  void aWorkerThatReturnsHasNoneOfItsTasksBegunTwice() {
    Rig rig = new Rig(2, 2);
    rig.submit("job", Rig.scan(0, 4));
    rig.begin(rig.on("w0").getFirst());
    rig.finishWhile(task -> task.worker().equals("w1"));
    rig.silent.add("w0");
    rig.pass(5 * SECOND);
    assertThat(rig.on("w1")).isNotEmpty();
    rig.silent.clear();
    rig.say("w0", rig.inventory("w0"));

    assertThat(rig.tasks).extracting(Rig.Held::range).doesNotHaveDuplicates();
  }

  @Test
  void manyLossesAtOnceAreAnnouncedInFewMessages() {
    Rig rig = new Rig(600, 1);
    IntStream.range(400, 600).forEach(worker -> rig.kill("w" + worker));
    rig.pass(SECOND);

    assertThat(rig.sent("w0", ToWorker.PeersLost.class))
        .hasSizeLessThanOrEqualTo(3)
        .flatMap(ToWorker.PeersLost::workers)
        .hasSize(200);
  }
}
