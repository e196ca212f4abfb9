package dev.daybreak.storage.iceberg.metadata;

import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RunnableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Threads for Iceberg's library, whose futures wait when they are asked whether they are done.
 *
 * <p>The library submits all of a step's tasks, asks that, and sleeps for 10 ms unless all are. A
 * small commit has five such steps, of about a millisecond each.
 */
final class ManifestThreads extends ThreadPoolExecutor {
  ManifestThreads(int threads) {
    super(
        threads,
        threads,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform().name("manifests").daemon().factory());
  }

  @Override
  protected <T extends @Nullable Object> RunnableFuture<T> newTaskFor(Runnable work, T result) {
    return newTaskFor(Executors.callable(work, result));
  }

  @Override
  protected <T extends @Nullable Object> RunnableFuture<T> newTaskFor(Callable<T> work) {
    return new FutureTask<>(work) {
      @Override
      public boolean isDone() {
        try {
          var _ = get();
        } catch (ExecutionException | CancellationException _) {
          // The caller's own get() reports it.
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
        }
        return super.isDone();
      }
    };
  }
}
