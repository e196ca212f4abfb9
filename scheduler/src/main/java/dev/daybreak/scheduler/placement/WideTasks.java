package dev.daybreak.scheduler.placement;

import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.TaskKind;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Splits;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import org.jspecify.annotations.Nullable;

/**
 * Gives each worker its share of a scan as one task, if keys repeat so much that combining it all
 * before it moves is worth the loss of fine balance.
 *
 * <p>The stage begins with probes of one split. They, and whatever else is narrow, are taken from
 * its end, which leaves whole aligned ranges for the wide tasks. No worker gets much more than an
 * even part of what is left, so work that comes back late is spread thin.
 */
public final class WideTasks {
  /** It is served and fetched, and in a full night also written to a disk and read back. */
  private static final int MOVES_OF_A_BYTE = 4;

  record Grant(Range range, TaskKind kind) {}

  private final State state;
  private final TaskSize taskSize;

  WideTasks(State state, TaskSize taskSize) {
    this.state = state;
    this.taskSize = taskSize;
  }

  /** Whether the stage's next task on this worker is for {@link #next} to choose. */
  boolean governs(StageState stage, Worker worker) {
    // With fewer splits for each worker, the probes would be much of the stage.
    return stage.repeats.combinable
        && stage.plan.maxRange() >= 2 * Tuning.LEAST_PROBES
        && splitsPerWorker(stage) >= 2 * Tuning.LEAST_PROBES
        && !stage.isRepair()
        && stage.suspects.isolated().isEmpty()
        && (stage.repeats.probesSeen < probesWanted(stage) || paysForShare(stage, worker));
  }

  /** The worker's next task, or null if it should have none yet. */
  @Nullable Grant next(StageState stage, Worker worker) {
    int last = stage.splits.previousPending(stage.splits.count() - 1);
    boolean occupied =
        worker.queue.idleSlots() == 0 && worker.attempts.stream().anyMatch(a -> a.stage == stage);
    if (!paysForShare(stage, worker)) {
      KeyRepeats repeats = stage.repeats;
      // Twice as many as are needed, so that no slow one is waited for.
      boolean probe = repeats.probesSeen + repeats.probesOut < 2 * probesWanted(stage);
      return occupied
          ? null
          : new Grant(new Range(last, last + 1), probe ? TaskKind.PROBE : TaskKind.ORDINARY);
    }
    double allowed =
        Math.min(
            Tuning.WIDE_OVERRUN * room(stage, worker) / Math.max(1, worker.slowness.factor() / 2),
            (double) Tuning.MAX_WIDE_MICROS * worker.slots);
    for (int width = stage.plan.maxRange(); width > 1; width /= 2) {
      long cost = width * stage.meanSplitCost();
      if (KeyRepeats.wideMicros(stage, cost) <= allowed
          && pays(stage, cost, worker)
          && firstPending(stage, width) instanceof Range range) {
        return new Grant(range, TaskKind.WIDE);
      }
    }
    return occupied ? null : new Grant(taskSize.around(stage, last, worker), TaskKind.ORDINARY);
  }

  /** The slot time that the worker lacks of an even part of all that is left of the stage. */
  private double room(StageState stage, Worker worker) {
    double all = KeyRepeats.wideMicros(stage, stage.splits.pendingCost());
    double own = 0;
    for (Attempt attempt : stage.attempts) {
      double done =
          attempt.started ? (double) (state.now - attempt.sinceMicros) * attempt.slots : 0;
      double left =
          Math.max(0, KeyRepeats.wideMicros(stage, stage.splits.cost(attempt.range)) - done);
      all += attempt.writtenOff ? 0 : left;
      own += attempt.worker == worker ? left : 0;
    }
    return all / StageWidth.workers(stage, state.pool) - own;
  }

  private boolean paysForShare(StageState stage, Worker worker) {
    int width = Math.min(stage.plan.maxRange(), Integer.highestOneBit(splitsPerWorker(stage)));
    return pays(stage, width * stage.meanSplitCost(), worker);
  }

  private boolean pays(StageState stage, long cost, Worker worker) {
    double apart = stage.repeats.bytesApart(cost);
    double combined = stage.repeats.bytesCombined(cost);
    return apart >= Tuning.LEAST_COMBINING * combined
        && MOVES_OF_A_BYTE * state.tuning.moveMicros(apart - combined)
            >= Tuning.SIGNIFICANT * (double) cost
        && combined <= Tuning.COMBINED_OF_MEMORY * (double) worker.memoryBytes;
  }

  private static @Nullable Range firstPending(StageState stage, int width) {
    Splits splits = stage.splits;
    for (int split = splits.nextPending(0); split >= 0; ) {
      Range range = Range.aligned(split, width, splits.count());
      if (2 * range.size() > width && splits.allPending(range)) {
        return range;
      }
      split = splits.nextPending(range.end());
    }
    return null;
  }

  private int probesWanted(StageState stage) {
    return Math.clamp(
        splitsPerWorker(stage) / Tuning.LEAST_PROBES, Tuning.LEAST_PROBES, Tuning.MOST_PROBES);
  }

  private int splitsPerWorker(StageState stage) {
    return stage.splits.count() / StageWidth.workers(stage, state.pool);
  }
}
