package dev.daybreak.engine.hash;

import dev.daybreak.engine.memory.Heap;

/**
 * An order of some rows in which each key's lie together.
 *
 * @param order the number of the row at each position
 * @param starts each key's first position, and then the number of rows
 */
@SuppressWarnings("ArrayRecordComponent")
public record Clusters(int[] order, int[] starts) {
  /** Keys keep their order of arrival, and so do the rows of each. */
  public static Clusters of(int[] keyOfRow, int rows, int keys) {
    int[] starts = new int[keys + 1];
    for (int row = 0; row < rows; row++) {
      starts[keyOfRow[row]]++;
    }
    for (int key = 1; key <= keys; key++) {
      starts[key] += starts[key - 1];
    }
    int[] order = Heap.newInts(rows);
    for (int row = rows - 1; row >= 0; row--) {
      order[--starts[keyOfRow[row]]] = row;
    }
    return new Clusters(order, starts);
  }
}
