package dev.daybreak.storage.store;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.Abortable;

/**
 * Breaks off a read that stands still for far longer than reads usually wait, so that its rest is
 * asked for on another connection. One slow server, or a few lost packets, would otherwise hold a
 * scan up until the socket times out.
 *
 * <p>Invariant: at most one read in twenty is broken off, so a store that is slow for all gets
 * hardly more load. But a slow server may have all of those, and what it had sent is lost. So after
 * a break that did not help, the next must wait for far more reads.
 */
final class StalledReads {
  private static final long LEAST_SILENCE_NANOS = 400_000_000;
  private static final int TIMES_THE_USUAL_WAIT = 8;
  private static final int READS_IN_MEAN = 16;
  private static final int READS_FOR_A_BREAK = 20;
  private static final int READS_FOR_A_VAIN_BREAK = 500;
  private static final int MOST_BREAKS_SAVED = 4;
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().daemon().name("read-watch").factory());

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private long usualWaitNanos;

  /** In reads. */
  private int credit;

  /** Follows one request, on its thread. */
  final class Watch implements AutoCloseable {
    private final boolean mayBreak;
    private final long startNanos = System.nanoTime();
    private volatile long movedNanos = startNanos;
    private volatile int received;
    private @Nullable Future<?> nextLook;
    private boolean closed;
    private boolean broken;

    private Watch(boolean mayBreak) {
      this.mayBreak = mayBreak;
    }

    void sending(Abortable request) {
      if (mayBreak) {
        look(request);
      }
    }

    private synchronized void look(Abortable request) {
      if (closed) {
        return;
      }
      long left = movedNanos + silenceNanos() - System.nanoTime();
      if (left > 0) {
        nextLook = TIMER.schedule(() -> look(request), left, TimeUnit.NANOSECONDS);
      } else if (trySpend()) {
        broken = true;
        request.abort();
      }
    }

    void answered() {
      movedNanos = System.nanoTime();
      waited(movedNanos - startNanos);
    }

    /** Takes how many bytes have come in all. */
    void received(int bytes) {
      received = bytes;
      movedNanos = System.nanoTime();
    }

    int received() {
      return received;
    }

    synchronized boolean isBroken() {
      return broken;
    }

    @Override
    public synchronized void close() {
      closed = true;
      if (nextLook != null) {
        nextLook.cancel(false);
      }
    }
  }

  Watch watch(boolean mayBreak) {
    return new Watch(mayBreak);
  }

  /** Call when the rest of a read that was broken off has come, or failed. */
  synchronized void judgeBreak(boolean came, long tookNanos) {
    if (!came || tookNanos > silenceNanos()) {
      credit = -READS_FOR_A_VAIN_BREAK;
    }
  }

  private synchronized long silenceNanos() {
    return Math.max(LEAST_SILENCE_NANOS, TIMES_THE_USUAL_WAIT * usualWaitNanos);
  }

  private synchronized void waited(long nanos) {
    usualWaitNanos += (nanos - usualWaitNanos) / READS_IN_MEAN;
    credit = Math.min(MOST_BREAKS_SAVED * READS_FOR_A_BREAK, credit + 1);
  }

  private synchronized boolean trySpend() {
    boolean enough = credit >= READS_FOR_A_BREAK;
    credit -= enough ? READS_FOR_A_BREAK : 0;
    return enough;
  }
}
