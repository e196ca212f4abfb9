package dev.daybreak.task;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deals a task's splits to its slots, in shrinking parts so that they end together. Thread-safe.
 */
final class SplitQueue {
  private final Task task;
  private final int slots;
  private final Consumer<Task> prefetch;
  private int taken;

  /** {@code prefetch} is told of the part that will be taken next. */
  SplitQueue(Task task, int slots, Consumer<Task> prefetch) {
    this.task = task;
    this.slots = slots;
    this.prefetch = prefetch;
  }

  /** The next part, or null if none is left. */
  synchronized @Nullable Task take() {
    Task part = peek();
    taken += part == null ? 0 : part.splits().size();
    if (peek() instanceof Task next) {
      prefetch.accept(next);
    }
    return part;
  }

  private @Nullable Task peek() {
    int count = Math.ceilDiv(task.splits().size() - taken, 2 * slots);
    return count == 0
        ? null
        : new Task(
            task.job(),
            task.stage(),
            task.digest(),
            task.program(),
            task.firstSplit() + taken,
            task.splits().subList(taken, taken + count));
  }
}
