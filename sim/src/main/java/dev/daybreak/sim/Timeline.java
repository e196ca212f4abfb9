package dev.daybreak.sim;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** A simulated clock and the actions that are due on it. Those due together run in order given. */
public final class Timeline {
  public static final long MILLI = 1_000;
  public static final long SECOND = 1_000 * MILLI;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;

  private record Due(long micros, long order, Runnable action) implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      return micros != other.micros
          ? Long.compare(micros, other.micros)
          : Long.compare(order, other.order);
    }
  }

  private final Queue<Due> queue = new PriorityQueue<>();
  private long now;
  private long scheduled;

  /** In microseconds. */
  public long now() {
    return now;
  }

  public long actionsScheduled() {
    return scheduled;
  }

  public void after(long micros, Runnable action) {
    queue.add(new Due(now + Math.max(0, micros), scheduled++, action));
  }

  /** Repeats the action for as long as it returns true. */
  public void every(long micros, BooleanSupplier action) {
    after(
        micros,
        () -> {
          if (action.getAsBoolean()) {
            every(micros, action);
          }
        });
  }

  /** Runs actions until the condition holds, and returns false if the time runs out first. */
  public boolean runUntil(long deadline, BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      if (queue.isEmpty() || queue.element().micros > deadline) {
        return false;
      }
      Due next = queue.remove();
      now = next.micros;
      next.action.run();
    }
    return true;
  }
}
