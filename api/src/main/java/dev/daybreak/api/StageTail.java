package dev.daybreak.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a stage came to its end. Moments are seconds since its first task was assigned.
 *
 * @param done when 50, 90, 99 and 100% of its splits were first done, as far as they are
 * @param lastTasks the last task of each of the five workers that ended last, the latest first
 */
public record StageTail(List<Done> done, List<Task> lastTasks) {
  /** When this percentage of the splits was done. */
  public record Done(int percent, double atS) {}

  /**
   * A task that made a run.
   *
   * @param atOwner whether it ran on the worker that its splits belong on; null if there is none
   * @param inputWaitS the part of the time before its start in which it lacked other workers' runs
   * @param blockedS the part of its slot time in which it waited for memory, a disk or the store
   * @param inputBytes the planner's estimate of what it read of other stages, without broadcasts
   * @param workerSlowness its worker's time for recent tasks, over the pool's for the same
   * @param workerCpuS of its worker's whole process, while the task was assigned
   * @param heartbeatGapS the longest time without a heartbeat from its worker, in that time
   */
  public record Task(
      String worker,
      int firstSplit,
      int splits,
      @Nullable Boolean atOwner,
      double assignedS,
      double startedS,
      double endedS,
      double inputWaitS,
      double slotS,
      double blockedS,
      long inputBytes,
      long outputBytes,
      double workerSlowness,
      double workerCpuS,
      double heartbeatGapS) {}
}
