package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.ValueOrder;
import dev.daybreak.plan.Symbol;
import java.util.Arrays;
import java.util.List;

/**
 * The runs of rows with equal keys: partitions, or groups of peers. It reads ahead as far as the
 * end of the batch's last run, however long that is, and remembers only where runs begin.
 */
final class Runs {
  /** For each row of the batch, its run's first position, and the position after its last. */
  final long[] starts = new long[Batch.MAX_ROWS];

  final long[] ends = new long[Batch.MAX_ROWS];

  private final RowReader keys;
  private final long rowCount;
  private final int scanRows;
  private final long[] differs = new long[Batch.MAX_ROWS];
  private final long[] boundaries = new long[Batch.MAX_ROWS];

  // Of the batch: 1 at each row that begins a run, and the positions between its runs.
  private final byte[] begins = new byte[Batch.MAX_ROWS];
  private final long[] edges = new long[Batch.MAX_ROWS + 2];

  private int boundaryCount;
  private int boundariesUsed;

  /** Every boundary up to this position has been found. */
  private long scanned;

  private long start;
  private long end;

  Runs(OrderedRows rows, List<Symbol> keySymbols) {
    keys = rows.reader(keySymbols);
    rowCount = rows.count();
    scanRows = Math.max(2, rows.batchRows());
    scanned = keySymbols.isEmpty() ? rowCount : 0;
  }

  /** Moves to the next batch. */
  void advance(long first, int count) {
    if (first + count <= end) {
      Arrays.fill(starts, 0, count, start);
      Arrays.fill(ends, 0, count, end);
      return;
    }
    // A loop over each run's rows would mispredict its end, and most runs are short.
    Arrays.fill(begins, 0, count, (byte) 0);
    edges[0] = start;
    edges[1] = end;
    for (int edge = 2; end < first + count; edge++) {
      begins[(int) (end - first)] = 1;
      start = end;
      end = nextBoundary();
      edges[edge] = end;
    }
    for (int row = 0, run = 0; row < count; row++) {
      run += begins[row];
      starts[row] = edges[run];
      ends[row] = edges[run + 1];
    }
  }

  private long nextBoundary() {
    while (boundariesUsed == boundaryCount) {
      if (scanned >= rowCount - 1) {
        return rowCount;
      }
      scan();
    }
    return boundaries[boundariesUsed++];
  }

  private void scan() {
    int count = (int) Math.min(scanRows, rowCount - scanned);
    Arrays.fill(differs, 0, count, 0);
    for (Column column : keys.range(scanned, count)) {
      markChanges(column, count);
    }
    int found = 0;
    for (int row = 1; row < count; row++) {
      boundaries[found] = scanned + row;
      found += (int) ((differs[row] | -differs[row]) >>> 63);
    }
    boundaryCount = found;
    boundariesUsed = 0;
    scanned += count - 1;
  }

  private void markChanges(Column column, int count) {
    boolean[] nulls = column.nulls();
    for (int row = 1; nulls != null && row < count; row++) {
      differs[row] |= nulls[row] != nulls[row - 1] ? 1 : 0;
    }
    if (column instanceof LongColumn(var values, _)) {
      for (int row = 1; row < count; row++) {
        differs[row] |= values[row] ^ values[row - 1];
      }
      return;
    }
    int[] codes = column instanceof DictionaryColumn coded ? coded.codes() : null;
    for (int row = 1; row < count; row++) {
      if (differs[row] == 0
          && (codes == null || codes[row] != codes[row - 1])
          && !column.isNull(row)) {
        differs[row] = ValueOrder.compare(column, row - 1, column, row, false);
      }
    }
  }
}
