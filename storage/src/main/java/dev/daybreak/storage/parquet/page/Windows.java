package dev.daybreak.storage.parquet.page;

import dev.daybreak.engine.memory.Reservation;

/**
 * The room through which a scan's columns read chunks that are not at hand. Each has a window of
 * its own, which is smaller the more columns there are. They share one for larger compressed pages.
 */
public final class Windows {
  private static final int MIN_AHEAD_BYTES = 64 << 10;
  private static final int MAX_AHEAD_BYTES = 1 << 20;
  private static final int PARTS_OF_POOL = 32;

  final int aheadBytes;
  final Buffer shared;

  public Windows(Reservation memory, long poolBytes, int columns) {
    long each = poolBytes / PARTS_OF_POOL / Math.max(1, columns);
    aheadBytes = Math.clamp(each, MIN_AHEAD_BYTES, MAX_AHEAD_BYTES);
    shared = new Buffer(memory);
  }

  /** Whether the windows are so small that a page of the usual size would not fit. */
  boolean areCut() {
    return aheadBytes < MAX_AHEAD_BYTES;
  }
}
