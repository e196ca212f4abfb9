package dev.daybreak.engine.spill;

import dev.daybreak.engine.block.BlockReader;
import dev.daybreak.engine.block.BlockWriter;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows on disk, in numbered partitions that keep their order. All writing comes before any reading.
 * A disk fault is a {@link JobException} that blames the machine, not the job.
 */
public final class SpillPartitions implements AutoCloseable {
  private final TaskContext task;
  private final List<Type> types;
  private final BlockFile file;
  private @Nullable BlockWriter writer;

  public SpillPartitions(TaskContext task, List<Type> types, int partitions) {
    this.task = task;
    this.types = types;
    this.file = new BlockFile(task, partitions);
    this.writer = new BlockWriter(types, partitions, file, task);
  }

  /** Adds each row to the partition that {@code partitions} gives for it. */
  public void write(Batch batch, int[] partitions) {
    if (writer == null) {
      throw new IllegalStateException("The spill file is finished");
    }
    writer.write(batch, partitions);
  }

  /** Writes out the last rows and frees the buffers. Reading implies it. */
  public void finish() {
    if (writer != null) {
      writer.flush();
      writer.close();
      writer = null;
    }
  }

  public long rows(int partition) {
    finish();
    return file.rows(partition);
  }

  /** What has reached the disk. */
  public long bytes() {
    return file.bytes();
  }

  int longestBlock() {
    finish();
    return file.longestBlock();
  }

  /** A partition's rows. It may be read many times, and by several streams at once. */
  public BatchStream read(int partition) {
    finish();
    return new BlockReader(types, file.read(partition), task);
  }

  /** Deletes the rows. */
  @Override
  public void close() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
    file.close();
  }
}
