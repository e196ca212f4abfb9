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

  private static final int MIN_ROWS = 16;
  private static final int MAX_VALUES = 64 * MAX_ROWS;

  /** How long to make an array for so many rows, so that it is seldom made again. */
  public static int capacity(int rows) {
    return rows <= 1 || rows > MAX_ROWS ? rows : Integer.highestOneBit(rows - 1) << 1;
  }

  /** The power of two to use as a batch's length, where no more than so many rows fit. */
  public static int rowsWithin(long most) {
    return Integer.highestOneBit(Math.clamp(most, MIN_ROWS, MAX_ROWS));
  }

  /** How many rows an operator should give at once, if they have so many columns. */
  public static int rowsFor(int columns) {
    return rowsWithin(MAX_VALUES / Math.max(1, columns));
  }

  public Column column(int index) {
    return columns[index];
  }
}
