package dev.daybreak.scheduler.placement;

import dev.daybreak.plan.Use;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.forecast.Lateness;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds tasks that are far behind the rate of their stage, and has their splits done elsewhere too.
 * Whichever run comes first is used.
 */
public final class Stragglers {

  private final State state;
  private final Attempts attempts;

  public Stragglers(State state, Attempts attempts) {
    this.state = state;
    this.attempts = attempts;
  }

  public void duplicateLate() {
    int spare = state.vacancies.idleCores();
    Map<StageState, Boolean> heldUp = new HashMap<>();
    Map<StageState, Boolean> slowStore = new HashMap<>();
    boolean storeIsFull = isLateOnMany(attempts.all().stream().filter(Stragglers::mayWaitForStore));
    for (Attempt attempt : attempts.all()) {
      boolean hasOther = state.pool.usable.size() > (attempt.worker.usable() ? 1 : 0);
      if (!hasOther || attempt.writtenOff || !late(attempt, spare > 0)) {
        continue;
      }
      boolean sourceIsSlow =
          attempt.started
              ? isTurnedAway(attempt)
                  || (storeIsFull && mayStillQueueAtStore(attempt))
                  || (!late(attempt, false)
                      && slowStore.computeIfAbsent(attempt.stage, this::waitsForStore))
              : heldUp.computeIfAbsent(attempt.stage, this::waitsForHolders);
      if (!sourceIsSlow) {
        attempts.writeOff(attempt);
        spare -= attempt.slots;
      }
    }
  }

  /**
   * Whether inputs are late on most of a stage's workers. Their holders are then slow, and a
   * duplicate would only ask more of them. The last few of many workers show nothing of the kind.
   */
  private boolean waitsForHolders(StageState stage) {
    Set<Worker> all = new HashSet<>();
    Set<Worker> waiting = new HashSet<>();
    for (Attempt attempt : stage.attempts) {
      all.add(attempt.worker);
      if (attempt.queued() && state.now - attempt.sinceMicros >= Tuning.STUCK_MICROS) {
        waiting.add(attempt.worker);
      }
    }
    return !stage.inputs.isEmpty()
        && waiting.size() > Math.max(1, all.size() / 2)
        && waiting.size() > Tuning.MINOR * stage.defined.size();
  }

  /** Whether a scan is late on many workers at once. A duplicate would ask the same slow server. */
  private boolean waitsForStore(StageState stage) {
    return stage.inputs.isEmpty() && isLateOnMany(stage.attempts.stream());
  }

  private boolean isLateOnMany(Stream<Attempt> some) {
    long workers =
        some.filter(attempt -> attempt.writtenOff || late(attempt, true))
            .map(attempt -> attempt.worker)
            .distinct()
            .count();
    return (double) workers > Math.max(Tuning.SAMPLES, Tuning.MINOR * state.pool.usable.size());
  }

  /** One full server among many holds up only a scan's last few tasks. */
  private boolean isTurnedAway(Attempt attempt) {
    Worker worker = attempt.worker;
    return (worker.member.isThrottled(state.now)
            || state.now - worker.queue.stalledWithOthersAt < Tuning.STALE_MICROS)
        && state.now - attempt.sinceMicros < Tuning.PATIENCE_MICROS
        && (attempt.stage.inputs.isEmpty() || attempt.stage.stats.use.storeWaitMicros() > 0);
  }

  /** A full store keeps tasks of every job waiting, for many times as long as they should take. */
  private boolean mayStillQueueAtStore(Attempt attempt) {
    return mayWaitForStore(attempt) && state.now - attempt.sinceMicros < Tuning.PATIENCE_MICROS;
  }

  private static boolean mayWaitForStore(Attempt attempt) {
    Use used = attempt.stage.stats.use;
    return attempt.started && used.storeWaitMicros() > used.cpuMicros();
  }

  private boolean late(Attempt attempt, boolean spare) {
    StageState stage = attempt.stage;
    Worker worker = attempt.worker;
    long elapsed = state.now - attempt.sinceMicros;
    // Whatever a task waits for, it may be a disk that hangs.
    boolean mayHang = spare && elapsed >= Tuning.PATIENCE_MICROS;
    if (attempt.alone && !(mayHang && (attempt.started || worker.running == 0))) {
      return false;
    }
    if (!mayHang
        && stage.affinity.isTiedTo(worker, attempt.range.start(), state.tuning, state.now)) {
      return false;
    }
    if (spare && isLastToFetch(attempt, elapsed)) {
      return worthAnotherTry(attempt, elapsed, spare);
    }
    // A task that has no slot though one is free is held up by a slow holder of its input.
    boolean underWay =
        attempt.started || (attempt.queued() && (worker.active <= worker.slots || mayHang));
    if (!underWay || elapsed < Tuning.STUCK_MICROS || !stage.inputsReady()) {
      return false;
    }
    boolean wide = attempt.isWide();

    boolean trusted =
        attempt.started
            && (wide ? stage.repeats.widePace.tasks() > 0 : stage.pace.tasks() >= Tuning.SAMPLES);
    // A wide task's splits are spread over many idle slots, so its duplicate ends soon.
    // A worker that has been slow over other tasks is not waited for to show it again.
    double lateWhenIdle =
        wide
            ? Tuning.SLIGHTLY_LATE
            : Math.clamp(Tuning.LATE / worker.slowness.factor(), 1, Tuning.LATE);
    // With no slot to spare, a duplicate is dear.
    if (Lateness.elapsedMicros(attempt, state.now)
        < Lateness.allowedMicros(attempt) * (spare && trusted ? lateWhenIdle : Tuning.VERY_LATE)) {
      return false;
    }
    return stage.writtenOff == 0 || worthAnotherTry(attempt, elapsed, spare);
  }

  /**
   * Whether it still waits for its input, long after most of its stage had theirs from the same
   * holders. Its own worker or link is then the slow one.
   */
  private static boolean isLastToFetch(Attempt attempt, long elapsed) {
    StageState stage = attempt.stage;
    return attempt.queued()
        && attempt.worker.running < attempt.worker.slots
        && !stage.inputs.isEmpty()
        && stage.inputsReady()
        && !stage.isRepair()
        && (double) stage.splits.missingCost() <= Tuning.MINOR * (double) stage.splits.totalCost()
        && elapsed >= Tuning.SLIGHTLY_LATE * (stage.usualFetchMicros() + Tuning.GRACE_MICROS);
  }

  /**
   * If a duplicate is late too, the work is most likely bigger than was thought. But both workers
   * may be stuck, so an idle slot of another gets a try, each after twice the wait.
   */
  private boolean worthAnotherTry(Attempt attempt, long elapsed, boolean spare) {
    Set<Worker> tried =
        attempt.stage.attempts.stream()
            .filter(other -> other.writtenOff && other.range.overlaps(attempt.range))
            .map(other -> other.worker)
            .collect(Collectors.toSet());
    return tried.isEmpty()
        || (spare
            && elapsed >= Tuning.RETURN_MICROS * Math.pow(2, tried.size() - 1)
            && state.vacancies.idle.stream()
                .anyMatch(
                    other ->
                        other != attempt.worker
                            && !tried.contains(other)
                            && attempt.job().mayUse(other, state.now)));
  }
}
