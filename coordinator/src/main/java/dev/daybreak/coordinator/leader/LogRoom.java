package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Footprint;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Receipt;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.plan.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what teams add to the log within the coordinators' heaps: unfinished jobs and named tables.
 *
 * <p>Invariant: only a change that is not in the log yet is refused. What an earlier leader
 * acknowledged is counted, and stays however much it is.
 */
final class LogRoom {
  private record Table(String team, String name) {}

  private final JobLog log;
  private final Allowance<String> jobs;
  private final Allowance<Table> tables;

  LogRoom(JobLog log, long heapBytes) {
    this.log = log;
    jobs = new Allowance<>(heapBytes / 32, heapBytes / 16);
    tables = new Allowance<>(heapBytes / 128, heapBytes / 32);
    log.jobs().values().forEach(job -> countJob(job.id()));
    log.settings()
        .tables()
        .forEach((team, named) -> named.keySet().forEach(name -> countTable(team, name)));
  }

  /** Takes room for changes that are about to be logged, or says why there is none. */
  Verdict.@Nullable Refused take(List<Change> changes) {
    return switch (changes.getFirst()) {
      case Change.Submitted submitted -> {
        String team = requireNonNull(submitted.submission().team());
        yield jobs.take(submitted.job(), team, Footprint.of(changes))
            ? null
            : new Verdict.Refused(
                ErrorCode.LIMIT_EXCEEDED,
                "Unfinished jobs take too much room: %s. Submit later, or shorten the SQL, tables and parameters."
                    .formatted(jobs.describe(team)));
      }
      case Change.TableSet(String team, String name, TableDefinition table) when table != null ->
          tables.take(new Table(team, name), team, Footprint.of(table))
              ? null
              : new Verdict.Refused(
                  ErrorCode.LIMIT_EXCEEDED,
                  "Named tables take too much room: %s. Drop some, or declare fewer columns."
                      .formatted(tables.describe(team)));
      case Change.Requested(Receipt receipt, Change change)
          when change != null && log.receipts().find(receipt.request()) == null ->
          take(List.of(change));
      default -> null;
    };
  }

  /** Counts what the log holds after a change, whether or not that took effect. */
  void applied(Change change) {
    switch (change) {
      case Change.Submitted submitted -> countJob(submitted.job());
      case Change.Pinned pinned -> countJob(pinned.job());
      case Change.Turned turned -> countJob(turned.job());
      case Change.Ended ended -> countJob(ended.job());
      case Change.TableSet set -> countTable(set.team(), set.name());
      case Change.Requested(_, Change inner) when inner != null -> applied(inner);
      default -> {}
    }
  }

  private void countJob(String id) {
    if (log.find(id) instanceof LoggedJob job && job.ending() == null) {
      jobs.set(
          id,
          job.team(),
          Footprint.of(job.submitted()) + Footprint.of(job.query()) + Footprint.of(job.cursor()));
    } else {
      jobs.release(id);
    }
  }

  private void countTable(String team, String name) {
    if (log.settings().tablesOf(team).get(name) instanceof TableDefinition table) {
      tables.set(new Table(team, name), team, Footprint.of(table));
    } else {
      tables.release(new Table(team, name));
    }
  }
}
