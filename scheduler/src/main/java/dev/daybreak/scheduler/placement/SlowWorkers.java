package dev.daybreak.scheduler.placement;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;

/**
 * Keeps a stage's last splits from a worker that is several times as slow as the rest. It would add
 * little, and the whole job would wait for it at the barrier.
 */
final class SlowWorkers {
  private SlowWorkers() {}

  /**
   * Whether the other workers would end the stage before this one had done a split. One that has
   * been spared for a while is timed again.
   */
  static boolean wouldEndLast(StageState stage, Worker worker, State state) {
    double slowness = worker.slowness.factor();
    if (slowness <= Tuning.LATE
        || (worker.active == 0 && state.now - worker.finishedAt >= Tuning.RETRY_MICROS)
        || stage.job.crew.onlyWorker != null
        || !stage.suspects.isolated().isEmpty()) {
      return false;
    }
    int helpers = stage.attempts.size() - stage.writtenOff;
    // Idle workers count only until they have had their chance, since they may be of no use to it.
    if (state.now - stage.lastHandedMicros < Tuning.TICK_MICROS) {
      helpers += state.vacancies.idle.size() - (state.vacancies.idle.contains(worker) ? 1 : 0);
    }
    return (double) stage.splits.pendingCost()
        < (slowness - 1) * helpers * (double) stage.meanSplitCost();
  }
}
