package dev.daybreak.engine.column;

import java.util.Arrays;

/**
 * A batch of strings as three words each, and their hashes: one thread's scratch for a {@link
 * StringTable}. A short string's words are its bytes, zeros, and its length in the last byte. A
 * long one's are its hash, its length and {@link #LONG_STRING}.
 */
final class StringWords {
  static final int MAX_SHORT_BYTES = 3 * Long.BYTES - 1;

  /** Third words that no short string has. Both are negative. */
  static final long LONG_STRING = -1;

  static final long NO_STRING = -2;

  /** By length, the part of each of the three words that is text. */
  private static final long[] MASKS = new long[3 * (MAX_SHORT_BYTES + 1)];

  static {
    Arrays.setAll(
        MASKS,
        i -> {
          int bytes = Math.clamp(i / 3 - i % 3 * (long) Long.BYTES, 0, Long.BYTES);
          return bytes == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * bytes);
        });
  }

  long[] first = {};
  long[] second = {};
  long[] third = {};
  int[] hashes = {};
  int[] rows = {};

  /** Only so that the compiler keeps the loads that went into it. */
  int prefetched;

  private final byte[] padded = new byte[3 * Long.BYTES];

  /** Returns whether any string is long. */
  boolean load(StringColumn column, int count) {
    if (first.length < count) {
      int capacity = Math.max(count, Math.min(4 * first.length, Batch.MAX_ROWS));
      first = new long[capacity];
      second = new long[capacity];
      third = new long[capacity];
      hashes = new int[capacity];
      rows = new int[capacity];
    }
    byte[] bytes = column.bytes();
    int[] starts = column.starts();
    int[] lengths = column.lengths();
    boolean anyLong = false;
    for (int row = 0; row < count; row++) {
      if (lengths[row] > MAX_SHORT_BYTES) {
        anyLong = true;
        first[row] = Bytes.hash(bytes, starts[row], lengths[row]);
        second[row] = lengths[row];
        third[row] = LONG_STRING;
      } else if (starts[row] <= bytes.length - padded.length) {
        loadShort(row, bytes, starts[row], lengths[row]);
      } else {
        System.arraycopy(bytes, starts[row], padded, 0, lengths[row]);
        loadShort(row, padded, 0, lengths[row]);
      }
    }
    hashAll(first, second, third, hashes, count);
    return anyLong;
  }

  static int hash(long first, long second, long third) {
    long hash = first * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 32) ^ second) * 0xD6E8FEB86659FD93L;
    hash = (hash ^ (hash >>> 32) ^ third) * 0x9E3779B97F4A7C15L;
    return (int) (((hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L) >>> 32);
  }

  private static void hashAll(long[] first, long[] second, long[] third, int[] hashes, int count) {
    for (int row = 0; row < count; row++) {
      hashes[row] = hash(first[row], second[row], third[row]);
    }
  }

  private void loadShort(int row, byte[] bytes, int start, int length) {
    first[row] = Bytes.getLong(bytes, start) & MASKS[3 * length];
    second[row] = Bytes.getLong(bytes, start + 8) & MASKS[3 * length + 1];
    third[row] = (Bytes.getLong(bytes, start + 16) & MASKS[3 * length + 2]) | (long) length << 56;
  }
}
