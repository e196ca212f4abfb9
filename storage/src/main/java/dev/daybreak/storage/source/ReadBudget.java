package dev.daybreak.storage.source;

import dev.daybreak.storage.store.Caller;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Makes large reads of one kind take turns, so that together they stay within some bytes however
 * many threads there are. One that is larger than that runs alone. Thread-safe.
 *
 * <p>Invariant: a read takes one share at most, and with it waits for no other read.
 */
public final class ReadBudget {
  private final int allKiB;
  private final long freeBytes;
  private final Semaphore leftKiB;
  private final Map<Caller, CompletableFuture<Boolean>> lastInLine = new ConcurrentHashMap<>();

  /** A read of up to {@code freeBytes} is not counted, and never waits. */
  public ReadBudget(long bytes, long freeBytes) {
    this.freeBytes = freeBytes;
    allKiB = Math.clamp(bytes >> 10, 1, Integer.MAX_VALUE);
    leftKiB = new Semaphore(allKiB, true);
  }

  /** A share that holds nothing yet. */
  public Share newShare() {
    return new Share();
  }

  /** Only one read of a caller is in the common queue, so callers take turns. */
  private void acquireInTurn(int kiB) {
    Caller caller = Caller.current();
    var served = new CompletableFuture<Boolean>();
    CompletableFuture<Boolean> earlier = lastInLine.put(caller, served);
    try {
      if (earlier != null) {
        earlier.join();
      }
      leftKiB.acquireUninterruptibly(kiB);
    } finally {
      lastInLine.remove(caller, served);
      served.complete(true);
    }
  }

  /** What one read holds. */
  public final class Share implements AutoCloseable {
    private int heldKiB;

    private Share() {}

    /** Waits for so many bytes, unless it holds some already. */
    public void take(long bytes) {
      if (heldKiB == 0 && bytes > freeBytes) {
        heldKiB = Math.clamp(bytes >> 10, 1, allKiB);
        acquireInTurn(heldKiB);
      }
    }

    @Override
    public void close() {
      leftKiB.release(heldKiB);
      heldKiB = 0;
    }
  }
}
