package dev.daybreak.engine.spill;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Type;
import java.util.List;

/** Rows on disk, in order: {@link SpillPartitions} with one partition. */
public final class SpillFile implements AutoCloseable {
  private static final int[] ONLY_PARTITION = new int[Batch.MAX_ROWS];

  /** The objects that decode a column, and that join short blocks of it. */
  private static final long READER_BYTES_PER_COLUMN = 1536;

  private final SpillPartitions rows;
  private final int columns;

  public SpillFile(TaskContext task, List<Type> types) {
    rows = new SpillPartitions(task, types, 1);
    columns = types.size();
  }

  public void write(Batch batch) {
    rows.write(batch, ONLY_PARTITION);
  }

  /** Writes out the last rows and frees the buffers. Reading implies it. */
  public void finish() {
    rows.finish();
  }

  public long rowCount() {
    return rows.rows(0);
  }

  /** About the most that a reader holds at once: a block, its words and its columns. */
  public long readerBytes() {
    return rows.longestBlock()
        + columns * (READER_BYTES_PER_COLUMN + 2L * Long.BYTES * Batch.rowsFor(columns));
  }

  /** The rows, not in the batches that were written. Several streams may be open at once. */
  public BatchStream read() {
    return rows.read(0);
  }

  /** Deletes the rows. */
  @Override
  public void close() {
    rows.close();
  }
}
