package dev.daybreak.engine.block;

import dev.daybreak.engine.pack.Packing;
import java.util.Arrays;

/**
 * The bits that most rows need of a packed word. A packing has room for a stream's greatest count
 * or sum, which few rows come near. Any trim is right for any rows: a poor one only costs bytes.
 *
 * @param floor what is taken from each word first
 * @param kept the bits that every row stores. A row that has any other is a stray
 * @param strayShare of the sampled rows
 */
record Trim(long floor, long kept, double strayShare) {
  /** About what a stray costs: its row's number, and what other fields do not keep. */
  private static final int STRAY_BITS = 18;

  private static final int PIVOT_SAMPLES = 9;

  /** One field's part of a trim. */
  private record Fit(long floor, int width, int strays, long bits) {}

  /** Fits each field of a word to a sample of rows. */
  static Trim of(Packing packing, int word, long[] sample, int count) {
    long floor = 0;
    long kept = 0;
    int strays = 0;
    for (int field = 0; field < packing.fields(); field++) {
      int width = packing.width(field);
      if (width > 0 && packing.wordOf(field) == word) {
        int shift = packing.shift(field);
        Fit fit = fit(sample, count, shift, width);
        floor += fit.floor << shift;
        kept |= BitStrings.lowBits(fit.width) << shift;
        strays += fit.strays;
      }
    }
    return new Trim(floor, kept, (double) strays / count);
  }

  /** Counts and sums crowd at their least. Signed ones, and those beside nulls, crowd elsewhere. */
  private static Fit fit(long[] sample, int count, int shift, int width) {
    long mask = BitStrings.lowBits(width);
    // With the sign flipped, a field of 64 bits is ordered as the others are.
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int row = 0; row < count; row++) {
      long value = (sample[row] >>> shift & mask) ^ Long.MIN_VALUE;
      least = Math.min(least, value);
      greatest = Math.max(greatest, value);
    }
    long range = greatest - least;
    least ^= Long.MIN_VALUE;
    long pivot = pivot(sample, count, shift, mask);
    int[] fromLeast = new int[Long.SIZE + 1];
    int[] fromPivot = new int[Long.SIZE + 1];
    for (int row = 0; row < count; row++) {
      long value = sample[row] >>> shift & mask;
      long distance = value - pivot;
      fromLeast[Long.SIZE - Long.numberOfLeadingZeros(value - least)]++;
      fromPivot[Long.SIZE - Long.numberOfLeadingZeros(distance << 1 ^ distance >> 63)]++;
    }
    Fit above = cheapest(fromLeast, count, width);
    Fit around = cheapest(fromPivot, count, width);
    if (around.bits < above.bits && around.width > 0) {
      return new Fit(pivot - (1L << around.width - 1), around.width, around.strays, around.bits);
    }
    if (around.bits < above.bits) {
      return new Fit(pivot, 0, around.strays, around.bits);
    }
    if (above.width == width) {
      return above;
    }
    // Some room is left below the sample. Most is left above, where a rising value will go.
    long room = above.strays > 0 ? 0 : (BitStrings.lowBits(above.width) - range) >>> 3;
    return new Fit(least - Math.clamp(least, 0, room), above.width, above.strays, above.bits);
  }

  private static long pivot(long[] sample, int count, int shift, long mask) {
    long[] few = new long[PIVOT_SAMPLES];
    Arrays.setAll(few, i -> sample[i * count / PIVOT_SAMPLES] >>> shift & mask);
    Arrays.sort(few);
    return few[PIVOT_SAMPLES / 2];
  }

  /** Takes how many rows need each number of bits. */
  private static Fit cheapest(int[] needs, int count, int fullWidth) {
    Fit best = new Fit(0, fullWidth, 0, (long) count * fullWidth);
    for (int width = 0, strays = count; width < fullWidth; width++) {
      strays -= needs[width];
      long bits = (long) count * width + (long) strays * (STRAY_BITS + fullWidth - width);
      best = bits < best.bits ? new Fit(0, width, strays, bits) : best;
    }
    return best;
  }
}
