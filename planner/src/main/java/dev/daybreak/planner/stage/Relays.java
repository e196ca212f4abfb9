package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.planner.rewrite.AggregateSteps;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes a wide exchange of few bytes through a second level. Each relay reads a wide range of
 * buckets from one group of producers, and a reader then asks one relay of each group. So a worker
 * has about twice the square root of the pool as peers, and every byte moves twice.
 */
final class Relays {
  /**
   * A system property: the bytes for each pair of workers under which an exchange has two levels.
   * It gains fewer requests, and is off until a race on many machines shows that this outweighs a
   * second move and barrier. Set it to 300000 for that race. See journal/two-levels.md.
   */
  static final String BYTES_PER_PAIR = "daybreak.relayBelow";

  /** Among fewer workers, two levels would not halve the requests. */
  private static final int MIN_WORKERS = 16;

  private Relays() {}

  /** The operator over relays of the complete stage that it reads, or null if that needs none. */
  static @Nullable Node below(Cutter cutter, Node.Unary consumer, Node.Read read) {
    Remainder.Input input = cutter.input(read);
    if (!(input.sink() instanceof Sink.Hash sink)
        || read.only() != null
        || input.shared()
        || sink.samples() > 0
        || sink.owners() != null
        || !cutter.hasStagesToSpare()) {
      return null;
    }
    double bytes = (double) cutter.slice(read).bytes();
    double micros = cutter.costs().micros(read, sink);
    int readers = cutter.sizing().partOf(cutter.pool(), PoolShape.work(micros, bytes)).workers();
    int holders = Math.min(cutter.pool().workers(), Math.ceilDiv(input.splits(), input.maxRange()));
    if (Math.min(readers, holders) < MIN_WORKERS
        || bytes >= (double) Long.getLong(BYTES_PER_PAIR, 0) * readers * holders) {
      return null;
    }
    int ranges =
        Math.min(sink.buckets(), Integer.highestOneBit((int) Math.round(1.4 * Math.sqrt(readers))));
    int width = sink.buckets() / ranges;
    List<Split> splits = new ArrayList<>();
    List<Integer> starts = new ArrayList<>();
    for (int from = 0; from < sink.buckets(); from += width) {
      for (Slice slice :
          Lanes.byProducer(
              cutter.slice(read, from, from + width), input, Math.ceilDiv(readers, ranges))) {
        splits.add(
            new Split(
                List.of(),
                List.of(slice),
                1,
                1 + (long) (micros * (double) slice.bytes() / Math.max(1, bytes)),
                null));
        starts.add(from);
      }
    }
    Sink byRange = new Sink.Refine(sink.keys(), sink.buckets(), starts);
    // A relay that combines its rows does most of the consumer's work, and sends little on.
    if (consumer instanceof Node.Aggregate merging
        && merging.calls().stream().allMatch(call -> call.step().readsStates())) {
      AggregateSteps steps = AggregateSteps.of(merging.calls(), cutter.ids());
      Node combined = new Node.Aggregate(read, merging.keys(), steps.first(), true);
      return new Node.Aggregate(
          cutter.cut(combined, byRange, splits, 1, false), merging.keys(), steps.second(), false);
    }
    return Nodes.withInput(consumer, cutter.cut(read, byRange, splits, 1, false));
  }
}
