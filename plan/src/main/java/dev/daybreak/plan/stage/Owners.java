package dev.daybreak.plan.stage;

/**
 * An exchange's buckets, in {@code count} ranges of about equal width. Each range has a worker,
 * which takes in its blocks while the stage still runs, and then runs the splits that read them.
 */
public record Owners(int count, int buckets) {
  /** Which owner has the middle of these buckets. */
  public int of(int fromBucket, int toBucket) {
    return new Replica(0, 1, count).owner(fromBucket, toBucket, buckets);
  }

  /** An owner's range ends at the next one's first bucket. */
  public int firstBucket(int owner) {
    return (int) Math.ceilDiv(2L * buckets * owner - count, 2L * count);
  }

  /** An owner's place among a pool's workers. */
  public int place(int owner, int workers) {
    return (int) ((2L * owner + 1) * workers / (2L * count));
  }
}
