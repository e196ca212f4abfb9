package dev.daybreak.storage.source;

import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.RowPlace;
import org.jspecify.annotations.Nullable;

/** Reads pieces of files of one format, a batch at a time, decoding only what it is asked for. */
public interface RowSource extends AutoCloseable {
  /** Starts on a piece, once the one before is exhausted. */
  void open(FilePiece piece);

  /** Moves to the next rows and says how many they are: at most a batch, and 0 at the end. */
  int advance();

  /** Whether the file's statistics show that every current row passes the scan's filters. */
  boolean allPass();

  /**
   * One column of the current rows, asked for at most once. It is lent until the next advance.
   *
   * @param column a position in {@link ScanRequest#columns}
   * @param rows the first {@code count} are the rows wanted, ascending; null for all
   */
  Column read(int column, int @Nullable [] rows, int count);

  /** The {@link RowPlace#PLACE} of each of the current rows, which are so many. */
  void places(long[] places, int rows);

  @Override
  void close();
}
