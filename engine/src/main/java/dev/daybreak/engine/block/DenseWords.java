package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.pack.Packing;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Writes a block's packed words in the fewest bits that are cheap to reach, for another machine.
 * See journal/dense-blocks.md.
 *
 * <pre>
 * words = digitBits:u8 word*                  one for each word that has bits
 * word  = strays:varint [kept floor] [marks] bits [strayRows strayBits]
 * </pre>
 *
 * {@code strays} is 0 for a word that keeps all its bits, and otherwise one more than the number of
 * its {@link Trim}'s strays. Unless {@code digitBits} is 0, the rows are sorted by that many of the
 * first word's lowest kept bits, which only {@code marks} then holds: it has a one at each row's
 * number plus its digit, as in Elias and Fano's code. The other parts are {@link BitStrings}.
 */
final class DenseWords {
  /** Sorting saves a row about two bits less than the logarithm of their number. */
  private static final int LEAST_SORTED_ROWS = 48;

  /** A bucket with so many times the mean of rows is mostly one key, which then needs no bits. */
  private static final int HOT_FACTOR = 4;

  private static final int MAX_HOT_BUCKETS = 16;

  private final long[] rowsOfBucket;
  private final Map<Integer, Trims> hotTrims = new HashMap<>();
  private Trims commonTrims;
  private long[][] words = {};
  private long[] spare = {};
  private long[] strayRows = {};
  private int[] places = {};
  private int[] placeOfRow = {};
  private long[] marks = {};

  DenseWords(int buckets) {
    rowsOfBucket = new long[buckets];
    commonTrims = new Trims(buckets);
  }

  /** Must follow any change of the packing. */
  void forgetTrims() {
    commonTrims = new Trims(rowsOfBucket.length);
    hotTrims.clear();
  }

  long retainedBytes() {
    return Long.BYTES * ((words.length + 3L) * spare.length + rowsOfBucket.length);
  }

  /**
   * Writes the rows that wait in a bucket, in any order if they may be sorted.
   *
   * @param allRows of all buckets so far, with those that wait
   */
  void write(WaitingRows waiting, int bucket, long allRows, boolean maySort, BlockOutput out) {
    Packing packing = waiting.packing;
    int rows = waiting.rows(bucket);
    makeRoom(packing, waiting.blockRows);
    rowsOfBucket[bucket] += rows;
    Trims trims = trimsOf(bucket, allRows);
    trims.prepare(waiting, bucket);
    waiting.load(bucket, words, 0);
    long sortable = trims.of(0).kept();
    int digitBits =
        maySort && rows >= LEAST_SORTED_ROWS
            ? Math.min(Long.bitCount(sortable), 31 - Integer.numberOfLeadingZeros(rows - rows / 4))
            : 0;
    out.putUnsigned(digitBits, 1);
    for (int word = 0; word < packing.words() && packing.bits(word) > 0; word++) {
      writeWord(packing, trims, word, rows, word == 0 ? digitBits : 0, out);
    }
  }

  private void makeRoom(Packing packing, int blockRows) {
    if (words.length < packing.words() || spare.length < blockRows) {
      int rows = Math.max(spare.length, blockRows);
      words = new long[packing.words()][rows];
      spare = new long[rows];
      strayRows = new long[rows];
      places = new int[2 * rows];
      marks = new long[markWords(rows, 2 * rows) + 1];
      placeOfRow = new int[rows];
    }
  }

  private Trims trimsOf(int bucket, long allRows) {
    boolean hot =
        rowsOfBucket[bucket] >= Batch.MAX_ROWS
            && rowsOfBucket[bucket] * rowsOfBucket.length >= HOT_FACTOR * allRows
            && (hotTrims.size() < MAX_HOT_BUCKETS || hotTrims.containsKey(bucket));
    return hot ? hotTrims.computeIfAbsent(bucket, _ -> new Trims(1)) : commonTrims;
  }

  private void writeWord(
      Packing packing, Trims trims, int word, int rows, int digitBits, BlockOutput out) {
    Trim trim = trims.of(word);
    long all = BitStrings.lowBits(packing.bits(word));
    long dropped = all & ~trim.kept();
    int strays = dropped == 0 ? 0 : countStrays(words[word], rows, trim.floor(), dropped);
    trims.observe(word, strays, rows);
    int wordBytes = BlockFormat.bytesOf(packing, word);
    boolean trimmed =
        2 * Byte.SIZE * wordBytes + strays * Long.bitCount(rowMask(rows))
            < (rows - strays) * Long.bitCount(dropped);
    long floor = trimmed ? trim.floor() : 0;
    long kept = trimmed ? trim.kept() : all;
    out.putVarint(trimmed ? strays + 1 : 0);
    out.putUnsigned(kept, trimmed ? wordBytes : 0);
    out.putUnsigned(floor, trimmed ? wordBytes : 0);
    long digit = digitOf(kept, digitBits);
    if (digitBits > 0) {
      sort(packing.words(), rows, floor, digit, out);
    }
    long[] values = words[word];
    BitStrings.write(values, rows, floor, kept & ~digit, out);
    if (trimmed && strays > 0) {
      listStrays(values, rows, floor, dropped, strayRows);
      for (int i = 0; i < strays; i++) {
        spare[i] = values[(int) strayRows[i]];
      }
      BitStrings.write(strayRows, strays, 0, rowMask(rows), out);
      BitStrings.write(spare, strays, floor, dropped, out);
    }
  }

