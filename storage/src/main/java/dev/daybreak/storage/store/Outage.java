package dev.daybreak.storage.store;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The requests since the last that S3 answered, other than by not knowing this node's keys. */
public final class Outage {
  private volatile @Nullable Long firstNanos;
  private volatile long lastNanos;
  private volatile boolean hasServed;
  private final AtomicBoolean throttled = new AtomicBoolean();

  void served() {
    hasServed = true;
    forget();
  }

  /** Whether S3 has ever carried out a request of this node's, so that its keys were once good. */
  public boolean hasServed() {
    return hasServed;
  }

  void throttled() {
    throttled.set(true);
  }

  /** Whether S3 has said that it is busy since this was last asked. */
  public boolean takeThrottled() {
    return throttled.getAndSet(false);
  }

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
