package dev.daybreak.storage.scan;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.FieldIds;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.RowLineage;
import dev.daybreak.plan.table.SnapshotEntry;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.source.PlacedRows;
import dev.daybreak.storage.source.RowSource;
import dev.daybreak.storage.source.ScanRequest;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The rows of files, less those that their table has deleted, and with their numbers. */
final class UndeletedRows implements RowSource {
  private final PlacedRows source;
  private final PositionDeletes deletes;
  private final EqualityDeletes byKeys;
  private final int[] kept = new int[Batch.MAX_ROWS];
  private final int[] picked = new int[Batch.MAX_ROWS];
  private final int numberColumn;
  private final boolean testsNumbers;
  private final long[] numbers;
  private final int idColumn;
  private final int sequenceColumn;
  private @Nullable RowLineage lineage;
  private BitSet deleted = new BitSet();

  /** The number of the file's first row. */
  private long firstInFile;

  /** The position in the file of the first of the source's current rows. */
  private long firstInBatch;

  /** Whether any of the source's current rows is deleted. */
  private boolean thinned;

  /** The source has all of the request's columns but any {@link RowEdit#ROW}, which is last. */
  UndeletedRows(
      PlacedRows source, ScanRequest request, PositionDeletes deletes, EqualityDeletes byKeys) {
    numberColumn =
        request.columns().stream().anyMatch(Scanner::isNumber) ? request.columns().size() - 1 : -1;
    testsNumbers = Exprs.symbols(request.filters()).stream().anyMatch(Scanner::isNumber);
    numbers = new long[numberColumn < 0 ? 0 : Batch.MAX_ROWS];
    idColumn = placeOf(RowLineage.ID, request);
    sequenceColumn = placeOf(RowLineage.SEQUENCE, request);
    this.byKeys = byKeys;
    this.source = source;
    this.deletes = deletes;
  }

  /** Negative unless the request has this column of {@link RowLineage}. */
  static int placeOf(TableOutput.Column column, ScanRequest request) {
    return request.schema().fieldIds() instanceof FieldIds ids
            && ids.columns().get(column.id()) instanceof String name
        ? request.columns().stream().map(Symbol::name).toList().indexOf(name)
        : -1;
  }

  @Override
  public void open(FilePiece piece) {
    lineage = piece.file().entry() instanceof SnapshotEntry entry ? entry.lineage() : null;
    deleted = deletes.of(piece.file());
    byKeys.forEachIn(piece, position -> deletes.delete(position, piece.file()));
    source.open(piece);
    firstInFile = numberColumn < 0 ? 0 : piece.file().numbers().first();
  }

  @Override
  public int advance() {
    for (int rows; (rows = source.advance()) > 0; ) {
      int count = deleted.isEmpty() ? rows : keep(source.endPosition() - rows, rows);
      if (count > 0) {
        thinned = count < rows;
        firstInBatch = source.endPosition() - rows;
        return count;
      }
    }
    return 0;
  }

  private int keep(long first, int rows) {
    int from = (int) Math.min(first, deleted.length());
    long[] words = deleted.get(from, (int) Math.min(first + rows, deleted.length())).toLongArray();
    if (words.length == 0) {
      return rows;
    }
    int count = 0;
    for (int start = 0; start < rows; start += Long.SIZE) {
      long left = start / Long.SIZE < words.length ? ~words[start / Long.SIZE] : -1;
      left &= -1L >>> Math.max(0, start + Long.SIZE - rows);
      for (; left != 0; left &= left - 1) {
        kept[count++] = start + Long.numberOfTrailingZeros(left);
      }
    }
    return count;
  }

  @Override
  public void places(long[] places, int rows) {
    for (int row = 0; row < rows; row++) {
      places[row] = firstInBatch + (thinned ? kept[row] : row);
    }
  }

  @Override
  public boolean allPass() {
    return !testsNumbers && source.allPass();
  }

  @Override
  public Column read(int column, int @Nullable [] rows, int count) {
    if (!thinned || rows == null) {
      return readAt(column, thinned ? kept : rows, count);
    }
    for (int i = 0; i < count; i++) {
      picked[i] = kept[rows[i]];
    }
    return readAt(column, picked, count);
  }

  private Column readAt(int column, int @Nullable [] rows, int count) {
    if (column != numberColumn) {
      Column stored = source.read(column, rows, count);
      if (lineage == null || (column != idColumn && column != sequenceColumn)) {
        return stored;
      }
      long[] values = new long[count];
      boolean[] nulls = stored.nulls();
      for (int i = 0; i < count; i++) {
        if (nulls == null || !nulls[i]) {
          values[i] = ((LongColumn) stored).values()[i];
        } else {
          values[i] =
              column == idColumn
                  ? lineage.firstId() + firstInBatch + (rows == null ? i : rows[i])
                  : lineage.sequence();
        }
      }
      return new LongColumn(values, null);
    }
    for (int i = 0; i < count; i++) {
      numbers[i] = firstInFile + firstInBatch + (rows == null ? i : rows[i]);
    }
    return new LongColumn(numbers, null);
  }

  @Override
  public void close() {
    source.close();
    deletes.close();
    byKeys.close();
  }
}
