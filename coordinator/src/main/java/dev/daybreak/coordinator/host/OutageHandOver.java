package dev.daybreak.coordinator.host;

import dev.daybreak.coordinator.disks.SharedDisks;
import dev.daybreak.storage.store.Outage;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * When a leader that gets no answer from S3, or lacks a shared disk, lets another try, though its
 * state store works. All may have that fault, so it waits twice as long each time.
 */
final class OutageHandOver {
  private static final Duration FIRST_WAIT = Duration.ofSeconds(20);
  private static final int MOST_DOUBLINGS = 5;
  private static final Duration FORGOTTEN_AFTER = Duration.ofHours(2);

  private final Outage outage;
  private final SharedDisks disks;
  private int doublings;
  private long madeNanos;

  OutageHandOver(Outage outage, SharedDisks disks) {
    this.disks = disks;
    this.outage = outage;
  }

  void termBegan() {
    outage.forget();
    var _ = disks.takeMiss();
  }

  /** Why it is due, if it is. */
  @Nullable String reason() {
    Duration sinceMade = Duration.ofNanos(System.nanoTime() - madeNanos);
    if (sinceMade.compareTo(FORGOTTEN_AFTER) > 0) {
      doublings = 0;
    }
    Duration wait = FIRST_WAIT.multipliedBy(1L << doublings);
    if (disks.takeMiss() && (doublings == 0 || sinceMade.compareTo(wait) > 0)) {
      return "it lacks a shared disk";
    }
    return outage.length().compareTo(wait) > 0 ? "S3 does not answer it" : null;
  }

  void made() {
    madeNanos = System.nanoTime();
    doublings = Math.min(MOST_DOUBLINGS, doublings + 1);
  }
}
