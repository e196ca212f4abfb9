package dev.daybreak.engine.spill;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.hash.KeyHash;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Type;
import java.util.List;

/**
 * Rows on disk, cut by a hash of their keys so that each partition can be finished alone. A
 * partition that is still too large is cut again at the next depth, by an unrelated hash.
 */
public final class HashSpill implements AutoCloseable {
  public static final int PARTITIONS = 32;

  private final SpillPartitions partitions;
  private final KeyHash hash;
  private final int[] partitionOfRow = new int[Batch.MAX_ROWS];

  public HashSpill(TaskContext task, List<Type> types, int[] keyPositions, int depth) {
    partitions = new SpillPartitions(task, types, PARTITIONS);
    hash = new KeyHash(keyPositions, depth + 1);
  }

  public void write(Batch batch) {
    KeyHash.toBuckets(hash.hash(batch), batch.rows(), PARTITIONS, partitionOfRow);
    partitions.write(batch, partitionOfRow);
  }

  /** Writes all that is left of a stream. */
  public void writeAll(BatchStream rows) {
    for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
      write(batch);
    }
  }

  /** Frees the write buffers. */
  public void finish() {
    partitions.finish();
  }

  public long rows(int partition) {
    return partitions.rows(partition);
  }

  public BatchStream read(int partition) {
    return partitions.read(partition);
  }

  @Override
  public void close() {
    partitions.close();
  }
}
