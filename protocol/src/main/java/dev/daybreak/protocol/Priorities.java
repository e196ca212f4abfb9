package dev.daybreak.protocol;

/** What the priority of a {@link ToWorker.RunTask} means. Those below zero are urgent. */
public final class Priorities {
  /** Of a task that runs only in a slot that no other wants. */
  public static final int BACKGROUND = 1000;

  /** The tasks that a worker may have begun. A paused one keeps its thread and its memory. */
  public static final int MOST_BEGUN_PER_SLOT = 3;

  /** Each of the scheduler's tiers has so many. */
  public static final int PER_TIER = 64;

  private Priorities() {}

  public static boolean isUrgent(int priority) {
    return priority < 0;
  }

  /** Their tier is the last but one of the urgent. */
  public static boolean isOfShortJob(int priority) {
    return Math.floorDiv(priority, PER_TIER) == -2;
  }

  /** Whether a running task is paused, between two batches, for one that waits for a slot. */
  public static boolean displaces(int waiting, int running) {
    return (isUrgent(waiting) || running == BACKGROUND) && waiting < running;
  }
}