  private static int countStrays(long[] values, int rows, long floor, long dropped) {
    long strays = 0;
    for (int row = 0; row < rows; row++) {
      long beyond = (values[row] - floor) & dropped;
      strays += (beyond | -beyond) >>> 63;
    }
    return (int) strays;
  }

  private static void listStrays(long[] values, int rows, long floor, long dropped, long[] list) {
    for (int row = 0, count = 0; row < rows; row++) {
      long beyond = (values[row] - floor) & dropped;
      list[count] = row;
      count += (int) ((beyond | -beyond) >>> 63);
    }
  }

  /** Sorts all words by the first one's digit, and writes the marks. */
  private void sort(int wordCount, int rows, long floor, long digit, BlockOutput out) {
    int digits = 1 << Long.bitCount(digit);
    Arrays.fill(places, 0, digits, 0);
    count(words[0], rows, floor, digit, places);
    int markWords = markWords(rows, digits);
    Arrays.fill(marks, 0, markWords + 1, -1);
    mark(places, digits, marks);
    place(words[0], rows, floor, digit, places, placeOfRow, spare);
    for (int word = 0; word < wordCount; word++) {
      long[] unsorted = words[word];
      if (word > 0) {
        scatter(unsorted, placeOfRow, rows, spare);
      }
      words[word] = spare;
      spare = unsorted;
    }
    int at = out.extend(markBytes(rows, digits));
    Cells.store(marks, 0, markWords, out.bytes(), at, Long.BYTES);
  }

  private static void count(long[] values, int rows, long floor, long digit, int[] counts) {
    for (int row = 0; row < rows; row++) {
      counts[(int) Long.compress(values[row] - floor, digit)]++;
    }
  }

  /** Clears the mark that follows each digit's rows, and turns their count into their start. */
  private static void mark(int[] counts, int digits, long[] marks) {
    for (int digit = 0, start = 0; digit < digits; digit++) {
      int count = counts[digit];
      counts[digit] = start;
      start += count;
      marks[(start + digit) >>> 6] ^= 1L << (start + digit);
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

  private static long digitOf(long kept, int digitBits) {
    return Long.expand(BitStrings.lowBits(digitBits), kept);
  }

  private static long rowMask(int rows) {
    return -1L >>> Long.numberOfLeadingZeros(rows);
  }

  private static int markBytes(int rows, int digits) {
    return Math.ceilDiv(rows + digits - 1, Byte.SIZE);
  }

  private static int markWords(int rows, int digits) {
    return Math.ceilDiv(markBytes(rows, digits), Long.BYTES);
  }

  /** Reads what {@link DenseWords} wrote. */
  static final class Decoder {
    private long[] strayRows = {};
    private long[] strayBits = {};

    /** Fills the words that are used, and moves the input past them all. */
    void read(BlockInput in, Packing packing, boolean[] used, int rows, long[][] words) {
      int digitBits = in.unsigned(1);
      for (int word = 0; word < packing.words() && packing.bits(word) > 0; word++) {
        long all = BitStrings.lowBits(packing.bits(word));
        int strays = (int) in.varint() - 1;
        long kept = strays < 0 ? all : in.word(BlockFormat.bytesOf(packing, word)) & all;
        long floor = strays < 0 ? 0 : in.word(BlockFormat.bytesOf(packing, word));
        long digit = word == 0 ? digitOf(kept, digitBits) : 0;
        int marksAt = in.take(digit == 0 ? 0 : markBytes(rows, 1 << digitBits));
        int bitsAt = in.take(BitStrings.bytes(rows, kept & ~digit));
        strays = Math.max(0, strays);
        int straysAt =
            in.take(
                BitStrings.bytes(strays, rowMask(rows)) + BitStrings.bytes(strays, all & ~kept));
        if (!used[word]) {
          continue;
        }
        if (digit == 0) {
          Arrays.fill(words[word], 0, rows, floor);
        } else {
          readMarks(in.bytes(), marksAt, rows, floor, digit, words[word]);
        }
        BitStrings.addTo(words[word], rows, kept & ~digit, in.bytes(), bitsAt);
        if (strays > 0) {
          addStrays(in.bytes(), straysAt, strays, rowMask(rows), all & ~kept, words[word]);
        }
      }
    }

    private static void readMarks(
        byte[] bytes, int start, int rows, long floor, long digit, long[] words) {
      for (int row = 0, bit = 0; row < rows; bit += Long.SIZE) {
        long ones = Bytes.getLong(bytes, start + (bit >>> 3));
        for (int end = Math.min(rows, row + Long.bitCount(ones)); row < end; row++) {
          words[row] = floor + Long.expand(bit + Long.numberOfTrailingZeros(ones) - row, digit);
          ones &= ones - 1;
        }
      }
    }

    private void addStrays(
        byte[] bytes, int start, int count, long rowMask, long dropped, long[] words) {
      if (strayRows.length < count) {
        strayRows = new long[Batch.capacity(count)];
        strayBits = new long[strayRows.length];
      }
      Arrays.fill(strayRows, 0, count, 0);
      Arrays.fill(strayBits, 0, count, 0);
      int at = BitStrings.addTo(strayRows, count, rowMask, bytes, start);
      BitStrings.addTo(strayBits, count, dropped, bytes, at);
      for (int i = 0; i < count; i++) {
        words[(int) strayRows[i]] += strayBits[i];
      }
    }
  }
}
