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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log said of jobs' plans when a call was made.
 *
 * @param pinned the queries of unfinished jobs
 * @param targets the folders of the tables that those jobs write
 * @param ended the jobs that have ended, but may be among the {@link UnloggedPlans}
 */
public record LoggedPlans(
    Map<String, Blob> pinned, Map<String, String> targets, Set<String> ended) {
  /** For a call that deletes no file. */
  static final LoggedPlans UNASKED = new LoggedPlans(Map.of(), Map.of(), Set.of());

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
  TableNeeds needsOf(
      String folder, StoredPlans plans, UnloggedPlans.Watch watch, Duration patience) {
    UnloggedPlans.Seen later = watch.await(folder, patience);
    Map<String, Blob> blobs = new HashMap<>(later.kept());
    blobs.keySet().removeAll(ended);
    blobs.putAll(pinned);
    Set<@Nullable String> foundEmpty = new HashSet<>();
    Stream<Query> kept =
        blobs.entrySet().stream()
            .flatMap(
                job -> {
                  Optional<Query> query = plans.find(job.getKey(), job.getValue(), Query.class);
                  if (query
                      .map(Query::output)
                      .filter(output -> output.base() == null)
                      .isPresent()) {
                    foundEmpty.add(targets.get(job.getKey()));
                  }
                  return query.stream();
                });
    TableNeeds needs = TableNeeds.of(Stream.concat(later.made().stream(), kept), folder);
    return foundEmpty.contains(folder) ? needs.withAllSnapshots() : needs;
  }
}
