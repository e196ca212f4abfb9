package dev.daybreak.scheduler;

import dev.daybreak.plan.table.TableSchema;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps each piece of a table that several jobs scan on one worker, which then fetches and
 * decompresses it once. Such a scan ignores its crew: every worker takes its own {@linkplain Lanes
 * lane}, and another's only if a slot would otherwise be empty.
 */
final class SharedScans {
  /** On more workers, spreading every job over all of them costs more than it saves. */
  private static final int MOST_WORKERS = 16;

  /** A worker could not keep the pages of a longer lane until the next job came for them. */
  private static final long MOST_LANE_MICROS = 10 * Micros.SECOND;

  private static final int LEAST_SPLITS_PER_LANE = 2;
  private static final int JOBS_SEARCHED = 200;

  /** A stage that others pass over for this long, while its owners take nothing, is anyone's. */
  private static final long PATIENCE_MICROS = Micros.SECOND;

  private SharedScans() {}

  /** Whether a new stage should keep to its lanes. */
  static boolean suits(StageState stage, State state) {
    int workers = state.pool.usable.size();
    Set<String> tables = tablesOf(stage);
    return workers <= MOST_WORKERS
        && !tables.isEmpty()
        && stage.splits.count() >= LEAST_SPLITS_PER_LANE * workers
        && stage.splits.totalCost() <= MOST_LANE_MICROS * workers
        && Reach.width(stage, state.pool.slotsPerWorker()) >= workers
        && state.jobs.all().stream()
            .limit(JOBS_SEARCHED)
            .filter(job -> job != stage.job)
            .flatMap(job -> job.stages.values().stream())
            .anyMatch(other -> tablesOf(other).stream().anyMatch(tables::contains));
  }

  /** Work that is lost, stuck or wanted for a deadline goes wherever it can. */
  static boolean keepsLanes(StageState stage) {
    return stage.sharedScan
        && stage.isUntroubled()
        && stage.job.home == null
        && stage.job.tier != Tier.DEADLINE;
  }

  /** Whether the worker should leave what remains of the stage to the other workers. */
  static boolean passesOver(StageState stage, Worker worker, State state) {
    if (!keepsLanes(stage)
        || Lanes.ownLane(stage.splits, worker, state.pool.usable) != Lanes.NONE) {
      return false;
    }
    if (stage.passedOverMicros < stage.lastHandedMicros) {
      stage.passedOverMicros = state.now;
    }
    stage.sharedScan = state.now - stage.passedOverMicros < PATIENCE_MICROS;
    return stage.sharedScan;
  }

  private static Set<String> tablesOf(StageState stage) {
    return stage.plan.program().tables().values().stream()
        .map(TableSchema::url)
        .collect(Collectors.toSet());
  }
}
