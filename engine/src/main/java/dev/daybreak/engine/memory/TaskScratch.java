package dev.daybreak.engine.memory;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;

/**
 * Counts what a task's operators work in and cannot spill: arrays as long as a batch, and the text
 * that expressions make. A wide stage keeps it small by taking short batches. Used by one thread.
 */
public final class TaskScratch {
  private static final long MIN_LIMIT_BYTES = 32 << 20;
  private static final long MIN_ARRAY_BYTES = 1 << 20;
  private static final long MAX_ARRAY_BYTES = 16 << 20;

  private final MemoryPool pool;
  private final Reservation memory;
  private final long limitBytes;
  private int batchRows = Batch.MAX_ROWS;

  private TaskScratch(TaskContext task) {
    pool = task.pool();
    memory = task.newReservation();
    limitBytes = Math.max(MIN_LIMIT_BYTES, pool.slotShareBytes());
  }

  public static TaskScratch of(TaskContext task) {
    return task.once(TaskScratch.class, TaskScratch.class, () -> new TaskScratch(task));
  }

  /** Chooses the length of batches, and reserves what the operators will then need. */
  public void prepare(long bytesPerRow, long otherBytes) {
    long allowed = Math.clamp(pool.slotGuaranteeBytes() / 2, MIN_ARRAY_BYTES, MAX_ARRAY_BYTES);
    batchRows = Batch.rowsWithin(allowed / Math.max(1, bytesPerRow));
    change(batchRows * bytesPerRow + otherBytes);
  }

  /** The most rows that the task's operators should hand each other. */
  public int batchRows() {
    return batchRows;
  }

  /** Whether more may be taken for speed alone. Half of the limit is kept for what must be. */
  public boolean hasRoomFor(long bytes) {
    return memory.bytes() + bytes <= limitBytes / 2;
  }

  /**
   * Records bytes that are about to be taken, or that were given up.
   *
   * @throws JobException past the task's share of the pool
   */
  public void change(long bytes) {
    long wanted = memory.bytes() + bytes;
    if (wanted > limitBytes) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          """
          One stage needs %d MiB for its expressions and columns, and a slot of this worker has %d MiB. \
          Split the query into jobs, or give the workers more --memory for each slot."""
              .formatted(Math.ceilDiv(wanted, 1 << 20), limitBytes >> 20));
    }
    memory.resize(Math.max(0, wanted));
  }
}
