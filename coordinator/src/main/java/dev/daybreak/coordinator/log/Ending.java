package dev.daybreak.coordinator.log;

import dev.daybreak.api.JobState;
import dev.daybreak.api.SlotSeconds;
import dev.daybreak.plan.ErrorCode;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a job ended.
 *
 * @param profile a {@link JobProfile}, always in the log itself; null once the job is stripped
 * @param conditions null unless it succeeded, under 0.4.0 or later, and has its profile
 */
public record Ending(
    JobState state,
    @Nullable ErrorCode code,
    @Nullable String reason,
    Instant at,
    long splits,
    long splitsDone,
    SlotSeconds slotS,
    @Nullable Blob profile,
    @Nullable Conditions conditions) {

  /**
   * What the job ran on, by which its profile is scaled for a forecast of its next run.
   *
   * @param overhead the pool's slot time that passed for each second of a task
   * @param tableBytes by table
   */
  public record Conditions(int slots, double overhead, Map<String, Long> tableBytes) {}

  public Ending(
      JobState state,
      @Nullable ErrorCode code,
      @Nullable String reason,
      Instant at,
      long splits,
      long splitsDone,
      SlotSeconds slotS,
      @Nullable Blob profile) {
    this(state, code, reason, at, splits, splitsDone, slotS, profile, null);
  }

  Ending withoutProfile() {
    return new Ending(state, code, reason, at, splits, splitsDone, slotS, null);
  }
}
