package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.StoreException;
import org.jspecify.annotations.Nullable;

/**
 * One try of a statement to change the catalog.
 *
 * @param again whether an earlier try may have had an effect
 * @param receipt the newest that its object had when the statement was bound
 */
public record Attempt(String job, boolean again, @Nullable String receipt) {
  Attempt repeated() {
    return new Attempt(job, true, receipt);
  }

  /** Fails if an earlier try's receipt may have been pushed out of these. */
  void requireTraceable(Receipts receipts, String name) {
    if (again && !receipts.goBackTo(receipt)) {
      throw unknown(name);
    }
  }

  static JobException unknown(String name) {
    return new JobException(
        ErrorCode.OUTCOME_UNKNOWN,
        "The statement may have changed %s, which no longer shows whether it did. Look at it before running the statement again."
            .formatted(name));
  }

  /** For a statement that finds its object replaced, and so must be bound again. */
  JobException overtaken(String name) {
    return again
        ? unknown(name)
        : new JobException(
            ErrorCode.OUTPUT_EXISTS, "Another writer has dropped or replaced %s.".formatted(name));
  }

  static StoreException contended(String name) {
    return new StoreException(
        StoreException.Kind.TRY_AGAIN, "Other writers keep changing %s first.".formatted(name));
  }
}
