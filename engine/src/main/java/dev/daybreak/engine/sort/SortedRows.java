package dev.daybreak.engine.sort;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import org.jspecify.annotations.Nullable;

/** What a {@link Sorter} has made of its input. It lasts until the sorter is closed. */
public sealed interface SortedRows {
  /** The rows in order. It may be called once. */
  BatchStream stream();

  /**
   * Rows that stay where they are.
   *
   * @param order the number of the row at each position
   */
  @SuppressWarnings("ArrayRecordComponent")
  record InMemory(Column[] columns, int[] order) implements SortedRows {
    @Override
    public BatchStream stream() {
      return new BatchStream() {
        private final BatchGatherer gatherer = new BatchGatherer(columns.length);
        private final int[] rows = new int[Math.min(order.length, Batch.rowsFor(columns.length))];
        private int emitted;

        @Override
        public @Nullable Batch next() {
          int count = Math.min(rows.length, order.length - emitted);
          if (count == 0) {
            return null;
          }
          System.arraycopy(order, emitted, rows, 0, count);
          emitted += count;
          return gatherer.gather(columns, rows, count);
        }

        @Override
        public void close() {}
      };
    }
  }

  /**
   * Rows that are merged from disk as they are read.
   *
   * @param batchRows how many of them are small enough to copy at once
   */
  record Merged(BatchStream stream, long rowCount, int batchRows) implements SortedRows {}
}
