package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.pack.Fields;
import dev.daybreak.engine.pack.Packing;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Writes a block's packed words in the fewest bits that are cheap to reach, for another machine.
 * See journal/dense-blocks.md.
 *
 * <pre>
 * words = (digitBits:u8 | KEYED:u8 keyField:varint) word*     one for each word that has bits
 * word  = strays:varint [kept floor] [marks | keys] bits [strayRows strayBits]
 * </pre>
 *
 * {@code strays} is 0 for a word that keeps all its bits, and otherwise one more than the number of
 * its {@link Trim}'s strays. Unless {@code digitBits} is 0, the rows are {@linkplain DigitSort
 * sorted} by that many of the first word's lowest kept bits, which only {@code marks} then holds.
 * In a keyed block, {@link RepeatedKeys} holds the kept bits of the key's field. The other parts
 * are {@link BitStrings}.
 */
final class DenseWords {
  /** Sorting saves a row about two bits less than the logarithm of their number. */
  private static final int LEAST_SORTED_ROWS = 48;

  /** A bucket with so many times the mean of rows is mostly one key, which then needs no bits. */
  private static final int HOT_FACTOR = 4;

  private static final int MAX_HOT_BUCKETS = 16;

  private static final int KEYED = 0xFF;

  /** How a word of one block is written. */
  private record Form(long floor, long kept, long dropped, int strays) {}

  private final long[] rowsOfBucket;
  private final int keyField;
  private final Map<Integer, Trims> hotTrims = new HashMap<>();
  private final DigitSort sort = new DigitSort();
  private final RepeatedKeys keys = new RepeatedKeys();
  private Trims commonTrims;
  private long[][] words = {};
  private long[] strayRows = {};
  private long[] strayWords = {};

  /**
   * @param keyColumn the one column that the rows are routed by, or -1
   */
  DenseWords(int buckets, int keyColumn) {
    rowsOfBucket = new long[buckets];
    keyField = keyColumn < 0 ? -1 : keyColumn * Fields.PER_COLUMN + Fields.VALUE;
    commonTrims = new Trims(buckets);
  }

  /** Must follow any change of the packing. */
  void forgetTrims() {
    commonTrims = new Trims(rowsOfBucket.length);
    hotTrims.clear();
  }

  long retainedBytes() {
    return Long.BYTES * ((words.length + 3L) * strayRows.length + rowsOfBucket.length)
        + sort.retainedBytes();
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
    Form[] forms = new Form[packing.bits(0) == 0 ? 0 : packing.words()];
    Arrays.setAll(forms, word -> formOf(packing, trims, word, rows));
    boolean sorts = maySort && rows >= LEAST_SORTED_ROWS && forms.length > 0;
    if (sorts && keyField >= 0 && tryKeyed(packing, forms, rows, out)) {
      return;
    }
    int digitBits = sorts ? Math.min(Long.bitCount(forms[0].kept), DigitSort.bitsFor(rows)) : 0;
    out.putUnsigned(digitBits, 1);
    for (int word = 0; word < forms.length; word++) {
      Form form = forms[word];
      writeHead(packing, word, form, out);
      long digit = word == 0 ? DigitSort.lowest(form.kept, digitBits) : 0;
      if (digit != 0) {
        sort.sort(words, forms.length, 0, rows, form.floor, digit);
        sort.writeMarks(words[0], rows, form.floor, digit, out);
      }
      writeRest(words[word], rows, form, digit, out);
    }
  }

  private boolean tryKeyed(Packing packing, Form[] forms, int rows, BlockOutput out) {
    int keyWord = packing.wordOf(keyField);
    long key = forms[keyWord].kept & bitsOf(packing, keyField);
    if (!keys.gather(words, forms.length, keyWord, rows, forms[keyWord].floor, key, sort)) {
      return false;
    }
    out.putUnsigned(KEYED, 1);
    out.putVarint(keyField);
    for (int word = 0; word < forms.length; word++) {
      writeHead(packing, word, forms[word], out);
      if (word == keyWord) {
        keys.write(rows, key, sort, out);
      }
      writeRest(words[word], rows, forms[word], word == keyWord ? key : 0, out);
    }
    return true;
  }

  private static long bitsOf(Packing packing, int field) {
    return BitStrings.lowBits(packing.width(field)) << packing.shift(field);
  }

