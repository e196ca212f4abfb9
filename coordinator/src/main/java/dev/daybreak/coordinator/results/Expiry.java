package dev.daybreak.coordinator.results;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Rows;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.storage.store.ObjectInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides which results are to be deleted. */
public final class Expiry {
  private Expiry() {}

  /** Takes the results by job, and a log that is known to be no older than their listing. */
  public static List<ObjectInfo> due(Map<String, ObjectInfo> results, JobLog log, Instant now) {
    List<ObjectInfo> due = new ArrayList<>();
    List<LoggedJob> ended = new ArrayList<>();
    results.forEach(
        (id, file) -> {
          if (!(log.find(id) instanceof LoggedJob job)) {
            due.add(file);
          } else if (job.ending() != null) {
            ended.add(job);
          }
        });
    ended.sort(Comparator.comparing(Expiry::endOf).reversed());
    Map<String, Long> bytesByTeam = new HashMap<>();
    for (LoggedJob job : ended) {
      ObjectInfo file = requireNonNull(results.get(job.id()));
      if (requireNonNull(bytesByTeam.merge(job.team(), file.size(), Long::sum))
              > Rows.MAX_BYTES_OF_TEAM
          || endOf(job).plus(Rows.KEPT_FOR).isBefore(now)) {
        due.add(file);
      }
    }
    return due;
  }

  private static Instant endOf(LoggedJob job) {
    return requireNonNull(job.ending()).at();
  }
}
