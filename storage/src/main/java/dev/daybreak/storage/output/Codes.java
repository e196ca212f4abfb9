package dev.daybreak.storage.output;

import java.util.Arrays;

/** A chunk's values, as their positions in its dictionary. */
final class Codes {
  /** A dictionary of a table may always have so many entries, if its first ones repeat. */
  static final int USUAL_ENTRIES = 1 << 14;

  /**
   * While {@link #USUAL_ENTRIES} are drawn at random, twice {@link #LEAST_REPEATS} values repeat
   * before so many have come. Ids and times have hardly any, and are given up early.
   */
  static final int PROBED = 1 << 11;

  static final int LEAST_REPEATS = PROBED * PROBED / USUAL_ENTRIES / 4;

  private char[] codes = {};

  /** The array, which has room for so many codes, and for their padding to a multiple of eight. */
  char[] withRoom(int count) {
    if (count > codes.length) {
      codes = Arrays.copyOf(codes, Math.max((count + 7) & ~7, 2 * codes.length));
    }
    return codes;
  }

  int get(int position) {
    return codes[position];
  }

  /** Writes the body of a data page. */
  void write(int count, int entries, ByteSink page) {
    int width = Math.max(1, ByteSink.bitsOf(entries - 1L));
    page.write(width);
    page.writeHybrid(codes, count, width);
  }
}
