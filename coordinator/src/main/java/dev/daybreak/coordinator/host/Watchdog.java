package dev.daybreak.coordinator.host;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Lets one thread see that another has been blocked for too long. */
final class Watchdog {
  /**
   * How long a leader waits for its log, or for a store that was quick, before it lets another try.
   */
  static final Duration PATIENCE = Duration.ofSeconds(6);

  private volatile @Nullable Long dueNanos;
  private final LongSupplier nanoClock;

  Watchdog() {
    this(System::nanoTime);
  }

  Watchdog(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void expectWithin(Duration limit) {
    dueNanos = nanoClock.getAsLong() + limit.toNanos();
  }

  void done() {
    dueNanos = null;
  }

  /** Whether the limit, and this much more, has passed. */
  boolean isOverdue(Duration grace) {
    Long due = dueNanos;
    return due != null && nanoClock.getAsLong() - due > grace.toNanos();
  }
}
