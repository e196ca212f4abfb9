package dev.daybreak.coordinator.host;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How long a coordinator that leads waits for its store before it lets another try. Thread-safe.
 *
 * <p>Invariant: a store that answers, however slowly, ends up with a leader that waits long enough.
 * The wait follows the store's pace, as reads show it. That for writes, which may be slower, also
 * doubles with each term that it has ended. So does that for checkpoints, apart from it: between
 * two of them comes a successor's first testimony, which is small.
 */
final class StorePatience {
  /** A new leader makes eight calls in a row, and more if it loses a race. */
  private static final int CALLS_OF_A_TESTIMONY = 16;

  private static final int CALLS_BETWEEN_LOOKS = 2;
  private static final int MOST_DOUBLINGS = 3;

  private static final Duration FOR_CHECKPOINT = Duration.ofSeconds(60);
  private static final int MOST_CHECKPOINT_DOUBLINGS = 10;

  private volatile Duration lastLook = Duration.ZERO;
  private final AtomicInteger doublings = new AtomicInteger();
  private final AtomicInteger checkpointDoublings = new AtomicInteger();

  void looked(Duration took) {
    lastLook = took;
  }

  void testified(boolean checkpoint, Duration took) {
    if (checkpoint && took.compareTo(FOR_CHECKPOINT.dividedBy(2)) < 0) {
      checkpointDoublings.set(0);
    }
    if (took.compareTo(Watchdog.PATIENCE.dividedBy(2)) < 0) {
      doublings.set(0);
    }
  }

  void ranOut(boolean checkpoint) {
    if (checkpoint) {
      checkpointDoublings.updateAndGet(now -> Math.min(MOST_CHECKPOINT_DOUBLINGS, now + 1));
    }
    doublings.updateAndGet(now -> Math.min(MOST_DOUBLINGS, now + 1));
  }

  Duration forLook() {
    return Watchdog.PATIENCE.plus(lastLook.multipliedBy(CALLS_BETWEEN_LOOKS));
  }

  /** How long it may get no further. */
  Duration forTestimony(boolean checkpoint) {
    return Watchdog.PATIENCE
        .multipliedBy(1L << doublings.get())
        .plus(FOR_CHECKPOINT.multipliedBy(checkpoint ? 1L << checkpointDoublings.get() : 0))
        .plus(lastLook.multipliedBy(CALLS_OF_A_TESTIMONY));
  }
}
