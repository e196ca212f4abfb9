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

  /** A usual task's blocks then have about 300 rows, and longer ones gain little. */
  private static final int AMPLE_BUCKETS = 1 << 12;

  /** Beyond this, keys that never repeat lose more than longer blocks save. */
  private static final int MAX_LANES_PER_BUCKET = 20;

  /** A fold has one slot, and keeps up with what about this many others write. */
  private static final int SLOTS_PER_OWNER = 4;

  private OwnedExchanges() {}

  /** The sink of rows that each task has combined, with owners if they fill the whole pool. */
  static Sink ofCombined(Cutter cutter, Node combined, Sink sink) {
    PoolShape pool = cutter.pool();
    int owners =
        pool.workers() * Math.max(1, pool.slots() / Math.max(1, pool.workers()) / SLOTS_PER_OWNER);
    double leastRows = (double) MIN_LANES_PER_OWNER * cutter.sizing().laneRows() * pool.workers();
    return sink instanceof Sink.Hash hash
            && pool.workers() > 1
            && hash.buckets() >= MIN_BUCKETS_PER_OWNER * owners
            && cutter.estimator().rows(combined) >= leastRows
            && cutter.sizing().partOf(pool, cutter.costs().micros(combined, sink)).equals(pool)
        ? among(owners, inLongerBlocks(cutter, combined, hash, owners))
        : sink;
  }

  /**
   * A row costs less to write and move in a longer block, and more to combine in a larger bucket.
   */
  private static Sink.Hash inLongerBlocks(
      Cutter cutter, Node combined, Sink.Hash sink, int owners) {
    double fewest =
        cutter.cautiousRows(combined)
            / (double) (MAX_LANES_PER_BUCKET * cutter.sizing().laneRows());
    int least = Math.max(MIN_BUCKETS_PER_OWNER * owners, cutter.bucketed().mostBuckets());
    int wanted = (int) Math.clamp(Math.max(fewest, least), AMPLE_BUCKETS, BucketCounts.MAX);
    return ENABLED
        ? new Sink.Hash(
            sink.keys(), Math.min(sink.buckets(), Integer.highestOneBit(2 * wanted - 1)))
        : sink;
  }

  static Sink.Hash among(int owners, Sink.Hash sink) {
    return ENABLED && owners > 1 && sink.buckets() >= owners ? sink.ownedBy(owners) : sink;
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
    int slots = Math.max(1, pool.slots() / Math.max(owners.count(), pool.workers()));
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
