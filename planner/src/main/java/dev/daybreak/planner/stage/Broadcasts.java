package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import java.util.List;

/**
 * Collects rows that many workers will copy into a few runs. Otherwise each of those workers asks
 * every holder for a few kilobytes: 48,000 requests on 220 workers. See journal/broadcasts.md.
 */
final class Broadcasts {
  /** Asking fewer takes less time than another stage does. */
  private static final int MIN_HOLDERS = 32;

  private static final int MIN_READERS = 8;
  private static final int MIN_HOLDERS_PER_RUN = 4;

  /** A run's holder serves every reader. At this size, that costs it twice what the requests do. */
  private static final double RUN_BYTES =
      PoolShape.MICROS_PER_PEER * PoolShape.MOVED_BYTES_PER_MICRO;

  private final Cutter cutter;
  private final Node.Read stored;
  private final Slice all;
  private final int holders;

  Broadcasts(Cutter cutter, Node.Read stored) {
    this.cutter = cutter;
    this.stored = stored;
    all = cutter.slice(stored);
    holders = Math.min(all.toSplit() - all.fromSplit(), cutter.pool().workers());
  }

  /** Whether the rows should be collected before the workers that run this subtree copy them. */
  boolean isScatteredFor(Node reader) {
    return holders >= Math.max(MIN_HOLDERS, MIN_HOLDERS_PER_RUN * runs())
        && cutter.sizing().partOf(cutter.pool(), cutter.costs().micros(reader)).workers()
            >= MIN_READERS
        && cutter.hasStagesToSpare();
  }

  /** Cuts a stage of a projection of the rows, in which each split takes some producers' runs. */
  Node.Read collect(Node rows) {
    return cutter.cutByProducer(rows, stored, new Sink.Single(List.of(), 0), runs());
  }

  /** With the root of the holders, a collector and a reader together make the fewest requests. */
  private int runs() {
    double forRequests = Math.min(Math.sqrt(holders), MIN_HOLDERS / 2.0);
    return (int) Math.ceil(Math.max(forRequests, (double) all.bytes() / RUN_BYTES));
  }
}