  private void makeRoom(Packing packing, int blockRows) {
    if (words.length < packing.words() || strayRows.length < blockRows) {
      int rows = Math.max(strayRows.length, blockRows);
      words = new long[packing.words()][rows];
      strayRows = new long[rows];
      strayWords = new long[rows];
    }
  }

  private Trims trimsOf(int bucket, long allRows) {
    boolean hot =
        rowsOfBucket[bucket] >= Batch.MAX_ROWS
            && rowsOfBucket[bucket] * rowsOfBucket.length >= HOT_FACTOR * allRows
            && (hotTrims.size() < MAX_HOT_BUCKETS || hotTrims.containsKey(bucket));
    return hot ? hotTrims.computeIfAbsent(bucket, _ -> new Trims(1)) : commonTrims;
  }

  private Form formOf(Packing packing, Trims trims, int word, int rows) {
    Trim trim = trims.of(word);
    long all = BitStrings.lowBits(packing.bits(word));
    long dropped = all & ~trim.kept();
    int strays = dropped == 0 ? 0 : countStrays(words[word], rows, trim.floor(), dropped);
    trims.observe(word, strays, rows);
    boolean pays =
        2 * Byte.SIZE * BlockFormat.bytesOf(packing, word) + strays * Long.bitCount(rowMask(rows))
            < (rows - strays) * Long.bitCount(dropped);
    return pays ? new Form(trim.floor(), trim.kept(), dropped, strays) : new Form(0, all, 0, 0);
  }

  private static void writeHead(Packing packing, int word, Form form, BlockOutput out) {
    int bytes = form.dropped == 0 ? 0 : BlockFormat.bytesOf(packing, word);
    out.putVarint(form.dropped == 0 ? 0 : form.strays + 1);
    out.putUnsigned(form.kept, bytes);
    out.putUnsigned(form.floor, bytes);
  }

  private void writeRest(long[] values, int rows, Form form, long written, BlockOutput out) {
    BitStrings.write(values, rows, form.floor, form.kept & ~written, out);
    if (form.strays > 0) {
      listStrays(values, rows, form.floor, form.dropped, strayRows);
      for (int i = 0; i < form.strays; i++) {
        strayWords[i] = values[(int) strayRows[i]];
      }
      BitStrings.write(strayRows, form.strays, 0, rowMask(rows), out);
      BitStrings.write(strayWords, form.strays, form.floor, form.dropped, out);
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

  private static long rowMask(int rows) {
    return -1L >>> Long.numberOfLeadingZeros(rows);
  }

  /** Reads what {@link DenseWords} wrote. */
  static final class Decoder {
    private final RepeatedKeys keys = new RepeatedKeys();
    private long[] strayRows = {};
    private long[] strayBits = {};

    /** Fills the words that are used, and moves the input past them all. */
    void read(BlockInput in, Packing packing, boolean[] used, int rows, long[][] words) {
      int digitBits = in.unsigned(1);
      int keyField = digitBits == KEYED ? (int) in.varint() : -1;
      for (int word = 0; word < packing.words() && packing.bits(word) > 0; word++) {
        long all = BitStrings.lowBits(packing.bits(word));
        int strays = (int) in.varint() - 1;
        long kept = strays < 0 ? all : in.word(BlockFormat.bytesOf(packing, word)) & all;
        long floor = strays < 0 ? 0 : in.word(BlockFormat.bytesOf(packing, word));
        long known = 0;
        if (keyField >= 0 && word == packing.wordOf(keyField)) {
          known = kept & bitsOf(packing, keyField);
          keys.read(in, rows, floor, known, used[word], words[word]);
        } else if (keyField < 0 && word == 0 && digitBits > 0) {
          known = DigitSort.lowest(kept, digitBits);
          int marksAt = in.take(DigitSort.markBytes(rows, known));
          if (used[word]) {
            DigitSort.readMarks(in.bytes(), marksAt, rows, floor, known, words[word]);
          }
        } else if (used[word]) {
          Arrays.fill(words[word], 0, rows, floor);
        }
        int bitsAt = in.take(BitStrings.bytes(rows, kept & ~known));
        strays = Math.max(0, strays);
        int straysAt =
            in.take(
                BitStrings.bytes(strays, rowMask(rows)) + BitStrings.bytes(strays, all & ~kept));
        if (used[word]) {
          BitStrings.addTo(words[word], rows, kept & ~known, in.bytes(), bitsAt);
        }
        if (used[word] && strays > 0) {
          addStrays(in.bytes(), straysAt, strays, rowMask(rows), all & ~kept, words[word]);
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
