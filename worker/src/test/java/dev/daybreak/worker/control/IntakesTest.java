package dev.daybreak.worker.control;

import static dev.daybreak.worker.Orders.BUCKETS;
import static dev.daybreak.worker.Orders.CONSUMER;
import static dev.daybreak.worker.Orders.PRODUCER;
import static dev.daybreak.worker.Orders.consume;
import static dev.daybreak.worker.Orders.define;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.worker.Orders;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scenes with the owner of buckets 0 to 4 of a stage of eight splits. It may take in 300 kB. */
class IntakesTest {
  private static final Peer A = new Peer("a", "a", 1);
  private static final Peer B = new Peer("b", "b", 1);
  private static final int SPLITS = 8;
  private static final int KB = 1000;

  private final WorkerControl control =
      new WorkerControl(
          new WorkerControl.Identity(new Peer("self", "self", 1), 1, 2, 900 * KB, 1L << 30));
  private final List<Object> output = new ArrayList<>();

  @BeforeEach
  void own() {
    Node top =
        new Node.TopPerGroup(new Node.Values(List.of(), List.of()), List.of(), List.of(), 1, true);
    var program = new Program(top, new Sink.Hash(List.of(), BUCKETS).ownedBy(2), Map.of());
    order(
        new ToWorker.Lead(1),
        new ToWorker.DefineStage(PRODUCER, program, Map.of()),
        define(CONSUMER, PRODUCER),
        new ToWorker.Own(PRODUCER, 0, SPLITS));
    output.clear();
  }

  @Test
  void tasksAskNobodyForWhatWasTakenIn() {
    take(A, 10, r(0, 2));
    take(B, 10, r(4, 8));
    Command.ListRuns again = offer(A, 20);
    assertThat(again.along().had()).containsExactly(r(0, 2));
    order(holders(A, B), consume(1, 0, 2, SPLITS), consume(2, 2, 4, SPLITS));
    assertThat(all(Command.Start.class)).as("while blocks are on their way").isEmpty();

    answer(again, 10, r(2, 4));
    assertThat(all(Command.Start.class)).hasSize(2);
    assertThat(all(Command.ListRuns.class)).isEmpty();
    assertThat(all(ToLeader.InputsMissing.class)).isEmpty();
    step(new Event.TaskSealed(1, 1, 1, 0));
    step(new Event.TaskSealed(2, 1, 1, 0));
    assertThat(all(Command.Delete.class)).hasSize(3);
  }

  @Test
  void aTaskFetchesOnlyTheRunsThatAreLeft() {
    take(A, 10, r(0, 4));
    order(holders(A), consume(1, 0, 4, SPLITS));
    Command.ListRuns list = one(Command.ListRuns.class);
    assertThat(list.along()).isNull();
    step(new Event.Listed(list.request(), List.of(r(0, 4), r(4, 8))));
    assertThat(one(Command.Fetch.class).ranges()).containsExactly(r(4, 8));
  }

  @Test
  void aRunThatWasMadeTwiceCountsOnce() {
    long first = take(A, 10, r(0, 4));
    long second = take(B, 10, r(2, 4), r(4, 8));
    order(consume(1, 0, 4, SPLITS));
    assertThat(sources())
        .containsExactly(new Command.Source(first, r(0, 4)), new Command.Source(second, r(4, 8)));
  }

  @Test
  void aFoldStandsForItsRunsAndFreesThem() {
    take(A, 50, r(0, 4));
    take(B, 50, r(4, 8));
    Command.Fold fold = one(Command.Fold.class);
    order(consume(1, 0, 4, SPLITS));
    step(new Event.Folded(fold.file(), KB, 0, 7, 0));
    assertThat(all(Command.Delete.class)).hasSize(2);
    assertThat(one(ToLeader.Folded.class).slotMicros()).isEqualTo(7);
    assertThat(sources()).map(Command.Source::file).containsExactly(fold.file(), fold.file());
  }

  /** Splits 2 to 4 are left only inside a run that also has 0 to 2, whose rows are in the fold. */
  @Test
  void aFoldThatOverlapsTheOnlyRunOfAGapIsGivenUpWhole() {
    take(A, 100, r(0, 2), r(4, 8));
    step(new Event.Folded(one(Command.Fold.class).file(), KB, 0, 1, 0));
    order(holders(A), consume(1, 0, 4, SPLITS));
    step(new Event.Listed(one(Command.ListRuns.class).request(), List.of(r(0, 4), r(4, 8))));
    assertThat(all(Command.Fetch.class))
        .flatMap(Command.Fetch::ranges)
        .containsExactlyInAnyOrder(r(0, 4), r(4, 8));
    assertThat(all(ToLeader.InputsMissing.class)).isEmpty();
  }

