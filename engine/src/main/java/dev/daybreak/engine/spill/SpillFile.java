package dev.daybreak.engine.spill;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.LongTextSplitter;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Type;
import java.util.List;

/** Rows on disk, in order: {@link SpillPartitions} with one partition. */
public final class SpillFile implements AutoCloseable {
  private static final int[] ONLY_PARTITION = new int[Batch.MAX_ROWS];

  private final SpillPartitions rows;
  private final int batchRows;

  public SpillFile(TaskContext task, List<Type> types) {
    rows = new SpillPartitions(task, types, 1);
    batchRows = Batch.rowsFor(types.size());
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

  /** About the most that a reader holds of the file at once. */
  public long bytesPerBatch() {
    long fullBatches = Math.max(1, rowCount() / batchRows);
    return Math.min(rows.bytes() / fullBatches, 2L * LongTextSplitter.MAX_BATCH_BYTES);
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
