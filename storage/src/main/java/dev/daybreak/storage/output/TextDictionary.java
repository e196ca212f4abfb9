package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Bytes;
import java.util.Arrays;

/** Numbers the distinct strings of a column chunk, in order of appearance. */
final class TextDictionary {
  private static final int SLOTS_PER_ENTRY = 4;
  private static final int FIRST_ENTRIES = 16;

  /** A string of up to so many bytes is told by its two words and its length. */
  private static final int SHORT_BYTES = 2 * Long.BYTES - 1;

  private final Strings entries;

  /** Two for each entry. Of a string that is not short, the second is its hash. */
  private long[] words = new long[2 * FIRST_ENTRIES];

  /** Each is 0, or one more than a code. */
  private char[] slots = new char[SLOTS_PER_ENTRY * FIRST_ENTRIES];

  /** It keeps its entries in these strings, to which nothing else may add meanwhile. */
  TextDictionary(Strings entries) {
    this.entries = entries;
  }

  void clear() {
    Arrays.fill(slots, (char) 0);
  }

  /** Adds the string if it is new. */
  int codeOf(byte[] bytes, int start, int length) {
    long first;
    long second;
    if (length > SHORT_BYTES) {
      first = Bytes.getLong(bytes, start);
      second = Bytes.hash(bytes, start, length) | Long.MIN_VALUE;
    } else {
      first = wordAt(bytes, start, length);
      second = wordAt(bytes, start + Long.BYTES, length - Long.BYTES) | (long) length << 56;
    }
    char[] table = slots;
    for (int slot = hashOf(first, second); ; slot++) {
      int code = table[slot & (table.length - 1)] - 1;
      if (code < 0) {
        entries.add(bytes, start, length);
        return add(first, second);
      }
      if (((words[2 * code] ^ first) | (words[2 * code + 1] ^ second)) == 0
          && (length <= SHORT_BYTES || entries.is(code, bytes, start, length))) {
        return code;
      }
    }
  }

  /** Up to eight of so many bytes. No branch depends on their number, which is hard to foresee. */
  private static long wordAt(byte[] bytes, int at, int length) {
    int halfBits = 4 * Math.min(Math.max(length, 0), Long.BYTES);
    return at <= bytes.length - Long.BYTES
        ? Bytes.getLong(bytes, at) & ~(-1L << halfBits << halfBits)
        : Bytes.getShortWord(bytes, at, halfBits / 4);
  }

  private int add(long first, long second) {
    int code = entries.count() - 1;
    if (2 * code == words.length) {
      words = Arrays.copyOf(words, 4 * words.length);
      slots = new char[4 * slots.length];
      for (int earlier = 0; earlier < code; earlier++) {
        place(earlier);
      }
    }
    words[2 * code] = first;
    words[2 * code + 1] = second;
    place(code);
    return code;
  }

  private void place(int code) {
    int slot = hashOf(words[2 * code], words[2 * code + 1]);
    while (slots[slot & (slots.length - 1)] != 0) {
      slot++;
    }
    slots[slot & (slots.length - 1)] = (char) (code + 1);
  }

  private int hashOf(long first, long second) {
    long mixed = (first ^ (first >>> 32)) * 0xD6E8FEB86659FD93L + second;
    mixed = (mixed ^ (mixed >>> 32)) * 0x9E3779B97F4A7C15L;
    return (int) (mixed >>> -Integer.numberOfTrailingZeros(slots.length));
  }
}
