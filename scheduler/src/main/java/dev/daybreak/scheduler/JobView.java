package dev.daybreak.scheduler;

import dev.daybreak.plan.Use;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job's progress under this leader. Times are on the scheduler's clock.
 *
 * @param waitingFor what keeps it from running, if anything does
 * @param forecastMicros when it is expected to end; null while it is stalled, or not yet ranked
 * @param stalled whether no worker or the store can serve it
 * @param guessed whether the forecast and the progress rest on the planner's costs, since too
 *     little of the job has been timed
 * @param overrunning whether a stage stands still on a task that is far overdue
 * @param progress an estimate from 0 to 1
 * @param slotTime of its tasks that have ended
 * @param slotWaitMicros since its first task, the time in which none ran for lack of slots
 * @param writtenBytes of the runs that it has made for the first time, and of what its tasks are
 *     writing
 */
public record JobView(
    @Nullable String waitingFor,
    @Nullable Long startedMicros,
    @Nullable Long forecastMicros,
    boolean stalled,
    Left left,
    boolean guessed,
    boolean overrunning,
    double progress,
    int crew,
    SlotTime slotTime,
    long slotWaitMicros,
    long writtenBytes,
    List<StageView> stages) {

  /**
   * What it is expected to need still, on a pool of any size.
   *
   * @param workMicros the slot time of its tasks, and that which their fetches leave empty
   * @param timedMicros the slot time of only those stages of which a task has ended
   * @param leastMicros the time that it takes with any number of slots
   */
  public record Left(double workMicros, double timedMicros, double leastMicros) {}

  /**
   * One stage's progress.
   *
   * @param splitsMade those that were done for the first time, as far as this leader knows
   * @param needed whether any split of it has yet to be done
   * @param slotTime of its tasks that have ended
   * @param runningMicros the slot time that the others have held so far
   * @param maxTaskMicros the longest task, ended or not
   */
  public record StageView(
      int id,
      int splits,
      int splitsDone,
      int splitsMade,
      int splitsRedone,
      boolean needed,
      int tasksRunning,
      @Nullable String waitingFor,
      @Nullable Long startedMicros,
      @Nullable Long finishedMicros,
      SlotTime slotTime,
      long runningMicros,
      Use use,
      long medianTaskMicros,
      long maxTaskMicros,
      TailView tail) {}
}
