package dev.daybreak.storage.parquet.page;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Which rows of a batch have a value, and where each one's lies among the values. */
final class Presence {
  /** For each wanted row, its value's position. A null row borrows a neighbour's. */
  final int[] positions;

  /** The first {@link #nullCount} are the wanted rows that are null, by place among the wanted. */
  final int[] nullRows;

  int nullCount;

  private final long[] words;
  private final int[] valuesBefore;
  private final boolean[] nulls;
  private int rows;
  private int present;

  Presence(int batchRows) {
    // They are filled a word of rows at a time, also in a shorter batch.
    positions = new int[Math.ceilDiv(batchRows, Long.SIZE) * Long.SIZE];
    nullRows = new int[batchRows];
    words = new long[batchRows / Long.SIZE + 2];
    valuesBefore = new int[words.length];
    nulls = new boolean[batchRows];
  }

  /** Reads the levels of some rows, and returns how many have a value. */
  int read(HybridDecoder levels, int count) {
    levels.readBits(words, count);
    rows = count;
    present = 0;
    for (int word = 0; word * Long.SIZE < count; word++) {
      valuesBefore[word] = present;
      present += Long.bitCount(words[word]);
    }
    return present;
  }

  /**
   * Finds the values of the wanted rows. At least one row must have a value.
   *
   * @param wanted ascending, or null for all
   */
  void locate(int @Nullable [] wanted, int count) {
    if (wanted == null) {
      locateAll();
    } else {
      locateSome(wanted, count);
    }
    for (int i = count - 1; i >= 0 && positions[i] == present; i--) {
      positions[i]--;
    }
  }

  /** The marks of the wanted rows, or null if all have values. */
  boolean @Nullable [] nulls(int count) {
    if (nullCount == 0) {
      return null;
    }
    Arrays.fill(nulls, 0, count, false);
    for (int i = 0; i < nullCount; i++) {
      nulls[nullRows[i]] = true;
    }
    return nulls;
  }

  private void locateAll() {
    int found = 0;
    for (int first = 0; first < rows; first += Long.SIZE) {
      long word = words[first >>> 6];
      int seen = valuesBefore[first >>> 6];
      int length = Math.min(Long.SIZE, rows - first);
      for (long absent = ~word & (-1L >>> -length); absent != 0; absent &= absent - 1) {
        nullRows[found++] = first + Long.numberOfTrailingZeros(absent);
      }
      for (int row = first; row < first + Long.SIZE; row++, word >>>= 1) {
        positions[row] = seen;
        seen += (int) word & 1;
      }
    }
    nullCount = found;
  }

  private void locateSome(int[] wanted, int count) {
    int found = 0;
    for (int i = 0; i < count; i++) {
      int row = wanted[i];
      long word = words[row >>> 6];
      positions[i] = valuesBefore[row >>> 6] + Long.bitCount(word & ((1L << row) - 1));
      nullRows[found] = i;
      found += (int) (~word >>> row) & 1;
    }
    nullCount = found;
  }
}
