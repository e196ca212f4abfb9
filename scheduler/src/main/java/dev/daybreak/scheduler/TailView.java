package dev.daybreak.scheduler;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a stage came to its end under this leader. Moments count from its first task's assignment.
 *
 * @param doneMicros when it first had runs for each of {@link #PERCENTS} of its splits, so far
 * @param lastTasks the last task of each of the few workers that ended last, the latest first
 */
public record TailView(List<Long> doneMicros, List<Task> lastTasks) {
  public static final List<Integer> PERCENTS = List.of(50, 90, 99, 100);

  /**
   * A task that made a run.
   *
   * @param blockedMicros the part of its slot time in which it neither had nor wanted a core
   * @param slowness its worker's time for recent tasks, over the pool's for the same
   */
  public record Task(
      String worker,
      int firstSplit,
      int splits,
      @Nullable Boolean atOwner,
      long assignedMicros,
      long startedMicros,
      long endedMicros,
      long inputMicros,
      long slotMicros,
      long blockedMicros,
      long inputBytes,
      long outputBytes,
      double slowness,
      long workerCpuMicros,
      long heartbeatGapMicros) {}
}
