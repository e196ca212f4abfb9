package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Bytes;
import java.util.Arrays;

/**
 * Sorts a block's rows by a few bits of one word, their <i>digit</i>, so that their order can stand
 * in for those bits. The <i>marks</i> that are written in their place have a one at each row's
 * number plus its digit, as in Elias and Fano's code.
 */
final class DigitSort {
  private long[] spare = {};
  private int[] places = {};
  private int[] placeOfRow = {};
  private long[] marks = {};

  /** The most bits that the order of so many rows can hold, for under two bits of marks a row. */
  static int bitsFor(int rows) {
    return 31 - Integer.numberOfLeadingZeros(rows - rows / 4);
  }

  /** The lowest so many of a mask's bits. */
  static long lowest(long mask, int count) {
    return Long.expand(BitStrings.lowBits(count), mask);
  }

  long retainedBytes() {
    return 12L * spare.length + 4L * places.length;
  }

  /** Sorts the first so many words by the digit of one's distance from the floor. */
  void sort(long[][] words, int wordCount, int leading, int rows, long floor, long digit) {
    int digits = 1 << Long.bitCount(digit);
    if (spare.length != words[0].length) {
      spare = new long[words[0].length];
      placeOfRow = new int[spare.length];
    }
    places = places.length < digits ? new int[digits] : places;
    Arrays.fill(places, 0, digits, 0);
    count(words[leading], rows, floor, digit, places);
    toStarts(places, digits);
    place(words[leading], rows, floor, digit, places, placeOfRow, spare);
    swapIn(words, leading);
    for (int word = 0; word < wordCount; word++) {
      if (word != leading) {
        scatter(words[word], placeOfRow, rows, spare);
        swapIn(words, word);
      }
    }
  }

  /** The values must be sorted by this digit. */
  void writeMarks(long[] values, int count, long floor, long digit, BlockOutput out) {
    int bytes = markBytes(count, digit);
    int markWords = Math.ceilDiv(bytes, Long.BYTES);
    marks = marks.length < markWords ? new long[2 * markWords] : marks;
    Arrays.fill(marks, 0, markWords, 0);
    mark(values, count, floor, digit, marks);
    int at = out.extend(bytes);
    Cells.store(marks, 0, markWords, out.bytes(), at, Long.BYTES);
  }

  static int markBytes(int count, long digit) {
    return Math.ceilDiv(count + (1 << Long.bitCount(digit)) - 1, Byte.SIZE);
  }

  /** Sets each value to the floor plus its digit. */
  static void readMarks(byte[] bytes, int start, int count, long floor, long digit, long[] values) {
    for (int row = 0, bit = 0; row < count; bit += Long.SIZE) {
      long ones = Bytes.getLong(bytes, start + (bit >>> 3));
      for (int end = Math.min(count, row + Long.bitCount(ones)); row < end; row++) {
        values[row] = floor + Long.expand(bit + Long.numberOfTrailingZeros(ones) - row, digit);
        ones &= ones - 1;
      }
    }
  }

  private void swapIn(long[][] words, int word) {
    long[] unsorted = words[word];
    words[word] = spare;
    spare = unsorted;
  }

  private static void count(long[] values, int rows, long floor, long digit, int[] counts) {
    for (int row = 0; row < rows; row++) {
      counts[(int) Long.compress(values[row] - floor, digit)]++;
    }
  }

  private static void toStarts(int[] counts, int digits) {
    for (int digit = 0, start = 0; digit < digits; digit++) {
      int count = counts[digit];
      counts[digit] = start;
      start += count;
    }
  }

  private static void place(
      long[] values, int rows, long floor, long mask, int[] next, int[] placeOfRow, long[] sorted) {
    for (int row = 0; row < rows; row++) {
      long value = values[row];
      int place = next[(int) Long.compress(value - floor, mask)]++;
      placeOfRow[row] = place;
      sorted[place] = value;
    }
  }

  private static void scatter(long[] values, int[] placeOfRow, int rows, long[] target) {
    for (int row = 0; row < rows; row++) {
      target[placeOfRow[row]] = values[row];
    }
  }

  /** The word in hand stays in a register, since loading it again would wait for its store. */
  private static void mark(long[] values, int count, long floor, long digit, long[] marks) {
    long word = 0;
    for (int row = 0, last = 0; row < count; row++) {
      int bit = row + (int) Long.compress(values[row] - floor, digit);
      int at = bit >>> 6;
      word = (word & ~(long) ((last - at) >> 31)) | 1L << bit;
      marks[at] = word;
      last = at;
    }
  }
}
