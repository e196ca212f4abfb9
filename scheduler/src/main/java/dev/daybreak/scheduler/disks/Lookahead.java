package dev.daybreak.scheduler.disks;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.StageState;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps a stage from running, or being repaired, long before its reader. A job's stages are taken
 * in the order in which they are needed. The first that is unfinished may run, and so may each
 * later one while those between them fit a small part of the disks.
 *
 * <p>So a job of small stages runs all that it can at once, and one of large stages has two under
 * way, of which the second fills the tail of the first.
 */
public final class Lookahead {
  /** Set by {@link DiskPressure}. */
  double poolBytes;

  /** Whether it has held so much that it cannot count on keeping the stages that it has read. */
  public boolean isOverBudget(Job job) {
    return Tuning.FAR * (double) job.mostHeldBytes > poolBytes;
  }

  /**
   * The stages that must wait for earlier ones, for copies or for memory, though they may have
   * their inputs.
   */
  public Set<StageState> tooEarly(Job job) {
    Set<StageState> early = new HashSet<>();
    boolean pastFirst = false;
    double aheadBytes = 0;
    for (StageState stage : job.inOrderOfNeed) {
      if (job.disk.waitsForMemory && stage.isScan() && !stage.isRepair()) {
        early.add(stage);
      }
      if (!pastFirst) {
        pastFirst = !stage.satisfied() || stage.awaitsPlanner();
      } else if (aheadBytes > Tuning.NEGLIGIBLE * poolBytes) {
        early.add(stage);
      } else if (stage.wanted || !stage.satisfied()) {
        aheadBytes += stage.expectedBytes();
      }
    }
    int reach =
        job.stages.values().stream()
            .filter(stage -> stage.copies.isAwaited)
            .mapToInt(stage -> stage.depth)
            .min()
            .orElse(Integer.MAX_VALUE);
    job.stages.values().stream()
        .filter(stage -> stage.depth > reach && !stage.isRepair())
        .forEach(early::add);
    return early;
  }
}
