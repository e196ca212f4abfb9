package dev.daybreak.scheduler.placement;

import dev.daybreak.protocol.TaskKind;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.Pacer;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Knows which tasks stand still because the store is slow to them. By rank alone a worker would be
 * sent more of the same, and every job would wait for one slow server. So each such slot gets a
 * {@linkplain TaskKind#STAND_IN stand-in}, from a stage that the store does not hold up.
 *
 * <p>Invariant: stand-ins hardly add to the load of whatever is slow. Most tables lie on every
 * server, and their scans would take the slow one from the jobs that rank higher. So a scan has one
 * stand-in, and one more for each split that it has done since it last stalled. The pool has only a
 * few of scans that are untried or have stalled too. See journal/slow-stores.md.
 */
final class StoreStalls {
  /**
   * A system property for the coordinators. False gains only a figure to compare with: see
   * journal/slow-stores.md.
   */
  private static final boolean ENABLED = !"false".equals(System.getProperty("daybreak.standIns"));

  private final State state;
  private final Attempts attempts;
  private final Pacer looks = new Pacer();
  private final StoreTurns turns = new StoreTurns();

  /** When each was last said to be stalled. */
  private final Map<Attempt, Long> tasks = new LinkedHashMap<>();

  private final Map<StageState, Stall> stages = new HashMap<>();

  /** The stand-ins that read the store. */
  private final List<Attempt> scans = new ArrayList<>();

  // Counts of those, as of the last look.
  private final Map<StageState, Integer> scansOf = new HashMap<>();
  private int doubtful;

  private record Stall(long atMicros, int splitsDone) {}

  StoreStalls(State state, Attempts attempts) {
    this.state = state;
    this.attempts = attempts;
  }

  void reported(Attempt attempt) {
    tasks.put(attempt, state.now);
    attempt.stats.ranAtStallMicros = attempt.ranMicros(state.now);
    stages.put(attempt.stage, new Stall(state.now, attempt.stage.splits.coveredCount()));
    if (turns.mustYield(attempt)) {
      attempts.yieldStore(attempt);
    }
  }

  boolean holdsUp(StageState stage) {
    return stages.get(stage) instanceof Stall last
        && state.now - last.atMicros <= Tuning.STALE_MICROS;
  }

  /** The workers that have stalled tasks, if it is time to look at them. */
  List<Worker> workersIfDue() {
    if ((stages.isEmpty() && tasks.isEmpty() && scans.isEmpty()) || !looks.isDue(state.now)) {
      return List.of();
    }
    looks.charge(state.now, (tasks.size() + stages.size()) * Tuning.LOOK_MICROS);
    stages
        .entrySet()
        .removeIf(
            stall ->
                stall.getKey().satisfied()
                    || state.now - stall.getValue().atMicros > Tuning.MEMORY_MICROS);
    scans.removeIf(scan -> !scan.stage.attempts.contains(scan));
    scansOf.clear();
    doubtful = 0;
    scans.forEach(this::count);
    tasks
        .entrySet()
        .removeIf(
            task ->
                state.now - task.getValue() > Tuning.STUCK_MICROS
                    || !task.getKey().stage.attempts.contains(task.getKey()));
    turns.assign(tasks.keySet(), state.pool.usable.size());
    List<Worker> workers = tasks.keySet().stream().map(task -> task.worker).distinct().toList();
    // A few workers may have slow links of their own, which a duplicate would escape.
    if (workers.size() > Math.max(1, Tuning.MINOR * state.pool.usable.size())) {
      workers.forEach(worker -> worker.queue.stalledWithOthersAt = state.now);
    }
    return workers.stream()
        .filter(worker -> ENABLED && worker.usable() && worker.alone == 0 && worker.wide == 0)
        .toList();
  }

  /** Whether the stage is unlikely to stall too, or may find that out. */
  boolean mayStandIn(StageState stage) {
    if (holdsUp(stage) || !stage.inputs.isEmpty()) {
      return !holdsUp(stage);
    }
    return doubtful < Math.max(Tuning.SAMPLES, Tuning.MINOR * state.pool.usable.size())
        && scansOf.getOrDefault(stage, 0) <= earned(stage);
  }

  void stoodIn(Attempt attempt) {
    if (attempt.stage.inputs.isEmpty()) {
      scans.add(attempt);
      count(attempt);
    }
  }

  private void count(Attempt scan) {
    scansOf.merge(scan.stage, 1, Integer::sum);
    doubtful += holdsUp(scan.stage) || earned(scan.stage) == 0 ? 1 : 0;
  }

  /** The splits that it has done since it last stalled. */
  private int earned(StageState stage) {
    int before = stages.get(stage) instanceof Stall last ? last.splitsDone : 0;
    return Math.max(0, stage.splits.coveredCount() - before);
  }

  /** Each core that stalled tasks leave idle has one at work and one in line. */
  boolean lacksStandIn(Worker worker) {
    long standIns =
        worker.attempts.stream().filter(a -> a.standsIn() && !tasks.containsKey(a)).count();
    long computing =
        worker.attempts.stream()
            .filter(a -> a.started && !a.isPaused() && !a.standsIn() && !tasks.containsKey(a))
            .count();
    return standIns < 2 * Math.min(worker.cores - computing, stalledOn(worker));
  }

  private long stalledOn(Worker worker) {
    return worker.attempts.stream().filter(a -> tasks.containsKey(a) && !a.cancelled).count();
  }
}
