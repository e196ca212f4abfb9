package dev.daybreak.coordinator.trails;

import static java.util.Objects.requireNonNull;

import dev.daybreak.coordinator.log.Cursor;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.log.Turn;
import dev.daybreak.coordinator.log.Upload;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A commit, or a change of the catalog, that a leader was about to send.
 *
 * @param tag sets it apart from one with the same numbers in a time that a restore has forgotten
 */
public record Announcement(String job, int attempt, String tag) {
  private static final int TAG_CHARS = 16;

  public static Announcement of(String job, Upload decided) {
    return new Announcement(job, decided.attempt(), tagOf(requireNonNull(decided.id())));
  }

  public static Announcement of(String script, Turn change) {
    return new Announcement(
        script + "-" + (change.statement() + 1), 0, "at" + change.at().toEpochMilli());
  }

  private static String tagOf(String uploadId) {
    return Stored.digest(uploadId).substring(0, TAG_CHARS);
  }

  public boolean isOfUpload(String uploadId) {
    return tag.equals(tagOf(uploadId));
  }

  /** Those of a job's trail that the log does not know. */
  public static List<Announcement> forgotten(List<Announcement> all, LoggedJob job, JobLog log) {
    LoggedJob script = job.parent() instanceof String parent ? log.find(parent) : job;
    Set<Announcement> changes = new HashSet<>();
    Set<String> jobs = new HashSet<>(Set.of(job.id()));
    if (script != null && script.cursor() instanceof Cursor cursor) {
      cursor.turns().forEach(turn -> changes.add(of(script.id(), turn)));
      cursor.jobs().forEach(jobs::add);
    }
    return all.stream()
        .filter(each -> !changes.contains(each) && !(jobs.contains(each.job) && each.isIn(log)))
        .toList();
  }

  /** A job that has ended has accounted for its own, and the history may since have dropped it. */
  private boolean isIn(JobLog log) {
    if (!(log.find(job) instanceof LoggedJob sender) || sender.ending() != null) {
      return true;
    }
    Upload upload = sender.upload();
    return (upload.committing() && attempt < upload.attempt())
        || (upload.publishable() && equals(of(job, upload)));
  }
}
