package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.iceberg.TableNeeds;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * What the log said of jobs' plans when a call was made.
 *
 * @param pinned the queries of unfinished jobs
 * @param targets the folders of the tables that those jobs write
 * @param ended the jobs that have ended, but may be among the {@link UnloggedPlans}
 */
public record LoggedPlans(
    Map<String, Blob> pinned, Map<String, String> targets, Set<String> ended) {
  static LoggedPlans in(JobLog log, Instant now) {
    var logged = new LoggedPlans(new HashMap<>(), new HashMap<>(), new HashSet<>());
    Instant lately = now.minus(UnloggedPlans.REMEMBERED.multipliedBy(2));
    for (LoggedJob job : log.jobs().values()) {
      if (job.ending() == null && job.query() != null) {
        logged.pinned.put(job.id(), job.query());
        if (IcebergUrl.is(job.output())) {
          logged.targets.put(job.id(), IcebergUrl.place(job.output()));
        }
      } else if (job.ending() != null && job.ending().at().isAfter(lately)) {
        logged.ended.add(job.id());
      }
    }
    return logged;
  }

  /** What these jobs, and all that have been planned since, need of the table in a folder. */
  TableNeeds needsOf(String folder, StoredPlans plans, Duration patience) {
    UnloggedPlans.Seen later = plans.unlogged().await(folder, patience);
    Map<String, Blob> blobs = new HashMap<>(later.kept());
    blobs.keySet().removeAll(ended);
    blobs.putAll(pinned);
    var foundNoTable = new AtomicBoolean();
    Stream<Query> kept =
        blobs.entrySet().stream()
            .flatMap(
                job -> {
                  Optional<Query> query = plans.find(job.getKey(), job.getValue(), Query.class);
                  if (folder.equals(targets.get(job.getKey()))
                      && query
                          .map(Query::output)
                          .filter(output -> output.base() == null)
                          .isPresent()) {
                    foundNoTable.set(true);
                  }
                  return query.stream();
                });
    TableNeeds needs = TableNeeds.of(Stream.concat(later.made().stream(), kept), folder);
    return foundNoTable.get() ? needs.withAllSnapshots() : needs;
  }
}
