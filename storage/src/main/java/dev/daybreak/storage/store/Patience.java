package dev.daybreak.storage.store;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How long one kind of call waits in silence. It doubles each time that proves too short, so a slow
 * store is waited for, and it shrinks once all calls have been quick for that long, so a dead
 * connection is soon left. Among quick servers, a slow one would otherwise time out for each file.
 */
final class Patience {
  static final int MOST_DOUBLINGS = 7;

  private final Duration stallTimeout;
  private final int least;
  private final AtomicInteger usual;
  private volatile long slowAtNanos = System.nanoTime();

  /** Quick calls for other objects must not undo what a slow one has taught. */
  private final Cache<String, Integer> slowUrls = Caffeine.newBuilder().maximumSize(10_000).build();

  Patience(Duration stallTimeout, int leastDoublings) {
    this.stallTimeout = stallTimeout;
    least = leastDoublings;
    usual = new AtomicInteger(least);
  }

  int doublingsFor(String url) {
    return Math.max(usual.get(), requireNonNullElse(slowUrls.getIfPresent(url), 0));
  }

  Duration limit(int doublings) {
    return stallTimeout.multipliedBy(1L << doublings);
  }

  void ranOut(String url, int doublings) {
    int more = Math.min(MOST_DOUBLINGS, doublings + 1);
    slowUrls.put(url, more);
    slowAtNanos = System.nanoTime();
    usual.accumulateAndGet(more, Math::max);
  }

  void answered(String url, long tookNanos) {
    slowUrls.invalidate(url);
    int doublings = usual.get();
    long limitNanos = limit(doublings).toNanos();
    if (tookNanos >= limitNanos / 4) {
      slowAtNanos = System.nanoTime();
    } else if (doublings > least && System.nanoTime() - slowAtNanos > limitNanos) {
      var _ = usual.compareAndSet(doublings, doublings - 1);
    }
  }
}
