package dev.daybreak.bench.faults;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.daybreak.api.JobState;
import org.jspecify.annotations.Nullable;

/** Something that was done to the cluster, or seen of it, from outside. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
sealed interface Fact {
  /** A fact about the job that was submitted with this key. */
  sealed interface OfJob extends Fact {
    String key();
  }

  /** A job is about to be submitted, and its reference run has this SHA-256. */
  record Planned(String key, String query, String output, String sha256) implements OfJob {}

  /** A reply that described the job: to a submission, a poll, a listing or a cancellation. */
  record Reported(
      String key, String id, JobState state, @Nullable String errorCode, @Nullable String reason)
      implements OfJob {}

  /** A final no, to any request about the job. */
  record Refused(String key, String code, String message) implements OfJob {}

  record CancelSent(String key) implements OfJob {}

  record CancelAnswered(String key, JobState state) implements OfJob {}

  record InputReplaced(String key, String url) implements OfJob {}

  /** The job had not ended long after the last fault was healed. */
  record Overdue(String key, String detail) implements OfJob {}

  /** An object was put there before any job, for one to overwrite. */
  record Placed(String output, String sha256) implements Fact {}

  /**
   * A whole read of an output.
   *
   * @param sha256 null if there was no object. Of a table, it is a digest of one job's rows
   * @param version its ETag and time of writing
   */
  record Read(String output, @Nullable String sha256, @Nullable String version) implements Fact {}

  /** What remained long after every job had ended and every fault was healed. */
  record LeftBehind(String what) implements Fact {}

  /** A file that one of its snapshots needs is gone. */
  record BrokenTable(String folder) implements Fact {}

  /** A node ended though no fault ended it, or did not rejoin once all was healed. */
  record NodeFailed(String node, String how) implements Fact {}

  /** A named table was confirmed to be at one place, and was then found at an earlier one. */
  record Undone(String confirmed, String found) implements Fact {}

  record Injected(String fault, String detail) implements Fact {}

  /** For whoever reads the history. The checker ignores it. */
  record Note(String text) implements Fact {}
}