  @Test
  void aPieceOfAHotBucketTakesItsOwnRunsButNoFoldWithOthers() {
    take(A, 100, r(0, 2), r(4, 8));
    step(new Event.Folded(one(Command.Fold.class).file(), KB, 0, 1, 0));
    take(B, 10, r(2, 4));
    var piece = new Split(List.of(), List.of(new Slice(0, 0, 0, 1, 0, 4, false, 1)), 1, 1, null);
    order(
        holders(A),
        new ToWorker.RunTask(1, new RunId(CONSUMER, r(0, 1)), List.of(piece), 0, false));
    step(new Event.Listed(one(Command.ListRuns.class).request(), List.of(r(0, 2), r(4, 8))));
    assertThat(one(Command.Fetch.class).ranges()).containsExactly(r(0, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLittleMoreIsFoldedOnlyByAnIdleWorker(boolean idle) {
    take(A, 100, r(0, 2));
    step(new Event.Folded(one(Command.Fold.class).file(), KB, 0, 1, 0));
    if (!idle) {
      order(Orders.produce(1, new RunId(PRODUCER, r(4, 5)), 0, false));
    }

    take(B, 30, r(2, 4));

    assertThat(all(Command.Fold.class)).hasSize(idle ? 1 : 0);
  }

  @Test
  void aFailedFoldCostsNothingThatWasTakenIn() {
    long file = take(A, 100, r(0, 8));
    step(new Event.FoldFailed(one(Command.Fold.class).file()));
    order(consume(1, 0, 4, SPLITS));
    assertThat(sources()).containsExactly(new Command.Source(file, r(0, 8)));
    assertThat(all(Command.Fold.class)).isEmpty();
  }

  @Test
  void aFoldThatGainedNothingIsTriedAgainOnlyWithHalfAsMuchMore() {
    take(A, 80, r(0, 2));
    step(new Event.FoldFailed(one(Command.Fold.class).file()));
    take(B, 30, r(2, 4));
    assertThat(all(Command.Fold.class)).isEmpty();
    answer(offer(A, 100), 20, r(4, 6));
    assertThat(one(Command.Fold.class).sources()).hasSize(3);
  }

  @Test
  void itStopsAskingWhileItsMemoryIsFull() {
    take(A, 140, r(0, 2));
    Command.Fold fold = one(Command.Fold.class);
    take(B, 140, r(2, 4));
    order(takeIn(A, 280));
    assertThat(all(Command.ListRuns.class)).isEmpty();
    step(new Event.Folded(fold.file(), KB, 0, 1, 0));
    assertThat(one(Command.ListRuns.class).peer()).isEqualTo(A);
  }

  @Test
  void aHolderThatFailedEarlierIsNotAccused() {
    step(new Event.ListFailed(offer(A, 10).request()));
    order(holders(A), consume(1, 0, 4, SPLITS));
    assertThat(one(Command.ListRuns.class).peer()).isEqualTo(A);
    assertThat(all(ToLeader.InputsMissing.class)).isEmpty();
  }

  @Test
  void aNewLeaderIsToldAndMayEndIt() {
    long file = take(A, 10, r(0, 4));
    order(new ToWorker.Lead(2));
    assertThat(one(ToLeader.Owning.class)).isEqualTo(new ToLeader.Owning(PRODUCER, 0));
    order(new ToWorker.Disown(PRODUCER, 0));
    assertThat(one(Command.Delete.class).file()).isEqualTo(file);
  }

  private long take(Peer holder, int kilobytes, Range... runs) {
    return answer(offer(holder, kilobytes), kilobytes, runs);
  }

  private Command.ListRuns offer(Peer holder, int kilobytes) {
    order(takeIn(holder, kilobytes));
    return one(Command.ListRuns.class);
  }

  /** The holder has so much for each of the two owners. */
  private static ToWorker takeIn(Peer holder, int kilobytes) {
    return new ToWorker.TakeIn(
        PRODUCER, 0, List.of(new ToWorker.TakeIn.Offer(holder, 2L * kilobytes * KB)));
  }

  private long answer(Command.ListRuns list, int kilobytes, Range... runs) {
    step(new Event.Fetched(list.along().file(), (long) kilobytes * KB, 0, List.of(), List.of()));
    step(new Event.Listed(list.request(), List.of(runs), List.of(runs)));
    return list.along().file();
  }

  private List<Command.Source> sources() {
    return one(Command.Start.class).inputs().getFirst().sources();
  }

  private void order(ToWorker... messages) {
    Stream.of(messages).forEach(message -> step(new Event.Received(1, message)));
  }

  private void step(Event event) {
    control.step(event).forEach(c -> output.add(c instanceof Command.Send s ? s.message() : c));
  }

  private <T> List<T> all(Class<T> type) {
    List<T> found = output.stream().filter(type::isInstance).map(type::cast).toList();
    output.removeIf(type::isInstance);
    return found;
  }

  private <T> T one(Class<T> type) {
    List<T> found = all(type);
    assertThat(found).hasSize(1);
    return found.getFirst();
  }

  private static ToWorker holders(Peer... peers) {
    return new ToWorker.Holders(PRODUCER, List.of(peers));
  }

  private static Range r(int start, int end) {
    return new Range(start, end);
  }
}
