package dev.daybreak.coordinator.raft;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The time that entries have to reach the followers, by their size. Thread-safe.
 *
 * <p>Invariant: a large entry on a slow link is no stalled log, and is sent once.
 */
final class Crossings {
  /** Enough for the largest entry that Ratis takes, which is 4 MiB. */
  static final Duration LONGEST = Duration.ofSeconds(128);

  private static final long SLOWEST_BYTES_PER_SECOND = 32 << 10;

  private final LongSupplier nanoClock;
  private final Map<Long, Long> dueNanosByCall = new ConcurrentHashMap<>();

  Crossings(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void began(long call, int bytes) {
    Duration time = Duration.ofSeconds(bytes / SLOWEST_BYTES_PER_SECOND);
    dueNanosByCall.put(call, nanoClock.getAsLong() + time.toNanos());
  }

  void ended(long call) {
    dueNanosByCall.remove(call);
  }

  /** Only a wait for the followers is excused, and none for the leader's own disk. */
  boolean isUnderWay(long flushedIndex, long committedIndex) {
    long now = nanoClock.getAsLong();
    return committedIndex < flushedIndex
        && dueNanosByCall.values().stream().anyMatch(due -> due - now > 0);
  }
}
