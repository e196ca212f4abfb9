package dev.daybreak.coordinator.host;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Lets one thread see that another has been blocked for too long. */
final class Watchdog {
  /** How long a leader waits for its store or its log before it lets another try. */
  static final Duration PATIENCE = Duration.ofSeconds(6);

  private volatile @Nullable Long dueNanos;

  void expectWithin(Duration limit) {
    dueNanos = System.nanoTime() + limit.toNanos();
  }

  void done() {
    dueNanos = null;
  }

  boolean isOverdue() {
    Long due = dueNanos;
    return due != null && System.nanoTime() - due > 0;
  }
}
