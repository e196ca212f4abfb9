package dev.daybreak.engine.join;

/**
 * Which left rows have matched, a bit each, over several passes that read them in the same order.
 */
final class LeftMatches {
  private final long[] bits;
  private long nextRow;
  private boolean lastPass;

  LeftMatches(long rows) {
    bits = new long[Math.toIntExact(Math.ceilDiv(rows, Long.SIZE))];
  }

  static long bytesFor(long rows) {
    return rows / Byte.SIZE;
  }

  void startPass(boolean last) {
    nextRow = 0;
    lastPass = last;
  }

  /**
   * Remembers the next rows' matches, and adds those of earlier passes to them.
   *
   * @return whether they are final
   */
  boolean merge(boolean[] matched, int count) {
    for (int row = 0; row < count; row++, nextRow++) {
      int word = (int) (nextRow >>> 6);
      bits[word] |= matched[row] ? 1L << nextRow : 0;
      matched[row] = (bits[word] & (1L << nextRow)) != 0;
    }
    return lastPass;
  }
}
