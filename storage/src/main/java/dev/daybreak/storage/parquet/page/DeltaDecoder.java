package dev.daybreak.storage.parquet.page;

import static dev.daybreak.storage.source.MalformedException.require;

import dev.daybreak.storage.source.LittleEndian;

/** Parquet's DELTA_BINARY_PACKED, a value at a time. */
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
  private long mask;
  private long bit;
  private boolean started;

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

  long next() {
    if (leftInMiniblock == 0) {
      if (!started) {
        started = true;
        return value;
      }
      startMiniblock();
    }
    leftInMiniblock--;
    int at = (int) (bit >>> 3);
    int shift = (int) bit & 7;
    long delta = LittleEndian.getLong(array, at) >>> shift;
    if (shift + width > Long.SIZE) {
      delta |= (long) array[at + Long.BYTES] << (Long.SIZE - shift);
    }
    bit += width;
    value += leastDelta + (delta & mask);
    return value;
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
    mask = width == Long.SIZE ? -1 : (1L << width) - 1;
    bit = (long) input.take((long) miniblockValues / Byte.SIZE * width) * Byte.SIZE;
    leftInMiniblock = miniblockValues;
  }
}
