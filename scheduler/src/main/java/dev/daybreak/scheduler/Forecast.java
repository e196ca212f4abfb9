package dev.daybreak.scheduler;

import java.util.List;

/** Estimates what jobs have left to do, and when they will end. */
final class Forecast {
  /** The stager does not say how many barriers are still to come. */
  private static final int LATER_STAGES = 3;

  private Forecast() {}

  /** Scales the planner's costs by the pace that the stage, the job and the pool have shown. */
  static void estimate(Job job, int slots) {
    double remaining = job.laterCostMicros * job.rate();
    double longestSplit = 0;
    for (StageState stage : job.stages.values()) {
      if (!stage.satisfied()) {
        remaining += stage.micros(stage.splits.missingCost());
        longestSplit = Math.max(longestSplit, stage.micros(stage.maxSplitCost));
      }
    }
    job.remainingMicros = remaining;
    job.barriers = job.laterCostMicros > 0 ? 1 + LATER_STAGES : 1;
    job.spanMicros = remaining / slots + job.barriers * longestSplit;
  }

  /** Sets the jobs' ends as if each had the pool in turn. */
  static void inOrder(List<Job> jobs, long now, int slots) {
    double before = 0;
    for (Job job : jobs) {
      before += job.remainingMicros;
      job.forecastMicros = now + (long) Math.max(before / slots, job.spanMicros);
    }
  }
}
