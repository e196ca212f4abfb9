package dev.daybreak.scheduler.lineage;

import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Does without the runs of a live worker that is not worth waiting for, as if it were lost.
 *
 * <p>Invariant: slow is not dead. It keeps them, and those that have not been made again count once
 * more when it is back in use.
 */
public final class AbandonedRuns {
  private final State state;
  private final Runs runs;
  private final Attempts attempts;
  private final Map<Worker, List<Run>> byHolder = new LinkedHashMap<>();

  public AbandonedRuns(State state, Runs runs, Attempts attempts) {
    this.state = state;
    this.runs = runs;
    this.attempts = attempts;
  }

  /**
   * The slot time of the needed runs that it alone holds, and of its part of what lies behind them.
   */
  public static double remakeMicros(Worker holder) {
    return holder.runs.stream()
        .filter(run -> run.needed() && run.holders.size() == 1)
        .mapToDouble(
            run ->
                run.stage.micros(run.stage.splits.cost(run.range))
                    * Math.max(1, run.stage.copies.timesOwnWork))
        .sum();
  }

  /** Call for a worker that is out of use. */
  public void abandon(Worker holder) {
    List.copyOf(holder.attempts).forEach(attempts::cancel);
    List<Run> held = List.copyOf(holder.runs);
    held.forEach(run -> runs.lose(holder, run));
    byHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).addAll(held);
    ToWorker news = new ToWorker.PeersLost(List.of(holder.name()));
    state.pool.live.forEach(worker -> state.outbox.send(worker, news));
  }

  public boolean has(Worker holder) {
    return byHolder.containsKey(holder);
  }

  /** Call at each tick. */
  public void review() {
    for (Worker holder : List.copyOf(byHolder.keySet())) {
      if ((holder.usable() || !holder.live)
          && byHolder.remove(holder) instanceof List<Run> held
          && holder.live) {
        restore(holder, held);
      }
    }
  }

  private void restore(Worker holder, List<Run> held) {
    List<RunId> replaced = new ArrayList<>();
    for (Run run : held) {
      if (run.stage.job.ended
          || (runs.find(run.id()) instanceof Run again && holder.runs.contains(again))) {
        continue;
      }
      if (run.stage.splits.covered(run.range.start())) {
        replaced.add(run.id());
      } else {
        runs.add(holder, run.stage, run.range, run.bytes);
        state.jobs.touchLineage(run.stage.job);
      }
    }
    if (!replaced.isEmpty()) {
      state.outbox.send(holder, new ToWorker.DropRuns(replaced));
    }
  }
}
