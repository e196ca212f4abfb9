package dev.daybreak.storage.parquet;

import dev.daybreak.engine.column.Column;
import org.jspecify.annotations.Nullable;

/** One column of a scan, followed from row group to row group. */
sealed interface ScannedColumn permits FlatColumn, NestedColumn {
  void start(Footer footer, GroupPlan plan);

  /** Passes over the last batch if it was not read, and says how long the next can be. */
  int available();

  void beginBatch(int rows);

  /**
   * Some rows of the batch. It is called at most once for each.
   *
   * @param rows the first {@code count} are those wanted, ascending; null for all
   */
  Column read(int @Nullable [] rows, int count);
}
