package dev.daybreak.api;

import org.jspecify.annotations.Nullable;

/**
 * What each of a team's jobs may use before it is failed. Null is no limit.
 *
 * @param timeS from the start of its first stage
 * @param slotS of its tasks, running or ended
 * @param writtenBytes of its intermediate data and its output
 */
public record JobLimits(
    @Nullable Double timeS, @Nullable Double slotS, @Nullable Long writtenBytes) {
  public static final JobLimits NONE = new JobLimits(null, null, null);

  /** These, but for those that the other has. */
  public JobLimits with(JobLimits some) {
    return new JobLimits(
        some.timeS == null ? timeS : some.timeS,
        some.slotS == null ? slotS : some.slotS,
        some.writtenBytes == null ? writtenBytes : some.writtenBytes);
  }
}
