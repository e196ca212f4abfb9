package dev.daybreak.scheduler;

import java.util.Optional;

/** Refuses new jobs while the disks could not hold them. The job log limits their number. */
final class Admission {

  private static final double MAX_DISK_USE = 0.9;

  private Admission() {}

  static Optional<String> refusal(State state) {
    double used = 0;
    double capacity = 0;
    for (Worker worker : state.pool.live) {
      used += worker.disk.usedBytes();
      // A capacity falls below what is used when something else fills the disk.
      capacity += Math.max(worker.disk.usedBytes(), worker.disk.capacityBytes());
    }
    if (used > MAX_DISK_USE * capacity && !state.jobs.all().isEmpty()) {
      return Optional.of(
          "The workers' disks are %.0f%% full. Submit again when some jobs have ended, or add disk."
              .formatted(100 * used / capacity));
    }
    return Optional.empty();
  }
}
