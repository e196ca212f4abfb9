package dev.daybreak.coordinator.log;

import dev.daybreak.api.JobState;
import dev.daybreak.api.SlotSeconds;
import dev.daybreak.plan.ErrorCode;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How a job ended.
 *
 * @param profile a {@link JobProfile}, always in the log itself; null once the job is stripped
 */
public record Ending(
    JobState state,
    @Nullable ErrorCode code,
    @Nullable String reason,
    Instant at,
    long splits,
    long splitsDone,
    SlotSeconds slotS,
    @Nullable Blob profile) {
  Ending withoutProfile() {
    return new Ending(state, code, reason, at, splits, splitsDone, slotS, null);
  }
}
