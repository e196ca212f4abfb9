package dev.daybreak.scheduler;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Stops a running task for a job that would miss its deadline by waiting for that slot. It is the
 * only case in which work is thrown away to make room.
 */
final class Preemption {
  private Preemption() {}

  static void makeRoomForDeadlines(State state, Attempts attempts) {
    for (Attempt urgent : attempts.all()) {
      if (urgent.job().tier == Tier.DEADLINE && waitsForSlot(state, urgent)) {
        victimFor(state, urgent).ifPresent(attempts::cancel);
      }
    }
  }

  private static boolean waitsForSlot(State state, Attempt attempt) {
    Worker worker = attempt.worker;
    return attempt.queued()
        && state.now - attempt.sinceMicros >= Micros.SECOND
        && worker.running >= worker.slots
        && worker.attempts.stream().noneMatch(other -> other.cancelled);
  }

  /** The task that has done least, unless a slot will be free in time anyway. */
  private static Optional<Attempt> victimFor(State state, Attempt urgent) {
    Job job = urgent.job();
    List<Attempt> running = urgent.worker.attempts.stream().filter(other -> other.started).toList();
    long wait =
        running.stream()
            .mapToLong(a -> a.sinceMicros + a.expectedMicros - state.now)
            .min()
            .orElse(0);
    if (wait <= Deadlines.slackPerBarrier(job, state.now) / 2) {
      return Optional.empty();
    }
    return running.stream()
        .filter(other -> other.job().rank > job.rank)
        .max(Comparator.comparingLong(other -> other.sinceMicros));
  }
}
