package dev.daybreak.coordinator.host;

import org.jspecify.annotations.Nullable;

/** Notices that closing Raft hangs, which only a new process can mend. */
final class CloseWatch {
  /** Counted and not timed, so that a process which was paused is not taken for wedged. */
  private static final int MOST_LOOKS = 20;

  private volatile @Nullable Runnable underWay;
  private @Nullable Runnable seen;
  private int looks;

  void run(Runnable close) {
    underWay = close;
    close.run();
    underWay = null;
  }

  /**
   * Call it once a second. Closing may only be waiting for the disk, and then so does this count.
   */
  boolean isStuck(Runnable awaitDisk) {
    Runnable close = underWay;
    looks = close != null && close.equals(seen) ? looks + 1 : 0;
    seen = close;
    if (close != null) {
      awaitDisk.run();
    }
    return looks > MOST_LOOKS && underWay != null;
  }
}
