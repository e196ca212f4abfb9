package dev.daybreak.engine.memory;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that one operator holds. Used by one thread at a time.
 *
 * <p>An operator that can spill calls {@link #tryResize} once a batch, also when its size has not
 * changed: a refusal is how the pool asks for memory back.
 */
public final class Reservation implements AutoCloseable {
  private static final long MIN_REFUSED_BYTES = 64 << 20;

  /** A pool that is small beside its heap may overrun up to this. */
  private static final long HARMLESS_BYTES = Runtime.getRuntime().maxMemory() / 2;

  /** No holder of arrays that can spill gets more, which keeps them within reach of an int. */
  private static final long MAX_GRANTED_BYTES = 1L << 30;

  private final MemoryPool pool;
  private final boolean shared;
  private final @Nullable TaskContext task;
  private long bytes;

  Reservation(MemoryPool pool, @Nullable TaskContext task, boolean shared) {
    this.shared = shared;
    this.pool = pool;
    this.task = task;
  }

  public long bytes() {
    return bytes;
  }

  /**
   * Asks to hold {@code wantedBytes} in all.
   *
   * @return false, with the reservation unchanged, if the holder should spill instead
   */
  public boolean tryResize(long wantedBytes) {
    if (task != null && !shared) {
      task.checkCancelled();
    }
    if (overruns(wantedBytes - bytes) && wantedBytes <= MemoryPool.ALWAYS_GRANTED_BYTES) {
      throw exhausted(wantedBytes);
    }
    if ((wantedBytes > MAX_GRANTED_BYTES && !shared)
        || (wantedBytes > Math.max(bytes, MemoryPool.ALWAYS_GRANTED_BYTES) && Heap.isFull())
        || !pool.tryChange(bytes, wantedBytes, task)) {
      return false;
    }
    record(wantedBytes);
    return true;
  }

  /**
   * Records memory that cannot be spilled, or that has been given up.
   *
   * @throws JobException if the pool would overflow and this holder has more than half of it, or
   *     its task {@linkplain #overruns overruns}, so that the greedy job fails rather than the
   *     worker or a neighbour
   */
  public void resize(long heldBytes) {
    long growth = heldBytes - bytes;
    if (overruns(growth)
        || (growth > 0
            && heldBytes > Math.max(pool.capacityBytes() / 2, MIN_REFUSED_BYTES)
            && pool.reservedBytes() + growth > pool.capacityBytes())) {
      throw exhausted(heldBytes);
    }
    pool.change(growth);
    record(heldBytes);
  }

  @Override
  public void close() {
    resize(0);
  }

  /**
   * Whether the pool would be clearly over or the heap is full, and this task holds at least half
   * as much as any. Many holders that are each within the rules can add up to that. A task that
   * fails so is tried again, at last with the worker to itself, so its job does not fail for what
   * others hold.
   */
  private boolean overruns(long growth) {
    return growth > 0
        && task != null
        && (pool.reservedBytes() + growth
                > Math.max(pool.capacityBytes() + pool.capacityBytes() / 8, HARMLESS_BYTES)
            || Heap.isFull())
        && pool.isAmongLargest(task, growth);
  }

  private JobException exhausted(long wantedBytes) {
    long needed = task == null ? wantedBytes : task.reservedBytes() + wantedBytes - bytes;
    return new JobException(
        // What is larger than the whole pool would fail alone too, and is not worth a worker's
        // wait.
        wantedBytes > pool.capacityBytes() ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.OUT_OF_MEMORY,
        """
          A task needs %d MiB that it cannot spill, and the worker has %d MiB for all tasks.
          Read fewer columns, shorten the largest values, or give the workers more --memory."""
            .formatted(needed >> 20, pool.capacityBytes() >> 20));
  }

  private void record(long heldBytes) {
    if (task != null && heldBytes != bytes) {
      task.resized(this, bytes, heldBytes);
    }
    bytes = heldBytes;
  }
}
