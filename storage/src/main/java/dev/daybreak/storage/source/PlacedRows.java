package dev.daybreak.storage.source;

/** A source that can tell where in their file its rows are, as a table's deletes name them. */
public interface PlacedRows extends RowSource {
  /** The position after the current rows, which are consecutive. The file's first row is at 0. */
  long endPosition();

  @Override
  default long placeOf(int row, int rows) {
    return endPosition() - rows + row;
  }
}
