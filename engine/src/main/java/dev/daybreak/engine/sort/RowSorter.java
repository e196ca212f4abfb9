package dev.daybreak.engine.sort;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.memory.Effort;
import dev.daybreak.engine.memory.Heap;
import java.util.Arrays;

/**
 * Sorts the numbers of rows in memory, without moving the rows.
 *
 * <p>It squeezes the bits in which the keys differ, and the row's number, into one long for each
 * row, and sorts those by radix. Where the keys had more bits than fitted, each stretch of ties is
 * sorted in the same way by what is left. So later keys are read only for rows that need them.
 */
public final class RowSorter {
  /** For the row numbers, the packed keys and the space that sorting them takes. */
  static final int BYTES_PER_ROW = Integer.BYTES + 2 * Long.BYTES;

  private static final int MAX_COMPARED_ROWS = 3;

  private final RowOrder order;
  private final Column[] columns;
  private final KeyWords[] keys;
  private final int[] rows;
  private final long[] packed;
  private final long[] scratch;
  private final int rowBits;
  private final Effort effort = new Effort();
  private final RadixSort radix = new RadixSort();

  // The first word that the last packing did not take in full.
  private int nextKey;
  private int nextWord;

  public RowSorter(RowOrder order, Column[] columns, int count) {
    this(order, columns, count, Heap.newLongs(count), Heap.newLongs(count));
  }

  /** Works in two arrays that are at least {@code count} long. */
  RowSorter(RowOrder order, Column[] columns, int count, long[] packed, long[] scratch) {
    this.order = order;
    this.columns = columns;
    keys = new KeyWords[order.size()];
    Arrays.setAll(keys, i -> new KeyWords(order.key(i), columns[order.key(i).position()], count));
    rows = Heap.newInts(count);
    this.packed = packed;
    this.scratch = scratch;
    rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
  }

  /** The rows' numbers, in order. */
  public int[] sort() {
    for (int row = 0; row < rows.length; row++) {
      rows[row] = row;
    }
    sort(0, rows.length, 0, 0);
    return rows;
  }

  /** Sorts a stretch of rows that tie on everything before a word of a key. */
  private void sort(int start, int end, int firstKey, int firstWord) {
    int from = start;
    int to = end;
    int key = firstKey;
    int word = firstWord;
    while (to - from > MAX_COMPARED_ROWS) {
      int bits = pack(from, to, key, word);
      if (bits == 0) {
        return;
      }
      key = nextKey;
      word = nextWord;
      sortPacked(from, to, bits);
      if (key == keys.length) {
        return;
      }
      // A stretch of over half is left to this loop, so that the recursion stays shallow.
      int limit = to;
      int half = (to - from) / 2;
      int first = from;
      to = from;
      while ((first = firstTie(first, limit)) < limit) {
        int after = endOfTies(first, limit);
        if (after - first > half) {
          from = first;
          to = after;
        } else {
          sort(first, after, key, word);
        }
        first = after;
      }
    }
    insertionSort(from, to, key);
  }

  private int firstTie(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      if ((packed[i] ^ packed[i - 1]) >>> rowBits == 0) {
        return i - 1;
      }
    }
    return to;
  }

  private int endOfTies(int first, int to) {
    int after = first + 2;
    while (after < to && (packed[after] ^ packed[first]) >>> rowBits == 0) {
      after++;
    }
    return after;
  }

  /** Packs as many telling bits as fit, and returns their number. */
  private int pack(int from, int to, int firstKey, int firstWord) {
    int room = Math.min(Long.SIZE - 1 - rowBits, RadixSort.tellingBits(to - from));
    int used = 0;
    nextKey = firstKey;
    nextWord = firstWord;
    Arrays.fill(packed, from, to, 0);
    while (nextKey < keys.length && used < room && (used == 0 || nextKey < order.stated())) {
      effort.spend(to - from);
      KeyWords words = keys[nextKey];
      words.load(nextWord, rows, from, to, scratch);
      int bits = words.wasText() ? keepVaryingBits(from, to) : subtractLeast(from, to);
      int taken = Math.min(bits, room - used);
      append(from, to, taken, bits - taken);
      used += taken;
      if (taken < bits) {
        break;
      }
      nextKey += words.wasLast() ? 1 : 0;
      nextWord = words.wasLast() ? 0 : nextWord + 1;
    }
    return used;
  }

  private int subtractLeast(int from, int to) {
    long[] words = scratch;
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      least = Math.min(least, words[i]);
      most = Math.max(most, words[i]);
    }
    for (int i = from; i < to; i++) {
      words[i] -= least;
    }
    return Long.SIZE - Long.numberOfLeadingZeros(most - least);
  }

  /** Drops the bits on which all words agree: a common prefix, and half of every digit. */
  private int keepVaryingBits(int from, int to) {
    long[] words = scratch;
    long first = words[from];
    long varying = 0;
    for (int i = from; i < to; i++) {
      varying |= words[i] ^ first;
    }
    for (int i = from; i < to; i++) {
      words[i] = Long.compress(words[i] ^ Long.MIN_VALUE, varying);
    }
    return Long.bitCount(varying);
  }

  private void append(int from, int to, int bits, int dropped) {
    long[] words = scratch;
    long[] target = packed;
    for (int i = from; bits > 0 && i < to; i++) {
      target[i] = target[i] << bits | words[i] >>> dropped;
    }
  }

  private void sortPacked(int from, int to, int bits) {
    long[] values = packed;
    int shift = rowBits;
    for (int i = from; i < to; i++) {
      values[i] = values[i] << shift | rows[i];
    }
    if (!ascend(values, from, to)) {
      radix.sort(values, scratch, from, to, shift, bits);
    }
    int mask = (1 << shift) - 1;
    for (int i = from; i < to; i++) {
      rows[i] = (int) values[i] & mask;
    }
  }

  /** The rows of a second window often come in the order that it needs. */
  private static boolean ascend(long[] values, int from, int to) {
    int at = from + 1;
    while (at < to && values[at - 1] < values[at]) {
      at++;
    }
    return at >= to;
  }

  private void insertionSort(int from, int to, int key) {
    for (int i = from + 1; i < to; i++) {
      int row = rows[i];
      int at = i;
      for (; at > from && order.compareFrom(key, columns, rows[at - 1], columns, row) > 0; at--) {
        rows[at] = rows[at - 1];
      }
      rows[at] = row;
    }
  }
}
