package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.stage.Owners;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Sink;
import java.util.BitSet;

/** Chooses the exchanges whose buckets have {@link Owners}, and cuts their readers to match. */
final class OwnedExchanges {
  /**
   * A system property that, if false, gives no exchange owners. It gains only a figure to compare
   * with. See journal/owners.md.
   */
  private static final boolean ENABLED =
      Boolean.parseBoolean(System.getProperty("daybreak.owners", "true"));

  /** With fewer rows for each worker, a move is over before it could be hidden. */
  private static final int MIN_LANES_PER_OWNER = 16;

  /** With this many, no owner has over an eighth more than another. */
  private static final int MIN_BUCKETS_PER_OWNER = 8;

  private OwnedExchanges() {}

  /** The sink of rows that each task has combined, with owners if they fill the whole pool. */
  static Sink ofCombined(Cutter cutter, Node combined, Sink sink) {
    PoolShape pool = cutter.pool();
    double leastRows = (double) MIN_LANES_PER_OWNER * cutter.sizing().laneRows() * pool.workers();
    return sink instanceof Sink.Hash hash
            && hash.buckets() >= MIN_BUCKETS_PER_OWNER * pool.workers()
            && cutter.estimator().rows(combined) >= leastRows
            && cutter.sizing().partOf(pool, cutter.costs().micros(combined, sink)).equals(pool)
        ? among(pool.workers(), hash)
        : sink;
  }

  static Sink.Hash among(int workers, Sink.Hash sink) {
    return ENABLED && workers > 1 && sink.buckets() >= workers ? sink.ownedBy(workers) : sink;
  }

  /** Whether so many rows are enough to give each owner splits of its own. */
  static boolean fills(Owners owners, double rows, Sizing sizing) {
    return rows >= (double) owners.count() * (double) sizing.laneRows();
  }

  /**
   * The buckets at which a reader's splits start. None has buckets of two owners, and each owner
   * has the same number for every one of its slots, so they all end together.
   */
  static BitSet seams(Owners owners, double wantedSplits, PoolShape pool) {
    int slots = Math.max(1, pool.slots() / Math.max(1, pool.workers()));
    long each = slots * Math.max(1, Math.round(wantedSplits / owners.count() / slots));
    BitSet seams = new BitSet();
    for (int owner = 0; owner < owners.count(); owner++) {
      int first = owners.firstBucket(owner);
      int width = owners.firstBucket(owner + 1) - first;
      long splits = Math.min(each, width);
      for (int split = 0; split < splits; split++) {
        seams.set(first + (int) ((long) width * split / splits));
      }
    }
    return seams;
  }
}
