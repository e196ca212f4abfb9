package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Upload;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.protocol.ToWorker;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out what one job may leave in the store, and when it can be swept away. */
final class Cleanup {
  private static final long SECOND_SWEEP_MICROS = 30_000_000;

  /** Calls to open an upload whose id is not in the log. Earlier leaders count for one. */
  private int unloggedOpens;

  /** When a call was last known that may yet open an upload, if any was. */
  private @Nullable Long doubtMicros;

  private long sweptMicros;
  private final boolean inherited;
  private final boolean mayBeRestored;

  Cleanup(Upload logged, boolean inherited, boolean mayBeRestored, long nowMicros) {
    this.inherited = inherited;
    this.mayBeRestored = mayBeRestored;
    // A leader opens an upload only while the witness holds none, and logs any doubt with the id.
    if (inherited && (logged.id() == null || logged.afterDoubt())) {
      unloggedOpens = 1;
      doubtMicros = nowMicros;
    }
  }

  void openReturned(BlockingCall.Result result, long nowMicros) {
    unloggedOpens++;
    if (result instanceof BlockingCall.Failed failed
        && failed.code() == ErrorCode.STORE_UNAVAILABLE) {
      doubtMicros = nowMicros;
    }
  }

  void openLogged() {
    unloggedOpens--;
  }

  boolean inDoubt() {
    return doubtMicros != null;
  }

  /** Nothing in the store stops a late worker or an earlier leader from adding files to a table. */
  void ended(LoggedJob job, long nowMicros) {
    if (IcebergUrl.is(job.output())
        && !job.steps().isEmpty()
        && (inherited || job.state() != JobState.SUCCEEDED)) {
      doubtMicros = nowMicros;
    }
  }

  BlockingCall.Clean call(LoggedJob ended) {
    boolean published = ended.state() == JobState.SUCCEEDED;
    boolean table = IcebergUrl.is(ended.output());
    boolean mayBeLive = table && requireNonNull(ended.ending()).code() == ErrorCode.OUTCOME_UNKNOWN;
    boolean hasStoredPlans =
        !published
            || table
            || Stream.concat(Stream.ofNullable(ended.query()), ended.steps().stream())
                .anyMatch(blob -> blob.bytes() == null);
    Upload upload = ended.upload();
    // An abandoned or a forgotten upload may have been completed, which leaves the last one open.
    boolean closed = published && (table || (upload.abandoned().isEmpty() && !mayBeRestored));
    List<String> open =
        Stream.concat(Stream.ofNullable(closed ? null : upload.id()), upload.abandoned().stream())
            .toList();
    return new BlockingCall.Clean(
        ended.id(),
        ended.output(),
        mayBeLive ? List.of() : open,
        published ? upload.id() : null,
        unloggedOpens > 0,
        null,
        hasStoredPlans,
        mayBeRestored);
  }

  static long firstPauseMicros(LoggedJob ended, @Nullable Staging staging) {
    boolean mayBeUploading =
        ended.state() != JobState.SUCCEEDED
            && !ended.steps().isEmpty()
            && (staging == null || staging.everHadLayout());
    // A part that lands after its upload's abort can stay in the store, so workers stop first.
    return mayBeUploading ? ToWorker.PARTS_STOP_MICROS : 0;
  }

  void sweepsAt(long micros) {
    sweptMicros = micros;
  }

  /** Whether an upload may have appeared since the last sweep began, or may yet. */
  boolean sweptTooEarly() {
    return doubtMicros != null && sweptMicros < doubtMicros + Commit.LATE_CALL_MICROS;
  }

  /** Each pause is as long as all before it, so a late upload lives no longer than it was late. */
  long nextPauseMicros(long nowMicros) {
    long waited = nowMicros - requireNonNull(doubtMicros);
    return Math.min(
        Math.max(waited, SECOND_SWEEP_MICROS), Math.max(0, Commit.LATE_CALL_MICROS - waited));
  }
}
