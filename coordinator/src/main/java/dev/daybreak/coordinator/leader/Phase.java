package dev.daybreak.coordinator.leader;

import org.jspecify.annotations.Nullable;

/**
 * How far one leader has got with a job. Each phase holds the data that only it needs.
 *
 * <pre>
 * Waiting -> Pinning -> Loading -> Running -> Ended -> Cleaning
 * </pre>
 *
 * <p>A job that the log has pinned skips Pinning. One whose grant is revoked as it pins goes back
 * to Waiting. Any of the first four can end.
 */
sealed interface Phase {
  /** For other jobs, for its turn, or for its {@link RestoreCheck}. */
  record Waiting() implements Phase {}

  record Pinning() implements Phase {}

  record Loading() implements Phase {}

  record Running(Execution execution) implements Phase {}

  /**
   * Its end is logged.
   *
   * @param plan kept until that is witnessed, since clients see the job run until then
   */
  record Ended(@Nullable Staging plan) implements Phase {}

  record Cleaning() implements Phase {}
}
