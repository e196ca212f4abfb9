package dev.daybreak.coordinator.leader;

import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides how much of the past the log keeps. */
final class History {
  static final Duration KEPT_FOR = Duration.ofDays(35);

  /** Spared whatever their age, so that a clock that jumps ahead erases no recent job or key. */
  static final int MIN_JOBS = 10_000;

  private static final long MAX_BYTES = 256 << 20;
  private static final int BYTES_OF_ANY_JOB = 1500;
  private static final int BYTES_OF_ANY_TEXT = 16;

  private History() {}

  /** The change that drops the oldest jobs, if any are due to go. */
  static Change.@Nullable Forgotten due(JobLog log, Instant now) {
    Collection<LoggedJob> jobs = log.jobs().values();
    long bytes = jobs.stream().mapToLong(History::bytesOf).sum();
    int count = jobs.size();
    Change.Forgotten due = null;
    for (LoggedJob job : jobs) {
      Ending ending = job.ending();
      if (ending == null) {
        break;
      }
      if (!job.cleaned()) {
        continue;
      }
      boolean expired = count > MIN_JOBS && ending.at().isBefore(now.minus(KEPT_FOR));
      if (!expired && bytes <= MAX_BYTES) {
        break;
      }
      bytes -= bytesOf(job);
      count--;
      due = new Change.Forgotten(job.number());
    }
    return due;
  }

  private static long bytesOf(LoggedJob job) {
    Ending ending = job.ending();
    return BYTES_OF_ANY_JOB
        + bytesOf(job.submission())
        + (ending == null ? 0 : ending.profile().size());
  }

  /** Roughly what the parts of a submission that can be large take. */
  static long bytesOf(Submission submission) {
    long bytes =
        submission.sql().length()
            + bytesOf(submission.after())
            + bytesOf(submission.parameters())
            + bytesOf(submission.tables().keySet());
    for (TableDefinition table : submission.tables().values()) {
      bytes += table.path().length() + bytesOf(table.columns()) + bytesOf(table.partitionColumns());
    }
    return bytes;
  }

  private static long bytesOf(Map<String, String> pairs) {
    return bytesOf(pairs.keySet()) + bytesOf(pairs.values());
  }

  private static long bytesOf(Collection<String> texts) {
    return texts.stream().mapToLong(text -> BYTES_OF_ANY_TEXT + text.length()).sum();
  }
}
