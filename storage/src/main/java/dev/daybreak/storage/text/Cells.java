package dev.daybreak.storage.text;

import dev.daybreak.engine.column.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A batch of records, as the text of each wanted field. */
final class Cells {
  /** The length of a field that is null or absent. */
  static final int NULL = -1;

  private static final int MAX_CELLS = 1 << 18;

  final int capacity;

  /** By column, then by row. */
  final List<int[]> starts = new ArrayList<>();

  final List<int[]> lengths = new ArrayList<>();

  /** Where each record starts in its file. */
  final long[] offsets;

  byte[] bytes = {};

  /** Whether they are of a CSV file whose delimiter is the semicolon. */
  boolean semicolons;

  /**
   * Cells for so many columns, and for as many rows as {@code mostColumns} would leave room for.
   */
  Cells(int columns, int mostColumns) {
    capacity = Math.clamp(MAX_CELLS / Math.max(1, mostColumns), 1, Batch.MAX_ROWS);
    offsets = new long[capacity];
    widen(columns);
  }

  /** Adds columns, all null, until there are so many. */
  void widen(int columns) {
    while (starts.size() < columns) {
      starts.add(new int[capacity]);
      lengths.add(new int[capacity]);
      Arrays.fill(lengths.getLast(), NULL);
    }
  }

  void clear() {
    for (int[] column : lengths) {
      Arrays.fill(column, NULL);
    }
  }
}
