package dev.daybreak.engine.hash;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How a key's {@linkplain KeyFields fields} are packed into as few words as their ranges allow.
 * Immutable. Arithmetic wraps, so a range may pass through the ends of a long.
 */
final class KeyLayout {
  private final long[] bases;
  private final long[] masks;
  private final int[] wordOf;
  private final int[] shifts;
  private final int words;
  private final int bits;

  /** A layout that covers the given ranges, with at least {@code spareBits} of room around each. */
  private KeyLayout(FieldRanges ranges, int[] spareBits) {
    int fields = ranges.fields();
    bases = new long[fields];
    masks = new long[fields];
    wordOf = new int[fields];
    shifts = new int[fields];
    int[] used = new int[fields + 1];
    int lastWord = 0;
    for (int field = 0; field < fields; field++) {
      long least = ranges.least(field);
      long span = ranges.greatest(field) - least;
      int width = Math.min(Long.SIZE, widthOf(span) + spareBits[field]);
      masks[field] = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
      long below = (masks[field] - span) >>> 1;
      // Values that are not negative seldom turn so, and string ids never do.
      boolean stopAtZero = least >= 0 && Long.compareUnsigned(below, least) > 0;
      bases[field] = stopAtZero ? 0 : least - below;
      int word = 0;
      while (used[word] + width > Long.SIZE) {
        word++;
      }
      wordOf[field] = word;
      shifts[field] = used[word];
      used[word] += width;
      lastWord = Math.max(lastWord, word);
    }
    words = lastWord + 1;
    bits = lastWord * Long.SIZE + used[lastWord];
  }

  /** The tightest layout for fields that lie in these ranges. */
  static KeyLayout exact(FieldRanges ranges) {
    return new KeyLayout(ranges, new int[ranges.fields()]);
  }

  int words() {
    return words;
  }

  int bits() {
    return bits;
  }

  /**
   * A layout for wider ranges. Each field that overflowed gets at least one more bit, so the keys
   * are repacked only a few times, however they drift.
   */
  KeyLayout widened(FieldRanges ranges) {
    int[] spare = new int[bases.length];
    for (int field = 0; field < spare.length; field++) {
      int needed = widthOf(ranges.greatest(field) - ranges.least(field));
      boolean fits = covers(field, ranges.least(field)) && covers(field, ranges.greatest(field));
      int room = fits || field % KeyFields.PER_COLUMN == KeyFields.IS_NULL ? 0 : 1;
      spare[field] = Math.max(0, Long.bitCount(masks[field]) - needed) + room;
    }
    return new KeyLayout(ranges, spare);
  }

  /**
   * Packs the loaded fields, row by row.
   *
   * @return false if some value is outside its range, which spoils that row's words
   */
  boolean pack(KeyFields fields, int count, long[] packed) {
    Arrays.fill(packed, 0, count * words, 0);
    long outside = 0;
    for (int field = 0; field < bases.length; field++) {
      outside |= packField(field, fields.field(field), count, packed);
    }
    return outside == 0;
  }

  /** Adds one field, null if it is all zeros, to packed rows. Returns zero if all values fit. */
  long packField(int field, long @Nullable [] values, int count, long[] packed) {
    long base = bases[field];
    long mask = masks[field];
    int shift = shifts[field];
    long seen = 0;
    if (values == null) {
      seen = -base;
      for (int row = 0; base != 0 && row < count; row++) {
        packed[row * words + wordOf[field]] |= -base << shift;
      }
    } else if (words == 1) {
      for (int row = 0; row < count; row++) {
        long offset = values[row] - base;
        seen |= offset;
        packed[row] |= offset << shift;
      }
    } else {
      for (int row = 0, at = wordOf[field]; row < count; row++, at += words) {
        long offset = values[row] - base;
        seen |= offset;
        packed[at] |= offset << shift;
      }
    }
    return seen & ~mask;
  }

  /** Sets to -1 the id of each row that has a field outside its range. */
  void markOutside(KeyFields fields, int count, int[] ids) {
    for (int field = 0; field < bases.length; field++) {
      long[] values = fields.field(field);
      long base = bases[field];
      long forbidden = ~masks[field];
      if (values == null && !covers(field, 0)) {
        Arrays.fill(ids, 0, count, -1);
      }
      for (int row = 0; values != null && row < count; row++) {
        long excess = (values[row] - base) & forbidden;
        ids[row] |= (int) ((excess | -excess) >> 63);
      }
    }
  }

  /** Whether a field is zero in every key. */
  boolean alwaysZero(int field) {
    return masks[field] == 0 && bases[field] == 0;
  }

  /** Reads one field of {@code count} packed rows, starting at row {@code from}. */
  void unpack(int field, long[] packed, int from, int count, long[] values) {
    long base = bases[field];
    long mask = masks[field];
    int shift = shifts[field];
    for (int row = 0, at = from * words + wordOf[field]; row < count; row++, at += words) {
      values[row] = base + ((packed[at] >>> shift) & mask);
    }
  }

  private boolean covers(int field, long value) {
    return ((value - bases[field]) & ~masks[field]) == 0;
  }

  private static int widthOf(long span) {
    return Long.SIZE - Long.numberOfLeadingZeros(span);
  }
}
