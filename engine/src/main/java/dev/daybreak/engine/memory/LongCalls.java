package dev.daybreak.engine.memory;

import dev.daybreak.plan.Interrupts;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Makes a library's call that cannot be interrupted on another thread, so that the task can stop or
 * give way meanwhile. The call then runs on to its end or its next {@link Effort#check}, so its
 * caller must bound its length, and it must write to nothing that is shared.
 *
 * <p>Invariant: a worker runs no more such calls than it has slots, and the pool counts what a call
 * holds once its task is gone. Otherwise those of cancelled jobs would pile up.
 */
public final class LongCalls {
  private static final long CHECK_MILLIS = 50;
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("long-call-", 0).factory());

  /** The leader folds constants in no task. */
  private static final Semaphore OUTSIDE_TASKS =
      new Semaphore(Math.max(2, Runtime.getRuntime().availableProcessors() / 2));

  private LongCalls() {}

  /**
   * @param heldBytes what the call keeps alive
   */
  public static <T> T await(long heldBytes, Supplier<T> call) {
    Optional<MemoryPool> pool = Effort.task().map(TaskContext::pool);
    Semaphore turns = pool.map(MemoryPool::longCalls).orElse(OUTSIDE_TASKS);
    try {
      while (!turns.tryAcquire(CHECK_MILLIS, TimeUnit.MILLISECONDS)) {
        Effort.check();
      }
      var abandoned = new AtomicBoolean();
      Runnable check =
          () -> {
            if (abandoned.get()) {
              throw new CancellationException();
            }
          };
      CompletableFuture<T> result = start(() -> Interrupts.allow(check, call), turns);
      try {
        return resultOf(result);
      } finally {
        if (!result.isDone()) {
          abandoned.set(true);
          pool.ifPresent(own -> own.holdUntil(result, heldBytes));
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
  }

  private static <T> CompletableFuture<T> start(Supplier<T> call, Semaphore turns) {
    try {
      return CompletableFuture.supplyAsync(call, THREADS).whenComplete((_, _) -> turns.release());
    } catch (RuntimeException | Error noThread) {
      turns.release();
      throw noThread;
    }
  }

  private static <T> T resultOf(CompletableFuture<T> result) throws InterruptedException {
    while (true) {
      try {
        return result.get(CHECK_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        Effort.check();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
      }
    }
  }
}
