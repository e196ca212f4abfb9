package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Bytes;

/**
 * Writes a key once for all its rows in a block. The rows of a join or a window cannot be combined,
 * but their keys repeat, and a key is often half of a row.
 *
 * <pre>
 * keys = count:varint digitShift:u8 firsts marks bits
 * </pre>
 *
 * {@code firsts} has a one for each row whose key is not the last row's. Those keys are sorted by a
 * {@linkplain DigitSort digit}, which lies so far above their lowest bit.
 */
final class RepeatedKeys {
  /** Rows are sorted by so many bits more than the digit's, so that few keys' rows mingle. */
  private static final int FINER_BITS = 2;

  /** Less does not repay the time. */
  private static final double LEAST_BITS_SAVED_PER_ROW = 2;

  /** After a block with too few repeats, so many are not searched. */
  private static final int BLOCKS_OF_REST = 31;

  private long[] keys = {};
  private long[] firsts = {};
  private int count;
  private int sortedBits;
  private int blocksToRest;
  private int mostRowsThatPaid;

  /**
   * Brings each key's rows together, and returns whether writing it once is worth while.
   *
   * @param key the key's bits in the distance of the leading word from the floor
   */
  boolean gather(
      long[][] words, int wordCount, int leading, int rows, long floor, long key, DigitSort sort) {
    int keyBits = Long.bitCount(key);
    sortedBits = DigitSort.bitsFor(rows) + FINER_BITS;
    if (keyBits <= sortedBits || blocksToRest-- > 0) {
      return false;
    }
    makeRoom(rows);
    sort.sort(words, wordCount, leading, rows, floor, DigitSort.lowest(key, sortedBits));
    count = list(words[leading], rows, floor, key, keys, firsts);
    double saved = bitsOfKeys(rows, keyBits) - bitsOfKeys(count, keyBits) - rows;
    boolean pays = saved >= LEAST_BITS_SAVED_PER_ROW * rows;
    // A bucket's last few rows have few repeats, and say nothing of the next full block.
    blocksToRest = pays || 2 * rows < mostRowsThatPaid ? 0 : BLOCKS_OF_REST;
    mostRowsThatPaid = Math.max(mostRowsThatPaid, pays ? rows : 0);
    return pays;
  }

  /** Must follow a {@link #gather} that was worth while. */
  void write(int rows, long key, DigitSort sort, BlockOutput out) {
    int digitShift = sortedBits - DigitSort.bitsFor(count);
    long digit = digitOf(key, count, digitShift);
    out.putVarint(count);
    out.putUnsigned(digitShift, 1);
    int at = out.extend(Math.ceilDiv(rows, Byte.SIZE));
    Cells.store(firsts, 0, Math.ceilDiv(rows, Long.SIZE), out.bytes(), at, Long.BYTES);
    sort.writeMarks(keys, count, 0, digit, out);
    BitStrings.write(keys, count, 0, key & ~digit, out);
  }

  /**
   * Moves the input past the keys. If they are wanted, sets each word to the floor plus its key.
   */
  void read(BlockInput in, int rows, long floor, long key, boolean wanted, long[] words) {
    int distinct = (int) in.varint();
    long digit = digitOf(key, distinct, in.unsigned(1));
    int firstsAt = in.take(Math.ceilDiv(rows, Byte.SIZE));
    int marksAt = in.take(DigitSort.markBytes(distinct, digit));
    int bitsAt = in.take(BitStrings.bytes(distinct, key & ~digit));
    if (wanted) {
      makeRoom(rows);
      DigitSort.readMarks(in.bytes(), marksAt, distinct, floor, digit, keys);
      BitStrings.addTo(keys, distinct, key & ~digit, in.bytes(), bitsAt);
      spread(keys, in.bytes(), firstsAt, rows, words);
    }
  }

  private void makeRoom(int rows) {
    if (keys.length <= rows) {
      keys = new long[Batch.capacity(rows) + 1];
      firsts = new long[keys.length / Long.SIZE + 1];
    }
  }

  private static long digitOf(long key, int count, int shift) {
    return Long.expand(BitStrings.lowBits(DigitSort.bitsFor(count)) << shift, key);
  }

  private static double bitsOfKeys(int count, int keyBits) {
    return count * (keyBits - DigitSort.bitsFor(count) + 2.0);
  }

  private static int list(
      long[] words, int rows, long floor, long key, long[] keys, long[] firsts) {
    int count = 0;
    long last = ~((words[0] - floor) & key);
    for (int from = 0; from < rows; from += Long.SIZE) {
      long ones = 0;
      for (int row = from, to = Math.min(rows, from + Long.SIZE); row < to; row++) {
        long own = (words[row] - floor) & key;
        long first = ((own ^ last) | -(own ^ last)) >>> 63;
        keys[count] = own;
        count += (int) first;
        ones |= first << row;
        last = own;
      }
      firsts[from >>> 6] = ones;
    }
    return count;
  }

  private static void spread(long[] keys, byte[] bytes, int firstsAt, int rows, long[] words) {
    for (int from = 0, at = -1; from < rows; from += Long.SIZE) {
      long ones = Bytes.getLong(bytes, firstsAt + (from >>> 3));
      for (int row = from, to = Math.min(rows, from + Long.SIZE); row < to; row++) {
        at += (int) (ones >>> row) & 1;
        words[row] = keys[at];
      }
    }
  }
}
