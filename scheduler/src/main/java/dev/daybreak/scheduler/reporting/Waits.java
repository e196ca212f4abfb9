package dev.daybreak.scheduler.reporting;

import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.StageState;
import org.jspecify.annotations.Nullable;

/** Says what jobs wait for, and times their waits for slots. */
final class Waits {
  private final State state;
  private long sinceLookMicros;

  Waits(State state) {
    this.state = state;
  }

  /** A job that has begun is taken to have waited between two looks if it did at both. */
  void elapse(long micros) {
    sinceLookMicros += micros;
    if (sinceLookMicros < state.tuning.reviewMicros()) {
      return;
    }
    for (Job job : state.jobs.all()) {
      boolean waits = job.stats.startedMicros != null && lacksOnlySlots(job);
      job.stats.slotWaitMicros += waits && job.stats.waitedForSlots ? sinceLookMicros : 0;
      job.stats.waitedForSlots = waits;
    }
    sinceLookMicros = 0;
  }

  private boolean lacksOnlySlots(Job job) {
    return job.allStages().noneMatch(stage -> stage.running > 0)
        && job.allStages().anyMatch(stage -> !stage.satisfied() && obstacle(stage) == null);
  }

  /** What keeps a stage that has work left from running, other than a lack of slots. */
  @Nullable String obstacle(StageState stage) {
    Job job = stage.job;
    if (state.pool.usable.isEmpty()) {
      return "a worker";
    }
    for (int input : stage.inputIds.keySet()) {
      if (!job.stage(input).satisfied()) {
        return "lost runs of stage %d to be made again".formatted(input);
      }
    }
    if (stage.isEarly && job.stages.values().stream().anyMatch(each -> each.copies.isAwaited)) {
      return "its checkpoint to be copied, since workers keep being lost";
    }
    if (stage.isEarly) {
      return job.disk.waitsForMemory
          ? "memory for its runs, which other jobs fill; the workers' disks are too slow to take them"
          : "stages that are needed before it";
    }
    if (hindrance(job) instanceof String hindrance) {
      return hindrance;
    }
    if (job.pausedUntil > state.now) {
      return stage.suspects.isolated().isEmpty()
          ? "a retry after a fault"
          : "a retry of split %d, under which workers keep dying"
              .formatted(stage.suspects.isolated().first());
    }
    if (state.pool.usable.stream().noneMatch(worker -> job.disk.admits(worker, state.now))) {
      return "disk space";
    }
    if (stage.attempts.stream().anyMatch(a -> a.worker.running < a.worker.slots)) {
      return "its input to arrive";
    }
    return null;
  }

  /** What holds a job up even though a task of it may be running. */
  static @Nullable String hindrance(Job job) {
    if (job.disk.waitsForTurn) {
      return "its turn at the workers' disks, which other jobs fill";
    }
    return storeTrouble(job) instanceof String trouble ? "the store. " + trouble : null;
  }

  static @Nullable String storeTrouble(Job job) {
    return job.store.trouble(job.stages.values().stream().anyMatch(stage -> stage.running > 0));
  }
}
