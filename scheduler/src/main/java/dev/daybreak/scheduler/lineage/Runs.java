package dev.daybreak.scheduler.lineage;

import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.membership.Worker;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The record of which worker holds which run. */
public final class Runs {
  private final State state;

  public Runs(State state) {
    this.state = state;
  }

  /** Records that the worker holds the run, which other workers may hold too. */
  public Run add(Worker worker, StageState stage, Range range, long bytes) {
    Run run = stage.runs.get(range);
    if (run == null) {
      run = new Run(stage, range, bytes);
      stage.madeBytes += stage.splits.everDone(range.start()) ? 0 : bytes;
      stage.mutableRuns.put(range, run);
      stage.splits.countRun(range, 1);
    }
    if (!worker.runs.contains(run)) {
      worker.hold(run);
      run.mutableHolders.add(worker);
      stage.copiedRuns += run.holders.size() == 2 ? 1 : 0;
      StageState.Holding holding =
          stage.mutableHolders.computeIfAbsent(worker, _ -> new StageState.Holding());
      holding.runs++;
      holding.bytes += run.bytes;
      stage.job.heldBytes += run.bytes;
      stage.job.mostHeldBytes = Math.max(stage.job.mostHeldBytes, stage.job.heldBytes);
      holding.version = ++stage.version;
      stage.job.keptOn(worker);
      state.jobs.touch(stage.job);
    }
    return run;
  }

  /** Records that the worker no longer holds the run. */
  public void lose(Worker worker, Run run) {
    if (!worker.runs.contains(run)) {
      return;
    }
    worker.lose(run);
    StageState stage = run.stage;
    run.mutableHolders.remove(worker);
    stage.copiedRuns -= run.holders.size() == 1 ? 1 : 0;
    StageState.Holding holding = Objects.requireNonNull(stage.holders.get(worker));
    holding.bytes -= run.bytes;
    stage.job.heldBytes -= run.bytes;
    if (--holding.runs == 0) {
      stage.mutableHolders.remove(worker);
    }
    stage.version++;
    if (stage.summaryRound != null) {
      stage.summaryRound.lostBy(worker);
    }
    if (run.holders.isEmpty()) {
      stage.mutableRuns.remove(run.range);
      stage.splits.countRun(run.range, -1);
    }
    state.jobs.touchLineage(stage.job);
  }

  /** Has the worker delete runs that it holds. */
  public void drop(Worker worker, List<Run> runs) {
    if (!runs.isEmpty()) {
      runs.forEach(run -> lose(worker, run));
      state.outbox.send(worker, new ToWorker.DropRuns(runs.stream().map(Run::id).toList()));
    }
  }

  /**
   * Has a worker fetch runs of one stage from their holder. They count once it says that it has.
   */
  public void copy(long request, Worker from, Worker to, List<Run> runs) {
    runs.getFirst().stage.job.keptOn(to);
    state.outbox.send(
        to, new ToWorker.CopyRuns(request, from.peer, runs.stream().map(Run::id).toList()));
  }

  /** Deletes the runs that a combined one makes needless, lest consumers fetch them instead. */
  public void dropNestedIn(Run wide) {
    if (wide.stage.isRepair()) {
      return;
    }
    for (Run run : wide.stage.runsOverlapping(wide.range)) {
      if (run != wide && wide.range.contains(run.range)) {
        List.copyOf(run.holders).forEach(holder -> drop(holder, List.of(run)));
      }
    }
  }

  public @Nullable Run find(RunId id) {
    StageState stage = state.jobs.find(id.stage());
    return stage == null ? null : stage.runs.get(id.range());
  }

  /** Forgets every run of a job that has ended. */
  public void forget(Job job) {
    for (StageState stage : job.stages.values()) {
      for (Run run : stage.runs.values()) {
        run.holders.forEach(holder -> holder.lose(run));
        run.mutableHolders.clear();
      }
    }
  }
}
