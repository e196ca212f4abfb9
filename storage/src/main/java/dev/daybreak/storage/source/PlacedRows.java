package dev.daybreak.storage.source;

/** A source that can tell where in their file its rows are, as a table's deletes name them. */
public interface PlacedRows extends RowSource {
  /** The position after the current rows, which are consecutive. The file's first row is at 0. */
  long endPosition();

  @Override
  default void places(long[] places, int rows) {
    long first = endPosition() - rows;
    for (int row = 0; row < rows; row++) {
      places[row] = first + row;
    }
  }
}
