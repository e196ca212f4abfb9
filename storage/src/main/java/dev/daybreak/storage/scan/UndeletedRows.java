package dev.daybreak.storage.scan;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.storage.parquet.ParquetSource;
import dev.daybreak.storage.source.RowSource;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The rows of Parquet files, less those that their table has deleted. */
final class UndeletedRows implements RowSource {
  private final ParquetSource source;
  private final PositionDeletes deletes;
  private final EqualityDeletes byKeys;
  private final int[] kept = new int[Batch.MAX_ROWS];
  private final int[] picked = new int[Batch.MAX_ROWS];
  private BitSet deleted = new BitSet();

  /** Whether any of the source's current rows is deleted. */
  private boolean thinned;

  UndeletedRows(ParquetSource source, PositionDeletes deletes, EqualityDeletes byKeys) {
    this.byKeys = byKeys;
    this.source = source;
    this.deletes = deletes;
  }

  @Override
  public void open(FilePiece piece) {
    deleted = deletes.of(piece.file());
    byKeys.forEachIn(piece, position -> deletes.delete(position, piece.file()));
    source.open(piece);
  }

  @Override
  public int advance() {
    for (int rows; (rows = source.advance()) > 0; ) {
      int count = deleted.isEmpty() ? rows : keep(source.endPosition() - rows, rows);
      if (count > 0) {
        thinned = count < rows;
        return count;
      }
    }
    return 0;
  }

  private int keep(long first, int rows) {
    int count = 0;
    int end = deleted.length();
    for (int row = 0; row < rows; row++) {
      kept[count] = row;
      count += first + row < end && deleted.get((int) first + row) ? 0 : 1;
    }
    return count;
  }

  @Override
  public boolean allPass() {
    return source.allPass();
  }

  @Override
  public Column read(int column, int @Nullable [] rows, int count) {
    if (!thinned || rows == null) {
      return source.read(column, thinned ? kept : rows, count);
    }
    for (int i = 0; i < count; i++) {
      picked[i] = kept[rows[i]];
    }
    return source.read(column, picked, count);
  }

  @Override
  public void close() {
    source.close();
    deletes.close();
    byKeys.close();
  }
}
