package dev.daybreak.scheduler.placement;

import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.Pacer;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import java.util.List;

/** Takes queued tasks back from busy workers while other slots are idle, so that no tail forms. */
public final class Stealing {

  private final State state;
  private final Attempts attempts;
  private final Placement placement;
  private final Pacer looks = new Pacer();

  public Stealing(State state, Attempts attempts, Placement placement) {
    this.state = state;
    this.attempts = attempts;
    this.placement = placement;
  }

  public void steal() {
    if (state.vacancies.idle.isEmpty()
        || state.vacancies.backlogged.isEmpty()
        || !looks.isDue(state.now)) {
      return;
    }
    int workers = state.vacancies.idle.size() + state.vacancies.backlogged.size();
    looks.charge(state.now, workers * Tuning.LOOK_MICROS);
    int wanted = state.vacancies.idleSlots() - attempts.recalls();
    for (Worker worker : List.copyOf(state.vacancies.backlogged)) {
      if (wanted <= 0) {
        return;
      }
      for (Attempt attempt : worker.unstarted().reversed()) {
        if (wanted > 0 && worker.active > worker.slots && movable(attempt)) {
          noteIfStuck(attempt);
          attempts.recall(attempt);
          wanted--;
        }
      }
    }
  }

  /** A task that must run alone waits for its worker's other tasks, which may never end. */
  public void moveLoneTasks() {
    for (Attempt attempt : attempts.all()) {
      if (attempt.alone
          && attempt.queued()
          && state.now - attempt.sinceMicros >= Tuning.STUCK_MICROS
          && placement.isSoonerAloneElsewhere(
              attempt.stage, attempt.range.start(), attempt.worker)) {
        attempts.recall(attempt);
      }
    }
  }

  /** Whether an idle slot would take its splits. If not, they would only come back here. */
  private boolean movable(Attempt attempt) {
    StageState stage = attempt.stage;
    Worker worker = attempt.worker;
    // Such a queue empties before a task could be moved.
    boolean soon =
        worker.activeMicros < worker.slots * Tuning.MIN_TASK_MICROS / 2
            && state.now - attempt.sinceMicros < Tuning.MIN_TASK_MICROS / 2;
    return attempt.queued()
        && !soon
        && !attempt.alone
        && stage.splits.pendingCost() == 0
        && stage.inputsReady()
        && stage.job.pausedUntil <= state.now
        && stage.job.mayUse(state.vacancies.idle.getFirst(), state.now)
        && !needsLongerForInput(attempt)
        && worthFetchingAgain(attempt)
        && placement.worthMoving(attempt);
  }

  private void noteIfStuck(Attempt attempt) {
    long waited = state.now - attempt.sinceMicros;
    if (awaitsInput(attempt) && waited >= Tuning.STUCK_MICROS) {
      attempt.stage.affinity.stuckMicros.put(attempt.range.start(), waited);
    }
  }

  /**
   * A stolen task's fetches start over. So each try gets twice as long as the last, or none might
   * last until a silent holder times out.
   */
  private boolean needsLongerForInput(Attempt attempt) {
    return awaitsInput(attempt)
        && attempt.stage.affinity.stuckMicros.get(attempt.range.start()) instanceof Long last
        && state.now - attempt.sinceMicros < 2 * last;
  }

  private static boolean awaitsInput(Attempt queued) {
    return queued.worker.running < queued.worker.slots && !queued.stage.inputs.isEmpty();
  }

  /**
   * A queued task has asked for its input already, and a pool that always has an idle slot
   * somewhere would pass such tasks round. So one moves only if its bytes are nothing beside its
   * work, or if asking every worker again is little beside the time for which it has waited behind
   * other tasks.
   */
  private boolean worthFetchingAgain(Attempt attempt) {
    StageState stage = attempt.stage;
    double part = (double) stage.splits.cost(attempt.range) / (double) stage.splits.totalCost();
    double moveMicros = state.tuning.moveMicros(part * (double) stage.inputBytes);
    if (stage.splits.cost(attempt.range) >= Tuning.FAR * Tuning.FAR * moveMicros) {
      return true;
    }

    double fetchMicros =
        Math.max(
            stage.usualFetchMicros(),
            moveMicros + state.pool.usable.size() * PoolShape.MICROS_PER_PEER);
    return attempt.worker.running >= attempt.worker.slots
        && state.now - attempt.sinceMicros >= Tuning.FAR * fetchMicros;
  }
}
