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
  private final MemoryPool pool;
  private final @Nullable TaskContext task;
  private long bytes;

  Reservation(MemoryPool pool, @Nullable TaskContext task) {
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
    if (task != null) {
      task.checkCancelled();
    }
    if (!pool.tryChange(bytes, wantedBytes, task)) {
      return false;
    }
    record(wantedBytes);
    return true;
  }

  /**
   * Records memory that cannot be spilled, or that has been given up.
   *
   * @throws JobException if the pool would overflow and this holder has more than half of it, so
   *     that the greedy job fails rather than the worker or a neighbour
   */
  public void resize(long heldBytes) {
    long growth = heldBytes - bytes;
    if (growth > 0
        && heldBytes > Math.max(pool.capacityBytes() / 2, 64 * MemoryPool.ALWAYS_GRANTED_BYTES)
        && pool.reservedBytes() + growth > pool.capacityBytes()) {
      throw new JobException(
          ErrorCode.OUT_OF_MEMORY,
          """
          An operator needs %d MiB that it cannot spill, and the worker has %d MiB for all tasks.
          Shorten the largest values, or give the workers more --memory."""
              .formatted(heldBytes >> 20, pool.capacityBytes() >> 20));
    }
    pool.change(growth);
    record(heldBytes);
  }

  @Override
  public void close() {
    resize(0);
  }

  private void record(long heldBytes) {
    if (task != null && heldBytes != bytes) {
      task.resized(this, bytes, heldBytes);
    }
    bytes = heldBytes;
  }
}
