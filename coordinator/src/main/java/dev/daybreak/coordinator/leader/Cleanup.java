package dev.daybreak.coordinator.leader;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.plan.ErrorCode;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out what one job may leave in the store, and when it can be swept away. */
final class Cleanup {
  /** A part that lands after its upload's abort can stay in the store, so workers stop first. */
  private static final long PARTS_LAND_MICROS = 2_000_000;

  /** How long a request that was given up, or whose leader fell, may yet open an upload. */
  private static final long LATE_OPEN_MICROS = 30_000_000;

  /** Calls to open an upload whose id is not in the log. Earlier leaders count for one. */
  private int unloggedOpens;

  /** Until then an upload may still appear, so a sweep that begins earlier must be repeated. */
  private long quietFromMicros;

  private long sweptMicros;

  Cleanup(boolean inherited, long nowMicros) {
    unloggedOpens = inherited ? 1 : 0;
    quietFromMicros = nowMicros + (inherited ? LATE_OPEN_MICROS : 0);
  }

  void openReturned(Errand.Result result, long nowMicros) {
    unloggedOpens++;
    if (result instanceof Errand.Failed failed && failed.code() == ErrorCode.STORE_UNAVAILABLE) {
      quietFromMicros = nowMicros + LATE_OPEN_MICROS;
    }
  }

  void openLogged() {
    unloggedOpens--;
  }

  Errand.Clean errand(LoggedJob ended) {
    boolean published = ended.state() == JobState.SUCCEEDED;
    boolean hasStoredPlans =
        !published
            || Stream.concat(Stream.ofNullable(ended.query()), ended.steps().stream())
                .anyMatch(blob -> blob.bytes() == null);
    String uploadId = published ? null : ended.upload().id();
    return new Errand.Clean(
        ended.id(), ended.output(), uploadId, unloggedOpens > 0, null, hasStoredPlans);
  }

  static long firstPauseMicros(LoggedJob ended, @Nullable Staging staging) {
    boolean mayBeUploading =
        ended.state() != JobState.SUCCEEDED
            && !ended.steps().isEmpty()
            && (staging == null || staging.hasLayout());
    return mayBeUploading ? PARTS_LAND_MICROS : 0;
  }

  void sweepsAt(long micros) {
    sweptMicros = micros;
  }

  boolean sweptTooEarly() {
    return sweptMicros < quietFromMicros;
  }

  long microsUntilQuiet(long nowMicros) {
    return Math.max(0, quietFromMicros - nowMicros);
  }
}
