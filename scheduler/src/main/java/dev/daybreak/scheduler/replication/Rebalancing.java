package dev.daybreak.scheduler.replication;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.scheduler.lineage.Run;
import dev.daybreak.scheduler.lineage.SharedStage;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives new workers their share of each gathered exchange. Its readers run where it lies, so a
 * worker that joins later would otherwise stand idle beside them.
 */
final class Rebalancing {
  private final State state;
  private final Replicator replicator;
  private long nextReview = Long.MIN_VALUE;

  Rebalancing(State state, Replicator replicator) {
    this.state = state;
    this.replicator = replicator;
  }

  void review() {
    if (state.now < nextReview || state.pool.usable.isEmpty()) {
      return;
    }
    nextReview = state.now + Tuning.STUCK_MICROS;
    for (Job job : state.jobs.all()) {
      if (job.shared instanceof SharedStage shared) {
        job.stages.values().stream()
            .filter(stage -> !stage.inputs.isEmpty())
            .forEach(stage -> review(stage, microsNeeded(shared, state.now)));
      }
    }
  }

  /** Until its last reader is forecast to end. */
  static double microsNeeded(SharedStage shared, long now) {
    return shared.readers.stream()
        .mapToDouble(job -> Math.max(0, job.estimate.forecastMicros - now))
        .max()
        .orElse(0);
  }

  private void review(StageState stage, double neededMicros) {
    StageCopies copies = stage.copies;
    int usable = state.pool.usable.size();
    if (copies.poolAtStart == 0) {
      copies.poolAtStart = usable;
    }
    if (stage.splits.coveredCount() < stage.splits.count()) {
      return;
    }
    Map<Worker, List<Run>> shares = shares(stage);
    if (copies.partOfPool == 0) {
      copies.partOfPool = Math.min(1, (double) shares.size() / copies.poolAtStart);
    }
    int width = (int) Math.round(copies.partOfPool * usable);
    double shareBytes = (double) stage.madeBytes / Math.max(1, width);
    // A new worker's code is cold at first, and would hold up a night that is about to end.
    if (neededMicros < Tuning.RETURN_MICROS
        || state.tuning.moveMicros(shareBytes) > Tuning.MINOR * neededMicros) {
      return;
    }
    state.pool.usable.stream()
        .filter(worker -> !shares.containsKey(worker) && Replicator.hasRoom(worker))
        .limit(Math.max(0, width - shares.size()))
        .toList()
        .forEach(newcomer -> fill(newcomer, shares, shareBytes));
  }

  /** It keeps the runs that are on their way to a worker with that one. */
  private Map<Worker, List<Run>> shares(StageState stage) {
    Map<Worker, List<Run>> shares = new LinkedHashMap<>();
    stage.copies.movedTo.entrySet().removeIf(move -> hasFailed(move.getKey(), move.getValue()));
    for (Run run : stage.runs.values()) {
      if (stage.copies.movedTo.getOrDefault(run, StageCopies.readAt(run)) instanceof Worker at) {
        shares.computeIfAbsent(at, _ -> new ArrayList<>()).add(run);
      }
    }
    return shares;
  }

  private boolean hasFailed(Run run, Worker to) {
    return !to.usable() || !(run.holders.contains(to) || replicator.isCopying(run));
  }

  /** Takes runs from the fullest workers, for as long as that makes the shares more even. */
  private void fill(Worker newcomer, Map<Worker, List<Run>> shares, double shareBytes) {
    for (double has = 0; has < shareBytes && !shares.isEmpty(); ) {
      List<Run> fullest =
          Collections.max(shares.values(), Comparator.comparingDouble(Rebalancing::bytes));
      if (fullest.isEmpty()) {
        return;
      }
      Run run = fullest.getLast();
      if (has + run.bytes >= bytes(fullest) || (has > 0 && has + run.bytes / 2.0 > shareBytes)) {
        return;
      }
      fullest.removeLast();
      run.stage.copies.movedTo.put(run, newcomer);
      if (!run.holders.contains(newcomer)) {
        replicator.enqueue(run);
      }
      has += (double) run.bytes;
    }
  }

  private static double bytes(List<Run> runs) {
    return runs.stream().mapToDouble(run -> (double) run.bytes).sum();
  }
}
