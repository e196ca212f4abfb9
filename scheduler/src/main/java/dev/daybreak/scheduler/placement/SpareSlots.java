package dev.daybreak.scheduler.placement;

import dev.daybreak.protocol.Priorities;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;

/**
 * Says when a worker with more than two slots for each core leaves the further ones empty. A task
 * there starts at once, slows the others on its core, and cannot be taken back. So a stage would
 * end with eight tasks on one core, while other cores stood idle. See journal/elastic-crews.md.
 *
 * <p>Invariant: a stage that has been declined everywhere for a second gets a spare slot, so tasks
 * that do not end keep no job from starting.
 */
final class SpareSlots {
  private final State state;
  private final TaskSize taskSize;

  SpareSlots(State state, TaskSize taskSize) {
    this.state = state;
    this.taskSize = taskSize;
  }

  boolean declines(Worker worker, StageState stage, int priority) {
    if (worker.usefulSlots() == worker.slots) {
      return false;
    }
    return Priorities.isUrgent(priority)
        ? hasEnoughAsUrgent(worker, priority)
        : wouldEndLast(worker) && state.now - stage.lastHandedMicros < Tuning.STUCK_MICROS;
  }

  /** Whether the others would have done all the work that is ready before it had done its own. */
  boolean wouldEndLast(Worker worker) {
    return worker.usefulSlots() < worker.slots
        && worker.active >= worker.usefulSlots()
        && (double) worker.activeMicros * (state.pool.usable.size() - 1)
            > Math.max(0, taskSize.readyMicros());
  }

  private static boolean hasEnoughAsUrgent(Worker worker, int priority) {
    return worker.attempts.stream()
            .filter(a -> (a.started || a.queued()) && a.priority <= priority)
            .count()
        >= 2L * worker.usefulSlots();
  }
}
