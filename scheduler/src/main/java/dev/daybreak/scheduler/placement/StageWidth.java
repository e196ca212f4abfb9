package dev.daybreak.scheduler.placement;

import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Pool;
import dev.daybreak.scheduler.membership.Worker;

/**
 * Bounds the workers that one stage runs on, however idle the pool is. Each of them must connect to
 * the holders of its input and fetch its broadcasts, and is then asked by every task of the next.
 */
public final class StageWidth {
  private StageWidth() {}

  static boolean admits(StageState stage, Worker worker) {
    if (stage.job.crew.keepsAway(stage, worker)) {
      return false;
    }
    if (stage.defined.contains(worker)) {
      return true;
    }
    int slots = worker.usefulSlots();
    int width = width(stage, worker.slots, slots);
    return hasVacancy(stage, width)
        || (worker.active < worker.cores
            && (long) stage.defined.size() * worker.cores < (long) width * slots)
        || (2 * worker.active <= worker.slots && isCrowdedOut(stage, width, slots));
  }

  /**
   * Lost and late work goes anywhere, and so does a stage that none of its workers has room for.
   */
  private static boolean hasVacancy(StageState stage, int width) {
    return stage.defined.size() < width
        || stage.attempts.isEmpty()
        || stage.isRepair()
        || stage.writtenOff > 0
        || !stage.suspects.isolated().isEmpty();
  }

  /** Whether other jobs have most of its workers' slots, so that it should move to emptier ones. */
  private static boolean isCrowdedOut(StageState stage, int width, int slots) {
    return 2L * stage.attempts.size() < (long) width * slots
        && 2 * stage.splits.pendingCost() >= stage.meanSplitCost() * slots;
  }

  public static int width(StageState stage, Pool pool) {
    return width(stage, pool.slotsPerWorker(), pool.usefulSlotsPerWorker());
  }

  /**
   * By the planner's cost, as its splits were cut. Slots may share a core, so a slower pace shows
   * more work only beyond what that would explain.
   */
  private static int width(StageState stage, int slots, int usefulSlots) {
    long cost = stage.splits.totalCost();
    double micros = Math.max((double) cost, stage.micros(cost) / slots);
    int paidFor =
        PoolShape.widthFor(PoolShape.work(micros, (double) stage.inputBytes), usefulSlots);
    return spreadsThin(stage) ? Math.max(paidFor, stage.splits.count()) : paidFor;
  }

  /**
   * Whether it is a shared scan. Its holders serve every row at once to each replica, while many
   * jobs wait, so it needs their links more than their slots.
   */
  static boolean spreadsThin(StageState stage) {
    return stage.job.shared != null && stage.inputs.isEmpty();
  }

  /** The workers among which a stage's work is expected to be divided. */
  static int workers(StageState stage, Pool pool) {
    int paidFor = width(stage, pool);
    return Math.clamp(
        Math.min(stage.job.crew.width(), paidFor), 1, Math.max(1, pool.usable.size()));
  }

  /** The most workers that could have work of the job at once, and enough for each slot. */
  static double mostFor(Job job, Pool pool) {
    int slots = pool.slotsPerWorker();
    int workers = 0;
    for (StageState stage : job.stages.values()) {
      workers += stage.satisfied() ? 0 : width(stage, pool);
    }
    return Math.min(
        workers > 0 ? workers : job.crew.width(),
        job.estimate.remainingMicros / (Tuning.MIN_TASK_MICROS * slots));
  }

  /** Of work whose input is not known. */
  public static int widthFor(double cost, double pacedMicros, Pool pool) {
    return PoolShape.widthFor(
        Math.max(cost, pacedMicros / pool.slotsPerWorker()), pool.usefulSlotsPerWorker());
  }
}
