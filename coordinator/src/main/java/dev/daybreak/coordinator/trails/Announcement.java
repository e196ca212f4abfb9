package dev.daybreak.coordinator.trails;

import static java.util.Objects.requireNonNull;

import dev.daybreak.coordinator.log.Cursor;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.log.Turn;
import dev.daybreak.coordinator.log.Upload;
import dev.daybreak.storage.iceberg.StatementId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A commit, or a change of the catalog, that a leader was about to send; or a script's progress.
 *
 * @param tag sets it apart from one with the same numbers in a time that a restore has forgotten
 */
public record Announcement(String job, int attempt, String tag) {
  private static final int TAG_CHARS = 16;
  private static final String CHANGE = "at";
  private static final String PROGRESS = "to";

  public static Announcement of(String job, Upload decided) {
    return new Announcement(job, decided.attempt(), tagOf(requireNonNull(decided.id())));
  }

  public static Announcement of(String script, Turn change) {
    return ofTurn(script, change, CHANGE);
  }

  /** It sends nothing, but the statements before it have run, if only to find nothing to do. */
  public static Announcement ofProgress(String script, Turn turn) {
    return ofTurn(script, turn, PROGRESS);
  }

  private static Announcement ofTurn(String script, Turn turn, String kind) {
    return new Announcement(
        script + "-" + (turn.statement() + 1), 0, kind + turn.at().toEpochMilli());
  }

  public boolean isProgress() {
    return tag.startsWith(PROGRESS);
  }

  public boolean isCommitOf(String sender) {
    return job.equals(sender) && !isProgress() && !tag.startsWith(CHANGE);
  }

  private static String tagOf(String uploadId) {
    return Stored.digest(uploadId).substring(0, TAG_CHARS);
  }

  public boolean isOfUpload(String uploadId) {
    return tag.equals(tagOf(uploadId));
  }

  /** The number, from 1, of the last statement that any is of; 0 if there is none. */
  public static int lastStatementOf(List<Announcement> some) {
    return some.stream()
        .flatMap(each -> StatementId.of(each.job).stream())
        .mapToInt(StatementId::statement)
        .max()
        .orElse(0);
  }

  /** Those of a job's trail that the log does not know. */
  public static List<Announcement> forgotten(List<Announcement> all, LoggedJob job, JobLog log) {
    LoggedJob script = job.parent() instanceof String parent ? log.find(parent) : job;
    Set<Announcement> changes = new HashSet<>();
    Set<String> jobs = new HashSet<>(Set.of(job.id()));
    if (script != null && script.cursor() instanceof Cursor cursor) {
      cursor.turns().forEach(turn -> changes.add(of(script.id(), turn)));
      cursor.turns().forEach(turn -> changes.add(ofProgress(script.id(), turn)));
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
