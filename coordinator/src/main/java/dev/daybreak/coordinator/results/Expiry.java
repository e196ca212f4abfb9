package dev.daybreak.coordinator.results;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.JobState;
import dev.daybreak.api.Rows;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Cursor;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.storage.store.ObjectInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides which results and stored rows are to be deleted. */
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

  /**
   * The jobs whose stored rows nothing can read any more. It takes {@link RowFolders#all}, and a
   * log that is known to be no older.
   */
  public static List<String> dueRows(
      Map<String, Optional<Instant>> folders, JobLog log, Instant now) {
    if (folders.isEmpty()) {
      return List.of();
    }
    // A call that was submitted while its session had the rows may still read them.
    Instant oldestCall =
        log.jobs().values().stream()
            .filter(job -> job.ending() == null)
            .map(job -> job.submitted().at())
            .min(Comparator.naturalOrder())
            .orElse(now);
    return folders.entrySet().stream()
        .filter(
            folder ->
                folder.getValue().orElse(null) instanceof Instant heldUntil
                    ? heldUntil.isBefore(now) && heldUntil.isBefore(oldestCall)
                    : !isNeededByItsScript(log.find(folder.getKey()), log, now))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * A cached view's rows outlive their job. A client takes them over as it fetches its session, and
   * so does a new attempt at a script that has acted and failed.
   */
  private static boolean isNeededByItsScript(@Nullable LoggedJob job, JobLog log, Instant now) {
    if (job == null || job.ending() == null) {
      return job != null;
    }
    return job.storesRows()
        && job.parent() instanceof String parent
        && log.find(parent) instanceof LoggedJob script
        && (script.ending() == null
            || (script.state() != JobState.SUCCEEDED
                && script.cursor() instanceof Cursor cursor
                && cursor.resumption() != null
                && endOf(script).plus(RowFolders.HELD_FOR).isAfter(now))
            || (script.submitted().script() instanceof Change.Submitted.Script start
                && start.session() != null
                && endOf(script).plus(Rows.KEPT_FOR).isAfter(now)));
  }

  private static Instant endOf(LoggedJob job) {
    return requireNonNull(job.ending()).at();
  }
}
