package dev.daybreak.planner.stage;

import dev.daybreak.plan.stage.PoolShape;

/**
 * How finely work is cut. Each threshold is a value of its own, which is given for the default size
 * of a lane. Tests shrink the lanes, and all the rest with them, so that small tables take the
 * paths of large ones. It never changes an answer.
 *
 * @param laneRows the rows that an operator should hold at once to stay in a core's cache
 */
public record Sizing(long laneRows) {
  public static final Sizing DEFAULT = new Sizing(1 << 17);

  /** The least work that is worth a split, or a stage, of its own. */
  double minSplitMicros() {
    return micros(20_000);
  }

  double maxSplitMicros() {
    return micros(4_000_000);
  }

  double microsPerHolder() {
    return micros(PoolShape.MICROS_PER_PEER);
  }

  /** The part of the pool that a stage of this much work will get. */
  PoolShape partOf(PoolShape pool, double micros) {
    return pool.partFor(micros * (double) DEFAULT.laneRows / (double) laneRows);
  }

  /** A run may always cover this much work, however few ranges that leaves its stage. */
  double minRangeMicros() {
    return micros(80_000);
  }

  /** Less work than this on one key is not worth a stage to spread it. */
  double minHotMicros() {
    return micros(160_000);
  }

  /** The most work that one lost run may cost. */
  double maxRangeMicros() {
    return micros(60_000_000);
  }

  /** Among so few workers, requests cost too little to be worth gathering a shared table twice. */
  long minReplicaOwners() {
    return scaled(32);
  }

  /** What one busy worker serves in about the time that a stage takes to start. */
  long quicklyServedBytes() {
    return scaled(32L << 20);
  }

  long maxSplitBytes() {
    return scaled(128L << 20);
  }

  /** An output of more rows than this is sorted by several workers. */
  long serialOutputRows() {
    return scaled(1 << 19);
  }

  /** The rows in a range of a large output's order. */
  long rangeRows() {
    return Math.max(1, scaled(1 << 15));
  }

  /** The least that one split of a large output sorts and encodes. */
  long outputSplitRows() {
    return rangeRows() * OutputStages.RANGES_PER_SPLIT;
  }

  long serialOutputBytes() {
    return scaled(24L << 20);
  }

  /** No part of an output is twice this size, unless all must be. */
  long largePartBytes() {
    return scaled(1L << 30);
  }

  /** A join table of more rows than this is probed at the speed of memory, not of a cache. */
  long cachedCopyRows() {
    return scaled(1 << 19);
  }

  /** Moving more rows than this costs real disk writes, which slow probes do not outweigh. */
  long cheapMoveRows() {
    return scaled(1L << 29);
  }

  /**
   * A grouping of so many rows has ten for each of the most keys that jobs are expected to have.
   */
  long hugeGroupingRows() {
    return scaled(2_000_000_000);
  }

  /** A join's side of at most this many rows is copied, whatever the other's size. */
  long alwaysCopiedRows() {
    return scaled(1 << 16);
  }

  private double micros(double byDefault) {
    return byDefault * (double) laneRows / (double) DEFAULT.laneRows;
  }

  private long scaled(long byDefault) {
    return byDefault * laneRows / DEFAULT.laneRows;
  }
}
