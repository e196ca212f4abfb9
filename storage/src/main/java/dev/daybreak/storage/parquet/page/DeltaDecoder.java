package dev.daybreak.storage.parquet.page;

import static dev.daybreak.storage.source.MalformedException.require;

import dev.daybreak.storage.source.LittleEndian;

/** Parquet's DELTA_BINARY_PACKED. */
final class DeltaDecoder {
  private static final String DAMAGED = "a delta-encoded page is damaged";

  private final ByteCursor input;
  private final byte[] array;
  private final int miniblocks;
  private final int miniblockValues;
  private final int count;
  private long value;
  private long leastDelta;
  private int widthsAt;
  private int widthsLeft;
  private int leftInMiniblock;
  private int width;
  private long bit;
  private int delivered;

  DeltaDecoder(Bytes encoded, int mostValues) {
    input = new ByteCursor(encoded);
    array = encoded.array();
    long block = input.varint();
    long parts = input.varint();
    long total = input.varint();
    value = input.zigzag();
    require(block > 0 && block <= Integer.MAX_VALUE && parts > 0 && block % parts == 0, DAMAGED);
    require(block / parts % Byte.SIZE == 0 && total >= 0 && total <= mostValues, DAMAGED);
    miniblocks = (int) parts;
    miniblockValues = (int) (block / parts);
    count = (int) total;
  }

  int count() {
    return count;
  }

  /** The bytes after the encoded values, none of which may have been read. */
  Bytes skipAll() {
    for (long left = count - 1L; left > 0; left -= miniblockValues) {
      startMiniblock();
    }
    return input.rest();
  }

  /** Decodes the next values, as many as fit or are left, and returns how many. */
  int read(long[] out) {
    int wanted = Math.min(out.length, count - delivered);
    int done = 0;
    if (delivered == 0 && wanted > 0) {
      out[done++] = value;
    }
    while (done < wanted) {
      if (leftInMiniblock == 0) {
        startMiniblock();
      }
      int step = Math.min(wanted - done, leftInMiniblock);
      unpack(out, done, done + step);
      leftInMiniblock -= step;
      done += step;
    }
    delivered += wanted;
    return wanted;
  }

  private void unpack(long[] out, int from, int to) {
    byte[] bytes = array;
    int bits = width;
    long mask = bits == Long.SIZE ? -1 : (1L << bits) - 1;
    long least = leastDelta;
    long position = bit;
    long sum = value;
    for (int i = from; i < to; i++, position += bits) {
      int at = (int) (position >>> 3);
      int shift = (int) position & 7;
      long delta = LittleEndian.getLong(bytes, at) >>> shift;
      if (bits > Long.SIZE - Byte.SIZE) {
        delta |= (long) bytes[at + Long.BYTES] << 1 << (Long.SIZE - 1 - shift);
      }
      sum += least + (delta & mask);
      out[i] = sum;
    }
    bit = position;
    value = sum;
  }

  private void startMiniblock() {
    if (widthsLeft == 0) {
      leastDelta = input.zigzag();
      widthsAt = input.take(miniblocks);
      widthsLeft = miniblocks;
    }
    widthsLeft--;
    width = array[widthsAt++];
    require(width >= 0 && width <= Long.SIZE, DAMAGED);
    bit = (long) input.take((long) miniblockValues / Byte.SIZE * width) * Byte.SIZE;
    leftInMiniblock = miniblockValues;
  }
}
