package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import org.jspecify.annotations.Nullable;

/**
 * One try of a statement to change the catalog, and whether the statement may have had an effect.
 */
public final class Attempt {
  private final String job;
  private boolean mayHaveActed;

  /** Takes whether an earlier try may have had an effect. */
  public Attempt(String job, boolean again) {
    this.job = job;
    mayHaveActed = again;
  }

  String job() {
    return job;
  }

  public boolean mayHaveActed() {
    return mayHaveActed;
  }

  /** Notes a request that was not declined. */
  void accepted() {
    mayHaveActed = true;
  }

  /**
   * Fails if the statement's receipt may have been pushed out of these.
   *
   * @param base the newest receipt when the statement was bound
   */
  void requireTraceable(Receipts receipts, @Nullable String base, String name) {
    if (mayHaveActed && !receipts.goBackTo(base)) {
      throw unknown(name);
    }
  }

  static JobException unknown(String name) {
    return new JobException(
        ErrorCode.OUTCOME_UNKNOWN,
        "The statement may have changed %s, which no longer shows whether it did. Look at it before running the statement again."
            .formatted(name));
  }

  /** For a statement that finds its object gone or replaced, and so must be bound again. */
  public JobException overtaken(String name) {
    return mayHaveActed ? unknown(name) : conflict(name);
  }

  static JobException conflict(String name) {
    return new JobException(
        ErrorCode.WRITE_CONFLICT, "Another writer has dropped or replaced %s.".formatted(name));
  }
}
