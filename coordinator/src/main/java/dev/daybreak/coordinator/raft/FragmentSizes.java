package dev.daybreak.coordinator.raft;

import java.time.Duration;

/**
 * Sizes one batch's fragments, so that none holds up the heartbeats that share its link.
 *
 * <p>Only a fragment's time beyond the quickest one's counts. The rest is a slow disk or a long
 * round trip, which smaller fragments would only multiply.
 */
final class FragmentSizes {
  /**
   * A batch of at most this size is one entry. Two copies cross 600 kbit/s within a follower's
   * wait.
   */
  static final int WHOLE_BYTES = 16 << 10;

  private static final int LEAST_BYTES = 2 << 10;
  private static final int MOST_BYTES = 128 << 10;

  /** Under a tenth of a follower's shortest wait for a heartbeat. */
  private static final long QUICK_NANOS = Duration.ofMillis(40).toNanos();

  private int bytes = LEAST_BYTES;
  private long quickestNanos = Long.MAX_VALUE;

  int next() {
    return bytes;
  }

  void committedIn(long nanos) {
    quickestNanos = Math.min(quickestNanos, nanos);
    long extra = nanos - quickestNanos;
    if (extra < QUICK_NANOS + quickestNanos / 4) {
      bytes = Math.min(2 * bytes, MOST_BYTES);
    } else if (extra > 2 * QUICK_NANOS + quickestNanos) {
      bytes = Math.max(bytes / 2, LEAST_BYTES);
    }
  }
}
