package dev.daybreak.storage.store;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The requests since the last that S3 answered, other than by not knowing this node's keys. */
public final class Outage {
  private volatile @Nullable Long firstNanos;
  private volatile long lastNanos;

  synchronized void unanswered() {
    lastNanos = System.nanoTime();
    if (firstNanos == null) {
      firstNanos = lastNanos;
    }
  }

  /** Counts from the next such request. */
  public void forget() {
    firstNanos = null;
  }

  /** From the first of them to the last. */
  public Duration length() {
    Long first = firstNanos;
    return first == null ? Duration.ZERO : Duration.ofNanos(lastNanos - first);
  }
}
