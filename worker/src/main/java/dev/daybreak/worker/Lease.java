package dev.daybreak.worker;

import dev.daybreak.protocol.ToWorker;
import java.util.function.LongSupplier;

/**
 * Whether the leader has lately shown that it still counts on this worker. Thread-safe.
 *
 * <p>Invariant: it lapses before the leader stops waiting for a silent worker's parts, which is
 * after {@link ToWorker#PARTS_STOP_MICROS}.
 */
final class Lease {
  /** Three pings. */
  private static final long NANOS = ToWorker.PARTS_STOP_MICROS * 1000 * 3 / 4;

  private final LongSupplier nanoClock;
  private volatile long endNanos;

  Lease(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    end();
  }

  /** Takes a message from the leader that is obeyed, once it has been acted on. */
  void heard(ToWorker message) {
    if (message instanceof ToWorker.Lead) {
      // This leader does not know the worker's tasks, and may have given them to others.
      end();
    } else {
      endNanos = nanoClock.getAsLong() + NANOS;
    }
  }

  void end() {
    endNanos = nanoClock.getAsLong();
  }

  boolean isHeld() {
    return endNanos - nanoClock.getAsLong() > 0;
  }
}
