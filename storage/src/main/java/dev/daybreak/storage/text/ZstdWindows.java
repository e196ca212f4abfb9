package dev.daybreak.storage.text;

import dev.daybreak.engine.memory.Effort;
import dev.daybreak.engine.memory.Slot;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Shares the memory in which zstd keeps the latest text of each open file. That is outside the
 * heap, so the pool cannot count it. Thread-safe.
 *
 * <p>Invariant: a thread that waits holds no window, so readers never wait for each other in a
 * ring.
 */
public final class ZstdWindows {
  /** The system property that holds a process's share, in bytes. */
  public static final String PROPERTY = "daybreak.zstdBytes";

  static final ZstdWindows OF_PROCESS = new ZstdWindows(Long.getLong(PROPERTY, 272 << 20));

  /** A holder may itself wait, for a table that the waiting task builds. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private static final long CHECK_MILLIS = 50;

  private final long capacityBytes;
  private final Set<Lease> leases = new HashSet<>();
  private long heldBytes;

  ZstdWindows(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long capacityBytes() {
    return capacityBytes;
  }

  synchronized long heldBytes() {
    return heldBytes;
  }

  /** Takes at most the capacity. A task lends its slot while it waits for that. */
  Lease take(long bytes, @Nullable TaskContext task) {
    Lease lease = new Lease(bytes);
    if (tryTake(lease, 0)) {
      return lease;
    }
    Slot slot = task == null ? Slot.OWN : task.slot();
    if (!holdsAny(lease.owner) && slot.lendDuring(() -> await(lease))) {
      return lease;
    }
    throw new JobException(
        ErrorCode.OUT_OF_MEMORY,
        """
        The zstd files that are open at once need over %d MiB for their windows.
        Compress them without --long or --ultra, or give the workers more --memory."""
            .formatted(capacityBytes >> 20));
  }

  private boolean await(Lease lease) {
    long startNanos = System.nanoTime();
    while (!tryTake(lease, CHECK_MILLIS)) {
      Effort.check();
      if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
        return false;
      }
    }
    return true;
  }

  private synchronized boolean tryTake(Lease lease, long waitMillis) {
    try {
      if (heldBytes + lease.bytes > capacityBytes) {
        TimeUnit.MILLISECONDS.timedWait(this, waitMillis);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("Interrupted while waiting for memory");
    }
    if (heldBytes + lease.bytes > capacityBytes) {
      return false;
    }
    heldBytes += lease.bytes;
    return leases.add(lease);
  }

  private synchronized boolean holdsAny(Thread thread) {
    return leases.stream().anyMatch(lease -> lease.owner.equals(thread));
  }

  final class Lease implements AutoCloseable {
    final long bytes;
    private final Thread owner = Thread.currentThread();

    private Lease(long bytes) {
      this.bytes = bytes;
    }

    @Override
    public void close() {
      synchronized (ZstdWindows.this) {
        heldBytes -= leases.remove(this) ? bytes : 0;
        ZstdWindows.this.notifyAll();
      }
    }
  }
}
