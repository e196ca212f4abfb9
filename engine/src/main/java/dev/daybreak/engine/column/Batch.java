package dev.daybreak.engine.column;

import java.util.stream.IntStream;

/**
 * From 1 to {@link #MAX_ROWS} rows, with a column for each output of the operator that made them.
 * Nobody but that operator writes to its arrays.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Batch(int rows, Column[] columns) {
  public static final int MAX_ROWS = 2048;

  /** The number of every row, in order. Nobody writes to it. */
  @SuppressWarnings("MutablePublicArray")
  public static final int[] ALL_ROWS = IntStream.range(0, MAX_ROWS).toArray();

  public Column column(int index) {
    return columns[index];
  }
}
