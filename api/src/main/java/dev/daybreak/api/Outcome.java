package dev.daybreak.api;

import org.jspecify.annotations.Nullable;

/**
 * How far the statements of a {@link Request} have got.
 *
 * @param job null if they needed none
 * @param session what to send with the next statements; null until these have ended, or if they
 *     have not changed it. After a failure, it is as the failed statement found it
 * @param rows the first page of the last statement's rows, once it has succeeded; null if it gives
 *     none
 */
public record Outcome(@Nullable JobStatus job, @Nullable String session, @Nullable Rows rows) {
  /**
   * Statements that go on where earlier ones have left off.
   *
   * @param submission whose output is {@link Rows#OUTPUT} or {@link Rows#PARQUET_OUTPUT}
   * @param session from the last outcome that had one; null for a new session
   */
  public record Request(Submission submission, @Nullable String session) {}
}
