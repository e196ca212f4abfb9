package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Bytes;
import java.util.Arrays;

/**
 * Leaves out of a block's text the strings that it has had already. Rows with one key share a
 * bucket, so a key repeats there, and so does whatever a join has added by it.
 *
 * <pre>
 * repeats = count:varint flags firsts
 * </pre>
 *
 * Both are {@link BitStrings}. {@code flags} has a one for each row that repeats, and {@code
 * firsts} the place of its string among those that are left.
 */
final class Repeats {
  /** What it takes to look for a row's string. */
  private static final double ROW_NANOS = 16;

  /** A search that does not pay is made for one row in so many. */
  private static final int TRIAL_SHARE = 32;

  private static final double MOST_CREDIT_NANOS = 4 * Batch.MAX_ROWS * ROW_NANOS;

  /** A slot has a place plus one in these bits, and some of its string's hash above them. */
  private static final int PLACE_MASK = 2 * Batch.MAX_ROWS - 1;

  private int[] slots = {};
  private long[] flags = {};
  private long[] firsts = {};
  private double creditNanos;

  // Of the strings that are left.
  private int[] starts = {};
  private int[] lengths = {};
  private int left;
  private int leftBytes;

  int[] lengths() {
    return lengths;
  }

  int left() {
    return left;
  }

  int leftBytes() {
    return leftBytes;
  }

  long retainedBytes() {
    return 4L * slots.length + 24L * flags.length;
  }

  /**
   * Whether the text has enough repeats to be worth a {@link #remove}.
   *
   * @param textByteNanos what a byte of text costs, to encode and to move
   * @param byteNanos what a byte of a block costs
   */
  boolean find(
      byte[] text, int bytes, int[] rowLengths, int rows, double textByteNanos, double byteNanos) {
    if (creditNanos < 0) {
      creditNanos += rows * ROW_NANOS / TRIAL_SHARE;
      return false;
    }
    search(text, rowLengths, rows);
    int addedBytes = BitStrings.bytes(rows, 1) + BitStrings.bytes(rows - left, placeMask());
    double gain = Math.max(0, (bytes - leftBytes) * textByteNanos - addedBytes * byteNanos);
    creditNanos = Math.min(MOST_CREDIT_NANOS, creditNanos + gain - rows * ROW_NANOS);
    return gain > 0;
  }

  /** Writes the repeats that were found, and closes the gaps that they leave in the text. */
  void remove(byte[] text, int rows, BlockOutput out) {
    out.putVarint(rows - left);
    BitStrings.write(flags, rows, 0, 1, out);
    BitStrings.write(firsts, rows - left, 0, placeMask(), out);
    for (int place = 0, at = 0; place < left; at += lengths[place++]) {
      System.arraycopy(text, starts[place], text, at, lengths[place]);
    }
  }

  /** Reads what {@link #remove} wrote, and so learns which strings are left. */
  void read(BlockInput in, int[] rowLengths, int rows) {
    makeRoom(rows);
    int repeats = (int) in.varint();
    left = rows - repeats;
    readBits(in, flags, rows, 1);
    readBits(in, firsts, repeats, placeMask());
    for (int row = 0, place = 0; row < rows; row++) {
      lengths[place] = rowLengths[row];
      place += 1 - (int) flags[row];
    }
  }

  /** Turns the starts of the strings that are left into those of all rows. */
  void restore(int[] rowStarts, int rows) {
    // No row's string has a later place than the row, so going backwards spoils none.
    for (int row = rows - 1, place = left, repeat = rows - left; row >= 0; row--) {
      rowStarts[row] = rowStarts[flags[row] == 0 ? --place : (int) firsts[--repeat]];
    }
  }

  private void search(byte[] text, int[] rowLengths, int rows) {
    makeRoom(rows);
    int size = 4 * Integer.highestOneBit(rows);
    slots = slots.length < size ? new int[size] : slots;
    Arrays.fill(slots, 0, size, 0);
    left = 0;
    leftBytes = 0;
    for (int row = 0, start = 0; row < rows; start += rowLengths[row++]) {
      int length = rowLengths[row];
      int place = length == 0 ? left : placeOf(text, start, length, size - 1);
      flags[row] = place < left ? 1 : 0;
      if (place < left) {
        firsts[row - left] = place;
      } else {
        starts[left] = start;
        lengths[left++] = length;
        leftBytes += length;
      }
    }
  }

  /** That of an equal string, or else the next, which it reserves. */
  private int placeOf(byte[] text, int start, int length, int slotMask) {
    long hash = Bytes.hash(text, start, length);
    int tag = (int) hash & ~PLACE_MASK;
    int slot = (int) (hash >>> 48) & slotMask;
    for (; slots[slot] != 0; slot = (slot + 1) & slotMask) {
      int place = (slots[slot] & PLACE_MASK) - 1;
      if ((slots[slot] & ~PLACE_MASK) == tag
          && Arrays.equals(
              text, starts[place], starts[place] + lengths[place], text, start, start + length)) {
        return place;
      }
    }
    slots[slot] = tag | (left + 1);
    return left;
  }

  private long placeMask() {
    return BitStrings.lowBits(Integer.SIZE - Integer.numberOfLeadingZeros(left - 1));
  }

  private void makeRoom(int rows) {
    if (flags.length < rows) {
      flags = new long[Batch.capacity(rows)];
      firsts = new long[flags.length];
      starts = new int[flags.length];
      lengths = new int[flags.length];
    }
  }

  private static void readBits(BlockInput in, long[] words, int count, long mask) {
    Arrays.fill(words, 0, count, 0);
    BitStrings.addTo(words, count, mask, in.bytes(), in.take(BitStrings.bytes(count, mask)));
  }
}
