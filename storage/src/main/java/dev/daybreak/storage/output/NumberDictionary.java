package dev.daybreak.storage.output;

import java.util.Arrays;

/**
 * Numbers the distinct values of a column chunk, in order of appearance. Packing a code takes about
 * a fifth of the time that zstd spends on a plain number.
 */
final class NumberDictionary {
  private static final int SLOTS_PER_ENTRY = 4;
  private static final int FIRST_ENTRIES = 16;
  private static final int STEP = 256;

  private final int[] missed = new int[STEP];
  private long[] entries = new long[FIRST_ENTRIES];

  /** Each is 0, or one more than a code. */
  private char[] slots = new char[SLOTS_PER_ENTRY * FIRST_ENTRIES];

  private int size;

  long[] entries() {
    return entries;
  }

  int size() {
    return size;
  }

  void clear() {
    Arrays.fill(slots, (char) 0);
    size = 0;
  }

  /**
   * Adds the codes of so many values to the {@code offset} that there are, and says whether it
   * could. It cannot if the entries would be too many.
   */
  boolean code(long[] values, int count, char[] codes, int offset) {
    for (int start = 0; start < count; start += STEP) {
      int misses = guess(values, start, Math.min(count, start + STEP), codes, offset);
      for (int miss = 0; miss < misses; miss++) {
        int i = missed[miss];
        int code = find(values[i]);
        if (code == size) {
          if (size == Codes.USUAL_ENTRIES
              || (size == Codes.PROBED && offset + i - size < Codes.LEAST_REPEATS)) {
            return false;
          }
          add(values[i]);
        }
        codes[offset + i] = (char) code;
      }
    }
    return true;
  }

  /**
   * Takes each value's code from its first slot, and lists those for which that is wrong. A wide
   * table's dictionaries outgrow the cache, and with no branch here their loads overlap.
   */
  private int guess(long[] values, int from, int to, char[] codes, int offset) {
    char[] table = slots;
    long[] known = entries;
    int shift = -Integer.numberOfTrailingZeros(table.length);
    for (int i = from; i < to; i++) {
      codes[offset + i] = (char) (table[(int) (mixed(values[i]) >>> shift)] - 1);
    }
    int misses = 0;
    for (int i = from; i < to; i++) {
      int code = codes[offset + i];
      long differs = (known[code & (known.length - 1)] ^ values[i]) | code >>> 15;
      missed[misses] = i;
      misses += (int) ((differs | -differs) >>> 63);
    }
    return misses;
  }

  /** Gives the size if the value has no entry. */
  private int find(long value) {
    for (int slot = hashOf(value); ; slot++) {
      int found = slots[slot & (slots.length - 1)];
      if (found == 0 || entries[found - 1] == value) {
        return found == 0 ? size : found - 1;
      }
    }
  }

  private void add(long value) {
    if (size == entries.length) {
      entries = Arrays.copyOf(entries, 4 * size);
      slots = new char[SLOTS_PER_ENTRY * entries.length];
      for (int code = 0; code < size; code++) {
        place(code);
      }
    }
    entries[size] = value;
    place(size++);
  }

  private void place(int code) {
    int slot = hashOf(entries[code]);
    while (slots[slot & (slots.length - 1)] != 0) {
      slot++;
    }
    slots[slot & (slots.length - 1)] = (char) (code + 1);
  }

  private int hashOf(long value) {
    return (int) (mixed(value) >>> -Integer.numberOfTrailingZeros(slots.length));
  }

  private static long mixed(long value) {
    return (value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L;
  }
}
