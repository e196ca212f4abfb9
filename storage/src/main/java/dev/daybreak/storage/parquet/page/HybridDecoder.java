package dev.daybreak.storage.parquet.page;

import static dev.daybreak.storage.source.LittleEndian.getLong;

import dev.daybreak.storage.source.MalformedException;
import java.util.Arrays;

/** Parquet's hybrid of repeated and bit-packed runs, which holds levels and dictionary codes. */
final class HybridDecoder {
  private static final int GROUP = 8;

  /** What a word that is loaded from any byte surely holds, from any of its first bits. */
  private static final int BITS_PER_LOAD = 56;

  private final ByteCursor input;
  private final int width;
  private long leftInRun;
  private boolean packed;
  private int repeated;

  /** The next packed value's position, in bits from the start of the array. */
  private long bit;

  HybridDecoder(Bytes runs, int width) {
    MalformedException.require(width >= 0 && width <= Integer.SIZE, "a bit width is over 32");
    this.input = new ByteCursor(runs);
    this.width = width;
  }

  /** Reads up to {@code most} values of one run, and returns how many: 0 if there are no more. */
  int readRun(int[] out, int most) {
    if (most == 0 || (leftInRun == 0 && input.remaining() == 0)) {
      return 0;
    }
    startRun();
    int count = (int) Math.min(Math.min(most, out.length), leftInRun);
    read(out, count);
    return count;
  }

  /** Steps over the next values if they are all this one, as far as one run shows. */
  boolean skipIfAll(int value, int count) {
    startRun();
    if (packed || repeated != value || leftInRun < count) {
      return false;
    }
    leftInRun -= count;
    return true;
  }

  void skip(int count) {
    for (int left = count; left > 0; ) {
      int step = stepOf(left);
      bit += (long) step * width;
      left -= step;
    }
  }

  void read(int[] out, int count) {
    for (int done = 0; done < count; ) {
      int step = stepOf(count - done);
      if (packed) {
        unpack(out, done, done + step);
      } else {
        Arrays.fill(out, done, done + step, repeated);
      }
      done += step;
    }
  }

  /** Reads values of one bit into a bitmap, which needs a word to spare. */
  void readBits(long[] words, int count) {
    Arrays.fill(words, 0, count / Long.SIZE + 2, 0);
    for (int done = 0; done < count; ) {
      int step = stepOf(Math.min(count - done, BITS_PER_LOAD));
      long bits =
          packed ? getLong(input.array(), (int) (bit >>> 3)) >>> (bit & 7) : -(repeated & 1);
      bits &= (1L << step) - 1;
      bit += step;
      words[done >>> 6] |= bits << done;
      words[(done >>> 6) + 1] |= bits >>> 1 >>> ~done;
      done += step;
    }
  }

  /** Consumes some values, and unpacks only those at the positions, which never descend. */
  void readAt(int consumed, int[] positions, int count, int[] out) {
    byte[] bytes = input.array();
    long mask = (1L << width) - 1;
    for (int done = 0, i = 0; done < consumed; ) {
      int step = stepOf(consumed - done);
      long origin = bit - (long) done * width;
      done += step;
      for (; i < count && positions[i] < done; i++) {
        long at = origin + (long) positions[i] * width;
        out[i] = packed ? (int) (getLong(bytes, (int) (at >>> 3)) >>> (at & 7) & mask) : repeated;
      }
      bit += (long) step * width;
    }
  }

  private int stepOf(int wanted) {
    startRun();
    int step = (int) Math.min(wanted, leftInRun);
    leftInRun -= step;
    return step;
  }

  private void startRun() {
    while (leftInRun == 0) {
      long header = input.varint() & 0xFFFFFFFFL;
      packed = (header & 1) == 1 && width > 0;
      leftInRun = (header & 1) == 1 ? (header >>> 1) * GROUP : header >>> 1;
      if (packed) {
        // Some writers leave out the padding of the last group.
        long length = Math.min((header >>> 1) * width, input.remaining());
        leftInRun = length * Byte.SIZE / width;
        bit = (long) input.take(length) * Byte.SIZE;
      } else {
        repeated = input.fixed((width + 7) / Byte.SIZE);
      }
    }
  }

  private void unpack(int[] out, int from, int to) {
    int i = from;
    for (; i < to && (bit & 7) != 0; i++) {
      out[i] = unpackOne();
    }
    if (width <= 16) {
      int groups = (to - i) / GROUP;
      unpackGroups(input.array(), (int) (bit >>> 3), width, out, i, groups);
      bit += (long) groups * GROUP * width;
      i += groups * GROUP;
    }
    for (; i < to; i++) {
      out[i] = unpackOne();
    }
  }

  private int unpackOne() {
    long word = getLong(input.array(), (int) (bit >>> 3)) >>> (bit & 7);
    bit += width;
    return (int) (word & ((1L << width) - 1));
  }

  /** Eight values take {@code width} bytes, and each four of them fit one load. */
  private static void unpackGroups(
      byte[] bytes, int start, int width, int[] out, int from, int groups) {
    int mask = (1 << width) - 1;
    int halfBytes = width >>> 1;
    int halfShift = (width & 1) * 4;
    for (int i = from, at = start, to = from + groups * GROUP; i < to; i += GROUP, at += width) {
      long low = getLong(bytes, at);
      long high = getLong(bytes, at + halfBytes) >>> halfShift;
      out[i] = (int) low & mask;
      out[i + 1] = (int) (low >>>= width) & mask;
      out[i + 2] = (int) (low >>>= width) & mask;
      out[i + 3] = (int) (low >>> width) & mask;
      out[i + 4] = (int) high & mask;
      out[i + 5] = (int) (high >>>= width) & mask;
      out[i + 6] = (int) (high >>>= width) & mask;
      out[i + 7] = (int) (high >>> width) & mask;
    }
  }
}
