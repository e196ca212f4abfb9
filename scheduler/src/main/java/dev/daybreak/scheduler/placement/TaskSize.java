package dev.daybreak.scheduler.placement;

import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.protocol.Range;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.Splits;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Pool;
import dev.daybreak.scheduler.membership.Worker;
import dev.daybreak.scheduler.sharing.Ranking;

/**
 * Chooses how many splits go in one task. A wide range combines more rows and costs the leader
 * less; a narrow one loses less, frees its slot sooner and leaves no tail.
 */
public final class TaskSize {

  private final State state;
  private final Ranking ranking;
  private double readyMicros;

  public TaskSize(State state, Ranking ranking) {
    this.state = state;
    this.ranking = ranking;
  }

  /** Call before a pass: adds up the work that could fill the slots while a task runs. */
  void survey() {
    readyMicros = 0;
    int counted = 0;
    for (Job job : state.jobs.runnable) {
      if (counted++ == Tuning.JOBS_SURVEYED) {
        readyMicros = Math.max(readyMicros, ranking.backlogMicros() / 2);
        break;
      }
      for (StageState stage : job.runnable) {
        readyMicros += stage.micros(stage.splits.pendingCost());
      }
    }
  }

  /** That work, less what has been handed out since. */
  double readyMicros() {
    return readyMicros;
  }

  /** The widest aligned range of pending splits round this one that is not too long. */
  Range around(StageState stage, int split, Worker worker) {
    Splits splits = stage.splits;
    // An owner that had folded a part of a late task's splits could not use that task's run, and
    // would have to fetch all of its input again. So the duplicate has the same splits.
    if (stage.writtenOff > 0 && stage.seats.anyTaken()) {
      for (Attempt late : stage.attempts) {
        if (late.writtenOff
            && !late.isWide()
            && late.range.contains(new Range(split, split + 1))
            && splits.allPending(late.range)
            && !stage.suspects.anyIsolated(late.range)) {
          return late.range;
        }
      }
    }
    // Widths double, so a range is taken if it is nearer the target than its half would be.
    double limit = Math.sqrt(2) * targetMicros(stage) / Math.max(1, worker.slowness.factor());
    Range range = new Range(split, split + 1);
    for (int width = 2; width <= stage.plan.maxRange(); width *= 2) {
      Range wider = Range.aligned(split, width, splits.count());
      if (stage.micros(splits.cost(wider)) > limit
          || stage.splitInputBytes() * wider.size() > mostInputBytes(worker)
          || !splits.allPending(wider)
          || stage.suspects.anyIsolated(wider)
          || !stage.affinity.hasOneOwner(wider)) {
        break;
      }
      range = wider;
    }
    return range;
  }

  static double mostInputBytes(Worker worker) {
    return (double) worker.memoryBytes / worker.slots / PoolShape.TASKS_IN_MEMORY;
  }

  void handedOut(StageState stage, Range range) {
    readyMicros -= stage.micros(stage.splits.cost(range));
  }

  /**
   * A scan that can combine its rows is cut finer than others, in case wide tasks pay. Its tasks
   * need be no shorter for that than another scan's splits are, or they would combine little.
   */
  private double leastYieldingMicros(StageState stage) {
    double usualSplit =
        stage.micros(stage.splits.totalCost()) / state.pool.slots() / PoolShape.SPLITS_PER_SLOT;
    return stage.repeats.combinable
        ? Math.clamp(usualSplit, Tuning.YIELDING_TASK_MICROS, Tuning.BRIEF_TASK_MICROS)
        : Tuning.YIELDING_TASK_MICROS;
  }

  /**
   * Nor should such a scan pay for its fine splits in blocks. Each run has one for each bucket,
   * however little it holds, and a larger pool has more buckets.
   */
  private static double leastForBlocksMicros(StageState stage) {
    if (!stage.repeats.combinable) {
      return 0;
    }
    long cost = stage.splits.totalCost();
    double cpuMicros = stage.cpu.isKnown() ? stage.cpu.micros(cost) : (double) cost;
    double slotPerCpu = Math.clamp(stage.micros(cost) / Math.max(1, cpuMicros), 1, Tuning.FAR);
    return slotPerCpu * stage.plan.buckets() * Tuning.BLOCK_MICROS / Tuning.MINOR;
  }

  private double targetMicros(StageState stage) {
    Pool pool = state.pool;
    double evenPart =
        stage.isRepair()
            ? stage.micros(stage.splits.missingCost()) / pool.slots()
            : stage.micros(stage.splits.totalCost())
                / (stage.job.crew.width() * pool.usefulSlotsPerWorker());
    // Half of what each slot has left to do: tasks shrink as the work runs out, and end together.
    double beforeIdle = readyMicros / pool.slots() / 2;
    double atRisk =
        Math.min(
            Tuning.MAX_TASK_MICROS,
            Math.max(
                Tuning.BRIEF_TASK_MICROS,
                Tuning.TASK_OF_NIGHT * ranking.nightMicros() / pool.slots()));

    double yielding = Math.max(leastYieldingMicros(stage), ranking.latencyBudget.bearableMicros());
    return Math.min(
        Math.max(Math.min(atRisk, yielding), leastForBlocksMicros(stage)),
        Math.max(Tuning.MIN_TASK_MICROS, Math.min(evenPart, beforeIdle)));
  }
}
