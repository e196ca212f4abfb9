package dev.daybreak.storage.output;

import java.util.Arrays;

/**
 * Parquet's DELTA_BINARY_PACKED. Sorted values shrink to almost nothing, and random ones to a bit
 * more than their range needs, with no hash table and nothing left for the codec to do.
 */
final class DeltaEncoder {
  private static final int BLOCK = 128;
  private static final int MINIBLOCKS = 4;
  private static final int MINIBLOCK = BLOCK / MINIBLOCKS;

  private final long[] deltas = new long[BLOCK];
  private final int[] widths = new int[MINIBLOCKS];

  /** Differences wrap at {@code bits}, the size of the physical type. */
  void encode(long[] values, int count, int bits, ByteSink out) {
    out.writeVarint(BLOCK);
    out.writeVarint(MINIBLOCKS);
    out.writeVarint(count);
    out.writeZigzag(count == 0 ? 0 : values[0]);
    for (int from = 1; from < count; from += BLOCK) {
      encodeBlock(values, from, Math.min(BLOCK, count - from), Long.SIZE - bits, out);
    }
  }

  private void encodeBlock(long[] values, int from, int count, int unusedBits, ByteSink out) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      long delta = (values[from + i] - values[from + i - 1]) << unusedBits >> unusedBits;
      deltas[i] = delta;
      least = Math.min(least, delta);
    }
    Arrays.fill(deltas, count, BLOCK, least);
    out.writeZigzag(least);
    for (int mini = 0; mini < MINIBLOCKS; mini++) {
      long union = 0;
      for (int i = mini * MINIBLOCK; i < (mini + 1) * MINIBLOCK; i++) {
        deltas[i] -= least;
        union |= deltas[i];
      }
      widths[mini] = ByteSink.bitsOf(union);
      out.write(widths[mini]);
    }
    for (int mini = 0; mini * MINIBLOCK < count; mini++) {
      out.writePacked(deltas, mini * MINIBLOCK, MINIBLOCK, widths[mini]);
    }
  }
}
