package dev.daybreak.engine.sort;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.spill.SpillFile;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs a stretch at a time, with no heap and no comparison for each row.
 *
 * <p>Among the runs' current batches, take the one that ends first. No unread row can come before
 * its last, so all current rows up to that one are next, and {@link RowSorter} orders them.
 */
final class RunMerge implements BatchStream {
  private static final class Cursor {
    final BatchStream run;
    Batch batch = new Batch(0, new Column[0]);
    int row;

    Cursor(BatchStream run) {
      this.run = run;
    }

    /** Returns false, and closes the run, at its end. */
    boolean refill() {
      if (row < batch.rows()) {
        return true;
      }
      Batch next = run.next();
      if (next == null) {
        run.close();
        return false;
      }
      batch = next;
      row = 0;
      return true;
    }

    int lastRow() {
      return batch.rows() - 1;
    }
  }

  private final List<Cursor> cursors = new ArrayList<>();
  private final RowOrder order;
  private final RowBuffer stretch;
  private final BatchGatherer slicer;
  private final Reservation memory;
  private final long bytesPerCursor;
  private final int wantedRows;
  private @Nullable BatchStream sorted;

  /** It sorts at least {@code wantedRows} at a time. */
  RunMerge(
      List<SpillFile> runs, List<Type> types, RowOrder order, int wantedRows, TaskContext task) {
    this.wantedRows = wantedRows;
    this.order = order;
    bytesPerCursor = bytesPerCursor(runs);
    memory = task.newReservation();
    memory.resize(runs.size() * bytesPerCursor);
    runs.forEach(run -> cursors.add(new Cursor(run.read())));
    stretch = RowBuffer.keepingDictionaries(types);
    slicer = new BatchGatherer(types.size());
  }

  /** About the most that a merge of some of these runs takes for each: a reader, and its copy. */
  static long bytesPerRun(List<SpillFile> runs) {
    return 2 * bytesPerCursor(runs);
  }

  private static long bytesPerCursor(List<SpillFile> runs) {
    return runs.stream().mapToLong(SpillFile::readerBytes).max().orElse(0);
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = sorted == null ? null : sorted.next();
    if (batch != null) {
      return batch;
    }
    stretch.clear();
    while (stretch.rowCount() < wantedRows) {
      cursors.removeIf(cursor -> !cursor.refill());
      if (cursors.isEmpty()) {
        break;
      }
      takeUpToFirstEnd();
    }
    memory.resize(stretch.retainedBytes() + cursors.size() * bytesPerCursor);
    Column[] columns = stretch.columns();
    int[] rows = new RowSorter(order, columns, stretch.rowCount()).sort();
    sorted = new SortedRows.InMemory(columns, rows).stream();
    return sorted.next();
  }

  @Override
  public void close() {
    cursors.forEach(cursor -> cursor.run.close());
    cursors.clear();
    memory.close();
  }

  private void takeUpToFirstEnd() {
    Cursor first = cursors.getFirst();
    for (Cursor cursor : cursors) {
      first = isAfterEndOf(first, cursor, cursor.lastRow()) ? first : cursor;
    }
    for (Cursor cursor : cursors) {
      int from = cursor.row;
      int to = cursor.batch.rows();
      while (from < to) {
        int middle = (from + to) >>> 1;
        if (isAfterEndOf(first, cursor, middle)) {
          to = middle;
        } else {
          from = middle + 1;
        }
      }
      if (to > cursor.row) {
        stretch.append(slicer.slice(cursor.batch.columns(), cursor.row, to - cursor.row));
        cursor.row = to;
      }
    }
  }

  private boolean isAfterEndOf(Cursor first, Cursor cursor, int row) {
    return order.compare(cursor.batch.columns(), row, first.batch.columns(), first.lastRow()) > 0;
  }
}
