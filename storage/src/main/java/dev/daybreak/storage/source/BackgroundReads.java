package dev.daybreak.storage.source;

import dev.daybreak.engine.memory.Billing;
import dev.daybreak.engine.memory.Slot;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Use;
import dev.daybreak.storage.store.Caller;
import dev.daybreak.storage.store.StoreException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that wait for the store, so that slots do not.
 *
 * <p>Invariant: work on these threads never waits for other work on them.
 */
public final class BackgroundReads {
  static final int THREADS = 64;
  private static final long BRIEF_WAIT_MILLIS = 3;
  private static final long CANCEL_CHECK_MILLIS = 50;

  /** A read that was asked for ahead of need seldom keeps a task waiting for so many checks. */
  private static final int POLLS_OF_STALL = 8;

  /** For so long a caller's reads may keep later callers from every thread. */
  private static final long LONG_BUSY_NANOS = 5_000_000_000L;

  /** Of two series of reads, the one that began a second earlier has a start of a thousand. */
  private static final long NANOS_PER_READ_OF_SERIES = 1_000_000;

  /** The time at which the next read of a series counts as having been asked for. */
  private static final ScopedValue<AtomicLong> SERIES = ScopedValue.newInstance();

  /** Its threads end when they are idle, so it needs no closing. */
  public static final Executor EXECUTOR = Billing.through(start());

  private BackgroundReads() {}

  private static Executor start() {
    var threads = new ReadThreads(THREADS, LONG_BUSY_NANOS);
    return work -> threads.execute(Caller.current(), askedNanos(), work);
  }

  private static long askedNanos() {
    long now = System.nanoTime();
    return SERIES.isBound()
        ? now + Math.min(0, SERIES.get().getAndAdd(NANOS_PER_READ_OF_SERIES) - now)
        : now;
  }

  /**
   * Does work that is of no use until its last read has ended. Its reads pass those of work that
   * began later, so of a burst the first ends early, and not all at the end.
   */
  public static <T> T asSeries(Supplier<T> work) {
    return ScopedValue.where(SERIES, new AtomicLong(System.nanoTime())).call(work::get);
  }

  /**
   * Waits for a read, and fails as it did. A task lends its slot if the wait is not brief, and
   * stops waiting when it is cancelled.
   */
  public static <T> T await(Future<T> read, @Nullable TaskContext task) {
    T early = poll(read, BRIEF_WAIT_MILLIS);
    if (early != null) {
      return early;
    }
    Slot slot = task == null ? Slot.OWN : task.slot();
    return slot.lendDuring(
        () -> {
          T result;
          for (int polls = 1; (result = poll(read, CANCEL_CHECK_MILLIS)) == null; polls++) {
            if (task != null) {
              task.checkCancelled();
            }
            if (polls % POLLS_OF_STALL == 0) {
              slot.stalled();
            }
          }
          return result;
        });
  }

  private static <T> @Nullable T poll(Future<T> read, long millis) {
    long startNanos = System.nanoTime();
    try {
      return read.get(millis, TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      return null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("Interrupted while waiting for the store");
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case StoreException failure -> throw failure.asJobException();
        case RuntimeException failure -> throw failure;
        case Error failure -> throw failure;
        case null, default -> throw new IllegalStateException(e);
      }
    } finally {
      Billing.charge(Use.storeWait(Billing.microsSince(startNanos)));
    }
  }
}
