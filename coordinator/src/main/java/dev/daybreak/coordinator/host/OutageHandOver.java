package dev.daybreak.coordinator.host;

import dev.daybreak.storage.store.Outage;
import java.time.Duration;

/**
 * When a leader that gets no answer from S3 lets another try, though its state store works. S3 may
 * be down for all, so it waits twice as long each time.
 */
final class OutageHandOver {
  private static final Duration FIRST_WAIT = Duration.ofSeconds(20);
  private static final int MOST_DOUBLINGS = 5;
  private static final Duration FORGOTTEN_AFTER = Duration.ofHours(2);

  private final Outage outage;
  private int doublings;
  private long madeNanos;

  OutageHandOver(Outage outage) {
    this.outage = outage;
  }

  void termBegan() {
    outage.forget();
  }

  boolean isDue() {
    if (System.nanoTime() - madeNanos > FORGOTTEN_AFTER.toNanos()) {
      doublings = 0;
    }
    return outage.length().compareTo(FIRST_WAIT.multipliedBy(1L << doublings)) > 0;
  }

  void made() {
    madeNanos = System.nanoTime();
    doublings = Math.min(MOST_DOUBLINGS, doublings + 1);
  }
}
