package dev.daybreak.scheduler;

/**
 * The choices that trade one cost for another. None of them can change an answer.
 *
 * @param maxTaskMicros the most work that is put at risk in one run, unless one split is more
 * @param protection which runs get a second copy
 * @param pull when buckets are fetched to their consumers' homes before a stage is complete
 * @param lossesPerWorkerHour what is assumed until more losses than that have been seen
 * @param networkBytesPerSecond what moving data is assumed to achieve for one slot's time
 */
public record Policy(
    long maxTaskMicros,
    Protection protection,
    Pull pull,
    double lossesPerWorkerHour,
    double networkBytesPerSecond) {
  public static final Policy DEFAULT =
      new Policy(60_000_000, Protection.BY_EXPECTED_COST, Pull.WHEN_ALONE, 0.01, 400e6);

  /** Which runs get a second copy. */
  public enum Protection {
    NONE,
    BY_EXPECTED_COST,
    ALL
  }

  /** When buckets are pulled early. */
  public enum Pull {
    NEVER,
    WHEN_ALONE,
    ALWAYS
  }

  public Policy withProtection(Protection runs) {
    return new Policy(maxTaskMicros, runs, pull, lossesPerWorkerHour, networkBytesPerSecond);
  }

  public Policy withPull(Pull when) {
    return new Policy(maxTaskMicros, protection, when, lossesPerWorkerHour, networkBytesPerSecond);
  }

  double moveMicros(double bytes) {
    return bytes / networkBytesPerSecond * Micros.SECOND;
  }
}
