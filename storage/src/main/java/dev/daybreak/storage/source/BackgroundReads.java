package dev.daybreak.storage.source;

import dev.daybreak.storage.store.StoreException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The threads that wait for the store, so that slots do not.
 *
 * <p>Invariant: work on these threads never waits for other work on them.
 */
public final class BackgroundReads {
  private static final int THREADS = 64;
  private static final long CANCEL_CHECK_MILLIS = 50;

  /** Its threads end when they are idle, so it needs no closing. */
  public static final Executor EXECUTOR = start();

  private BackgroundReads() {}

  private static Executor start() {
    var pool =
        new ThreadPoolExecutor(
            THREADS,
            THREADS,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("store-read-", 0).factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Waits for a read, and fails as it did. {@code checkCancelled} may end the wait by throwing. */
  public static <T> T await(Future<T> read, Runnable checkCancelled) {
    while (true) {
      try {
        return read.get(CANCEL_CHECK_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        checkCancelled.run();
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
      }
    }
  }
}
