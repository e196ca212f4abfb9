package dev.daybreak.plan.stage;

/**
 * One of {@code count} equal gatherings of a shared exchange. Each lies on {@code owners} workers
 * of its own, and serves some of the jobs.
 */
public record Replica(int number, int count, int owners) {
  /** Which of its owners has the middle of these buckets. */
  public int owner(int fromBucket, int toBucket, int buckets) {
    return (int) ((long) (fromBucket + toBucket) * owners / (2L * buckets));
  }

  /** That owner's place among a pool's workers. The replicas' owners alternate. */
  public int place(int owner, int workers) {
    return (int) (((long) owner * count + number) * workers / ((long) owners * count));
  }
}
