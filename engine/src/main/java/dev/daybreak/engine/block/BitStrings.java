package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Bytes;

/** Moves some bits of each word, those of a mask, to and from a string that has no gaps. */
final class BitStrings {
  /** More bits than this, at an offset within a byte, might not fit one load. */
  private static final int MAX_BITS = 56;

  private static final long LOW_HALF = 0xFFFF_FFFFL;

  private BitStrings() {}

  /** Appends those bits of each word's distance from the floor. */
  static void write(long[] words, int count, long floor, long mask, BlockOutput out) {
    if (Long.bitCount(mask) > MAX_BITS) {
      write(words, count, floor, mask & LOW_HALF, out);
      write(words, count, floor, mask & ~LOW_HALF, out);
    } else if (mask != 0) {
      int at = out.extend(bytes(count, mask));
      pack(words, count, floor, mask, out.bytes(), at);
    }
  }

  /** Adds the bits to each word, and returns where the string ends. */
  static int addTo(long[] words, int count, long mask, byte[] source, int start) {
    if (Long.bitCount(mask) > MAX_BITS) {
      int half = addTo(words, count, mask & LOW_HALF, source, start);
      return addTo(words, count, mask & ~LOW_HALF, source, half);
    }
    if (mask != 0) {
      unpack(source, start, mask, words, count);
    }
    return start + bytes(count, mask);
  }

  static int bytes(int count, long mask) {
    return Long.bitCount(mask) > MAX_BITS
        ? bytes(count, mask & LOW_HALF) + bytes(count, mask & ~LOW_HALF)
        : Math.ceilDiv(count * Long.bitCount(mask), Byte.SIZE);
  }

  static long lowBits(int count) {
    return count == 0 ? 0 : -1L >>> -count;
  }

  private static void pack(
      long[] words, int count, long floor, long mask, byte[] target, int start) {
    int width = Long.bitCount(mask);
    int at = start;
    long pending = 0;
    int pendingBits = 0;
    for (int i = 0; i < count; i++) {
      pending |= Long.compress(words[i] - floor, mask) << pendingBits;
      Bytes.putLong(target, at, pending);
      pendingBits += width;
      at += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
  }

  private static void unpack(byte[] source, int start, long mask, long[] words, int count) {
    int width = Long.bitCount(mask);
    for (int i = 0, bit = 0; i < count; i++, bit += width) {
      words[i] += Long.expand(Bytes.getLong(source, start + (bit >>> 3)) >>> (bit & 7), mask);
    }
  }
}
