package dev.daybreak.coordinator.leader;

import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.log.Action;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.plan.table.TableWrite;
import org.jspecify.annotations.Nullable;

/**
 * Tells the winner of a race to create a table from a job that rebuilt it.
 *
 * <p>Invariant: a job that may have created its table adds rows to one that another job began only
 * if that job's input was pinned before this one could have published. Otherwise the table may have
 * been deleted, and made again from a copy of this job's rows.
 */
final class CreationRace {
  private CreationRace() {}

  /** Whether the job may go on as if it had lost a plain race to the table's first writer. */
  static boolean isLostTo(@Nullable LoggedJob firstWriter, LoggedJob job) {
    if (firstWriter == null
        || !(firstWriter.pinnedAt() instanceof Long pinnedAt)
        || !(firstWriter.action() instanceof Action.WriteTable theirs)
        || !(job.action() instanceof Action.WriteTable own)
        || !theirs.table().equals(own.table())) {
      return false;
    }
    return onlyCreates(job.submission())
        || (job.exposedAt() instanceof Long exposedAt && pinnedAt <= exposedAt);
  }

  /** Such a job adds nothing to the other's table, and fails because that exists. */
  private static boolean onlyCreates(Submission job) {
    return TableWrite.of(job.output(), job.overwrite(), job.write()) instanceof TableWrite write
        && write.mode() == TableWrite.Mode.CREATE;
  }
}
