package dev.daybreak.storage.parquet;

import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.parquet.page.Windows;

/**
 * What the columns of one scan share.
 *
 * @param strict whether a statement has declared the types, which Spark's reader only widens
 * @param batchRows the most values that a column decodes at once
 */
record ScanContext(
    TableSchema.Origin origin,
    boolean strict,
    ChunkShelf shelf,
    TaskContext task,
    Reservation buffers,
    Windows windows,
    int batchRows) {
  /** Whether the table's types were inferred, and so must not change any value. */
  boolean inferred() {
    return origin != TableSchema.Origin.DECLARED;
  }
}
