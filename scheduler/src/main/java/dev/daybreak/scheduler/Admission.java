package dev.daybreak.scheduler;

import java.util.Optional;

/** Refuses new jobs while the pool could not hold them. */
final class Admission {
  static final int MAX_JOBS = 20_000;

  /** Half of the queue, so that no one team can shut the others out. */
  static final int MAX_JOBS_PER_TEAM = MAX_JOBS / 2;

  private static final double MAX_DISK_USE = 0.9;

  private Admission() {}

  static Optional<String> refusal(State state, String team) {
    if (state.jobs.all().size() >= MAX_JOBS) {
      return Optional.of(
          "The pool has %d unfinished jobs, which is its limit. Submit again when some have ended."
              .formatted(MAX_JOBS));
    }
    if (state.jobs.countOf(team) >= MAX_JOBS_PER_TEAM) {
      return Optional.of(
          "Team %s has %d unfinished jobs, which is its limit. Submit again when some have ended."
              .formatted(team, MAX_JOBS_PER_TEAM));
    }
    double used = 0;
    double capacity = 0;
    for (Worker worker : state.pool.live) {
      used += worker.disk.usedBytes();
      capacity += worker.disk.capacityBytes();
    }
    if (used > MAX_DISK_USE * capacity && !state.jobs.all().isEmpty()) {
      return Optional.of(
          "The workers' disks are %.0f%% full. Submit again when some jobs have ended, or add disk."
              .formatted(100 * used / capacity));
    }
    return Optional.empty();
  }
}
