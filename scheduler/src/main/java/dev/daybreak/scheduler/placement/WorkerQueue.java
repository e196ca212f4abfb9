package dev.daybreak.scheduler.placement;

import dev.daybreak.protocol.Priorities;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Member;
import dev.daybreak.scheduler.membership.Worker;

/**
 * Decides how many tasks one worker is sent ahead of its slots, and whether another has a place.
 */
public final class WorkerQueue {

  private final Worker worker;

  /** Its slots that a team which hogs them may keep. */
  public int hogged;

  /** When the store last stalled one of its tasks, and those of many other workers too. */
  long stalledWithOthersAt = Member.NEVER;

  public WorkerQueue(Worker worker) {
    this.worker = worker;
  }

  int idleSlots() {
    return worker.usable() && worker.alone == 0 ? Math.max(0, worker.slots - worker.active) : 0;
  }

  /** About when it would have done its tasks, and so much more slot time. */
  double microsToEnd(double moreMicros) {
    return ((double) worker.activeMicros + moreMicros) * worker.speed.slowness() / worker.slots;
  }

  /** Unlike an idle slot, it does not even have a task in the background. */
  boolean hasUnwantedSlot() {
    return worker.attempts.stream().filter(attempt -> attempt.started || attempt.queued()).count()
        < worker.slots;
  }

  /** Whether a task that others must give way to cannot start, as so many have begun. */
  public boolean isChoked() {
    int begun =
        worker.attempts.stream()
            .filter(attempt -> attempt.started && !attempt.cancelled)
            .mapToInt(attempt -> attempt.slots)
            .sum();
    return begun >= Priorities.MOST_BEGUN_PER_SLOT * worker.slots
        && worker.attempts.stream()
            .anyMatch(a -> a.queued() && a.priority != Priorities.BACKGROUND);
  }

  /** Whether one more task should wait here, so that no slot has to wait for the leader. */
  boolean hasRoom() {
    return worker.usable()
        && worker.alone == 0
        // Whatever queued behind a wide task would wait too long.
        && worker.wide == 0
        && hogged < worker.slots
        // More than its slots are running when some wait for the store and have lent theirs.
        && (worker.active - queuedStandIns() < Math.max(worker.slots, worker.running) + ahead()
            || (worker.active < 4 * worker.slots
                && worker.activeMicros < worker.slots * Tuning.ROUND_TRIP_MICROS));
  }

  /** They take no place from the jobs whose slots they fill. */
  private int queuedStandIns() {
    int count = 0;
    for (Attempt attempt : worker.attempts) {
      count += attempt.standsIn() && attempt.queued() ? 1 : 0;
    }
    return count;
  }

  /** Whether a task of this priority would overtake or displace enough to be worth adding. */
  boolean hasRoomAhead(int priority) {
    if (!worker.usable() || worker.alone > 0 || isFull()) {
      return false;
    }
    int before = 0;
    for (Attempt attempt : worker.attempts) {
      if (attempt.started
          ? !Priorities.displaces(priority, attempt.priority)
          : attempt.queued() && attempt.priority <= priority) {
        before += attempt.isWide() ? worker.slots + ahead() : 1;
      }
    }
    return before < worker.slots + ahead();
  }

  /**
   * Whether a task of this priority that needs no peer would get a slot at once. A queued one that
   * could have had such a slot for some time is waiting for its input.
   */
  boolean wouldStart(int priority, long now) {
    int taken = 0;
    for (Attempt attempt : worker.attempts) {
      if (attempt.started
          ? !Priorities.displaces(priority, attempt.priority)
          : attempt.priority <= priority && isAboutToStart(attempt, now)) {
        taken += attempt.slots;
      }
    }
    return taken < worker.slots && worker.usable() && worker.alone == 0 && !isFull();
  }

  private static boolean isAboutToStart(Attempt attempt, long now) {
    return attempt.queued()
        && (attempt.stage.inputs.isEmpty() || now - attempt.sinceMicros < Tuning.TICK_MICROS / 2);
  }

  /** Whether it takes no further task, however urgent. */
  boolean isFull() {
    return worker.active >= 3 * (worker.slots + ahead());
  }

  /** The empty slots that no task is about to take, though it has tasks enough for them. */
  int stalledSlots(long now) {
    if (worker.running >= worker.slots || worker.active < worker.slots || worker.alone > 0) {
      return 0;
    }
    int stalled = worker.slots - worker.running;
    for (Attempt attempt : worker.attempts) {
      stalled -= isAboutToStart(attempt, now) ? 1 : 0;
    }
    return Math.max(0, stalled);
  }

  /** A blocked task frees its place, and another of its stage would only take it and block too. */
  boolean isBlockedOn(StageState stage) {
    return worker.attempts.size() > worker.active
        && worker.attempts.stream().anyMatch(attempt -> attempt.blocked && attempt.stage == stage);
  }

  private int ahead() {
    return worker.slowness.factor() > 2
        ? 0
        : Math.clamp(worker.slots / 2, Math.min(2, worker.slots), worker.slots);
  }
}
