package dev.daybreak.planner.stage;

import dev.daybreak.plan.stage.PoolShape;

/**
 * Chooses how many buckets an exchange has. Each run has a block for each bucket, and a larger pool
 * makes more runs, so blocks would shrink as the pool grows. Buckets grow in their place: a block
 * of 30 rows costs more than a lane of eight times the usual size. See
 * journal/exchange-at-scale.md.
 */
public final class BucketCounts {
  static final int MAX = 1 << 14;
  private static final int MIN = 16;

  /** With so many, the splits of the next stage can be even. Many slots can do with half. */
  private static final int AMPLE_PER_SLOT = 8;

  /** With four runs a slot, a lane's rows then come in blocks of 256. */
  private static final double SLOTS_PER_LANE = 128;

  private static final int MIN_LANES_JOINED = 2;
  private static final int MAX_LANES_JOINED = 8;

  /** What an operator may need for each of a lane's rows, if they are wide. */
  private static final int WORKING_BYTES_PER_ROW = 512;

  /** About what the stage that reads a row spends on it. */
  private static final double MICROS_PER_ROW = 0.1;

  private BucketCounts() {}

  /** A power of two, for so many rows. */
  public static int of(double rows, PoolShape pool, Sizing sizing) {
    double lanes = rows / (double) sizing.laneRows();
    double fitting =
        (double) pool.slotMemoryBytes() / WORKING_BYTES_PER_ROW / (double) sizing.laneRows();
    double joined =
        Math.clamp(
            Math.min(pool.slots() / SLOTS_PER_LANE, fitting), MIN_LANES_JOINED, MAX_LANES_JOINED);
    // Only so many slots will read them.
    double slots =
        Math.max(
            sizing.partOf(pool, rows * MICROS_PER_ROW).slots(),
            Math.min(SLOTS_PER_LANE, pool.slots()));
    double ample = AMPLE_PER_SLOT * Math.clamp(SLOTS_PER_LANE, slots / 2, slots);
    int wanted = (int) Math.clamp(Math.min(lanes, Math.max(lanes / joined, ample)), MIN, MAX);
    return Integer.highestOneBit(2 * wanted - 1);
  }
}
