package dev.daybreak.scheduler.replication;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.Run;
import dev.daybreak.scheduler.lineage.Runs;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Deletes the stages that a job has finished reading. With them a loss costs the lost worker's
 * share of each, and without them all of it, so they stay until two {@link Checkpoint}s shield
 * them.
 *
 * <p>A job that holds over a quarter of the disks leaves room for repairs and its next checkpoint.
 * It keeps nothing behind the last, nor a later stage that it could cheaply make again.
 */
final class RunCollector {
  private final State state;
  private final Runs runs;
  private final Replicator replicator;
  private final LossRates rates;

  RunCollector(State state, Runs runs, Replicator replicator, LossRates rates) {
    this.state = state;
    this.runs = runs;
    this.replicator = replicator;
    this.rates = rates;
  }

  /** Returns the jobs that have begun or ceased to wait for copies. */
  List<Job> review() {
    rates.review();
    List<Job> changed = new ArrayList<>();
    for (Job job : state.jobs.all()) {
      if (job.shared == null) {
        for (StageState stage : job.stages.values()) {
          if (isAsGoodAsCheckpoint(stage)) {
            if (stage.copies.checkpoint == null) {
              stage.copies.makeCheckpoint(job);
            }
            stage.copies.established = true;
          }
        }
        // A job that wants nothing is committing, or looking into a failure, and may yet go back.
        if (!job.lineageStale && job.stages.values().stream().anyMatch(stage -> stage.wanted)) {
          review(job, changed);
        }
      }
    }
    return changed;
  }

  private void review(Job job, List<Job> changed) {
    boolean overBudget = state.jobs.lookahead.isOverBudget(job);
    // For each stage, the fewest whole checkpoints between it and work that is still to come.
    Map<StageState, Integer> shields = new HashMap<>();
    Set<StageState> inUse = new HashSet<>();
    for (StageState stage : job.stages.descendingMap().values()) {
      boolean live =
          stage.wanted || stage.failed || !stage.satisfied() || !stage.attempts.isEmpty();
      if (live) {
        inUse.add(stage);
        inUse.addAll(stage.inputs);
      }

      int own = live ? 0 : shields.getOrDefault(stage, Tuning.KEPT_CHECKPOINTS);
      stage.copies.superseded |= own > 0;
      if (own >= (overBudget ? 1 : Tuning.KEPT_CHECKPOINTS)
          || (overBudget && !inUse.contains(stage) && isCheapToRemake(stage))) {
        collect(stage);
      } else if (stage.copies.isLastCheckpoint()
          && stage.attempts.isEmpty()
          && stage.copiedRuns < stage.runs.size()) {
        retryCopies(stage);
      }
      pace(stage, overBudget, changed);
      int behind = own + (isWholeCheckpoint(stage) ? 1 : 0);
      stage.inputs.forEach(input -> shields.merge(input, behind, Math::min));
    }
  }

  /**
   * A job that outruns its copies fills the disks with checkpoints, none of them whole. It waits
   * only while copies keep arriving, so those that fail cannot stop it.
   */
  private void pace(StageState stage, boolean overBudget, List<Job> changed) {
    StageCopies copies = stage.copies;
    copies.racesLosses =
        overBudget
            && copies.isLastCheckpoint()
            && stage.holders.keySet().stream().anyMatch(rates::isOftenLost);
    boolean isAwaited =
        copies.racesLosses
            && stage.copiedRuns < stage.runs.size()
            && state.now - copies.copiedAt < Tuning.RETRY_MICROS;
    if (isAwaited != copies.isAwaited) {
      copies.isAwaited = isAwaited;
      changed.add(stage.job);
    }
  }

  /**
   * Checkpoints are not logged, so a new leader knows them by their copies, of which a loss may
   * just have taken some. A stage whose runs were each worth copying is one too.
   */
  private static boolean isAsGoodAsCheckpoint(StageState stage) {
    return stage.splits.coveredCount() == stage.splits.count()
        && (stage.job.inherited ? 2 : 1) * stage.copiedRuns >= stage.runs.size();
  }

  /**
   * Whether going back to the last checkpoint would be the lesser part of the job, and is unlikely.
   */
  private boolean isCheapToRemake(StageState stage) {
    if (stage.copies.checkpoint != null || stage.holders.isEmpty()) {
      return false;
    }
    double micros = StageCopies.exposed(stage).stream().mapToDouble(StageState::totalMicros).sum();
    double lossesPerMicro = stage.holders.keySet().stream().mapToDouble(rates::perMicro).sum();
    return micros <= Tuning.SIGNIFICANT * Tuning.MARGIN * stage.job.sizeMicros()
        && lossesPerMicro * micros / state.pool.slots() <= Tuning.NEGLIGIBLE;
  }

  /** Copies are ordered when a run is made or loses a holder. This finds those that failed. */
  private void retryCopies(StageState stage) {
    if (state.now >= stage.copies.nextSearchMicros) {
      stage.copies.nextSearchMicros = state.now + stage.runs.size() * Tuning.LOOK_MICROS;
      stage.runs.values().stream().filter(StageCopies::lacksCopy).forEach(replicator::enqueue);
    }
  }

  private static boolean isWholeCheckpoint(StageState stage) {
    return stage.copies.checkpoint != null
        && stage.attempts.isEmpty()
        && stage.splits.coveredCount() == stage.splits.count()
        && stage.copiedRuns == stage.runs.size();
  }

  private void collect(StageState stage) {
    stage.copies.checkpoint = null;
    stage.copies.timesOwnWork = 0;
    Map<Worker, List<Run>> doomed = new LinkedHashMap<>();
    for (Run run : stage.runs.values()) {
      if (!run.needed()) {
        run.holders.forEach(
            holder -> doomed.computeIfAbsent(holder, _ -> new ArrayList<>()).add(run));
      }
    }
    doomed.forEach(runs::drop);
  }
}
