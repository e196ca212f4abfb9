package dev.daybreak.coordinator.submit;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Interrupts;
import dev.daybreak.plan.JobException;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Some planning, under way on a thread of its own, and what it has used. */
final class PlanningRun<T> {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private static final long LOOK_EVERY_MILLIS = 10;

  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final Thread thread;
  private volatile boolean interrupted;

  /** As the work ends, it tells how much it has allocated. */
  PlanningRun(Supplier<T> work, LongConsumer allocated, ThreadFactory threads) {
    Runnable body =
        () -> {
          var _ = result.completeAsync(() -> Interrupts.allow(this::check, work), Runnable::run);
          allocated.accept(THREADS.getCurrentThreadAllocatedBytes());
        };
    thread = requireNonNull(threads.newThread(body));
    try {
      thread.start();
    } catch (OutOfMemoryError e) {
      // The machine's limit on threads is no fault of the job's, and may pass.
      result.completeExceptionally(
          new JobException(ErrorCode.NODE_FAILED, "The leader cannot start a thread to plan.", e));
    }
  }

  private void check() {
    if (interrupted) {
      throw new CancellationException();
    }
  }

  /** Waits until the work has ended, which gives true, or until the condition holds. */
  boolean endsBefore(BooleanSupplier condition) {
    while (!endsSoon()) {
      if (condition.getAsBoolean()) {
        return false;
      }
    }
    return true;
  }

  private boolean endsSoon() {
    try {
      var _ = result.handle((_, _) -> true).get(LOOK_EVERY_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException _) {
      // The work is watched until it ends, whatever becomes of its request.
    }
    return result.isDone();
  }

  /** Waits for the result, or throws what the work threw. */
  T result() {
    return Async.join(result);
  }

  /** Has the work give up at its next check. */
  void interrupt() {
    interrupted = true;
  }

  void whenEnded(Runnable action) {
    var _ = result.whenComplete((_, _) -> action.run());
  }

  long cpuNanos() {
    return THREADS.getThreadCpuTime(thread.threadId());
  }

  /** Garbage included. */
  long allocatedBytes() {
    return THREADS.getThreadAllocatedBytes(thread.threadId());
  }
}
