package dev.daybreak.engine.memory;

import dev.daybreak.plan.Interrupts;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Counts the steps of a loop whose length the data decides, and now and then lets the thread's task
 * stop or give way. Used by one thread.
 *
 * <p>Invariant: no task computes for a second without such a check. One row can take hours, so a
 * check between batches is not enough.
 */
public final class Effort {
  private static final ScopedValue<TaskContext> TASK = ScopedValue.newInstance();
  private static final long STEPS_PER_CHECK = 1 << 15;

  private long steps;

  /** Does a task's work on this thread. */
  public static <T> T of(TaskContext task, Supplier<T> work) {
    return ScopedValue.where(TASK, task).call(work::get);
  }

  public static void in(TaskContext task, Runnable work) {
    ScopedValue.where(TASK, task).run(work);
  }

  /** The task that this thread works for. */
  public static Optional<TaskContext> task() {
    return TASK.isBound() ? Optional.of(TASK.get()) : Optional.empty();
  }

  /** A step is about a byte compared, or a row moved. */
  public void spend(long more) {
    steps += more;
    if (steps >= STEPS_PER_CHECK) {
      steps = 0;
      check();
    }
  }

  /** Outside a task, the thread may be the leader's, which folds constants. */
  public static void check() {
    if (TASK.isBound()) {
      TASK.get().checkCancelled();
    } else {
      Interrupts.check();
    }
  }
}
