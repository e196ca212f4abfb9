package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.log.LoggedJob;
import java.time.Instant;

/**
 * Which jobs may have done more than the log knows, because it has come from a backup.
 *
 * @param restoredUpTo the last version of the log that a restore may have brought back
 * @param startedAt when this coordinator started
 */
public record Backups(long restoredUpTo, Instant startedAt) {
  static final Backups NONE = new Backups(0, Instant.MIN);

  boolean mayHaveRestored(LoggedJob job) {
    return job.number() <= restoredUpTo;
  }

  /**
   * The state and every disk may have been put back together from images, which looks just like a
   * restart. So such a job looks for its output too, but is left in no doubt if that shows nothing.
   */
  boolean mayHavePutBack(LoggedJob job) {
    return mayHaveRestored(job) || job.submitted().at().isBefore(startedAt);
  }
}
