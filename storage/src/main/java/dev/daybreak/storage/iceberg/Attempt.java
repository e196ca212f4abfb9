package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.iceberg.commit.Receipts;
import dev.daybreak.storage.store.StoreException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try of a statement to change the catalog, and whether the statement may have had an effect.
 */
public final class Attempt {
  private final String job;
  private final BooleanSupplier stillLeads;
  private final boolean again;
  private boolean mayHaveActed;
  private boolean hasParts;
  private boolean outraced;
  private boolean needsSweep;

  /** For a caller that has no successor. Takes whether an earlier try may have had an effect. */
  public Attempt(String job, boolean again) {
    this(job, again, () -> true);
  }

  /** The same for a leader, with a call that proves that no other has taken over before it. */
  public Attempt(String job, boolean again, BooleanSupplier stillLeads) {
    this.job = job;
    this.stillLeads = stillLeads;
    this.again = again;
    mayHaveActed = again;
  }

  /** Runs one of the statement's changes, which those before it leave in no doubt. */
  void inPart(Consumer<Attempt> change) {
    var part = new Attempt(job, again, stillLeads);
    try {
      change.accept(part);
    } finally {
      mayHaveActed = (mayHaveActed && hasParts) || part.mayHaveActed;
      needsSweep |= part.needsSweep;
      hasParts = true;
    }
  }

  /**
   * Stops a deposed leader. Call it after the look that a write depends on, and before that write.
   *
   * <p>Invariant: a write rests only on what was there before the next leader began. Otherwise a
   * leader that woke from a pause could drop a table long after its DROP had been reported to fail.
   */
  public void confirm() {
    if (!stillLeads.getAsBoolean()) {
      throw new StoreException(StoreException.Kind.TRY_AGAIN, "Another leader has taken over.");
    }
  }

  /** Notes a proof that no try has had an effect, or can have one. */
  public void hadNoEffect() {
    mayHaveActed = false;
  }

  public String job() {
    return job;
  }

  public boolean mayHaveActed() {
    return mayHaveActed;
  }

  /**
   * Whether it has given up after lost races alone, and a look has shown that none had an effect.
   */
  public boolean wasOnlyOutraced() {
    return outraced && !mayHaveActed;
  }

  void outraced() {
    outraced = true;
  }

  /** Whether it has left work for a {@link CatalogSweep}, though every request was answered. */
  public boolean needsSweep() {
    return needsSweep;
  }

  public void askForSweep() {
    needsSweep = true;
  }

  /** Notes a request that was not declined. */
  public void accepted() {
    mayHaveActed = true;
  }

  /**
   * Fails if the statement's receipt may have been pushed out of these.
   *
   * @param base the newest receipt when the statement was bound
   */
  public void requireTraceable(Receipts receipts, @Nullable String base, String name) {
    if (mayHaveActed && !receipts.goBackTo(base)) {
      throw unknown(name);
    }
  }

  public static JobException unknown(String name) {
    return new JobException(
        ErrorCode.OUTCOME_UNKNOWN,
        "The statement may have changed %s, which no longer shows whether it did. Look at it before running the statement again."
            .formatted(name));
  }

  /** For a statement that finds its object gone or replaced, and so must be bound again. */
  public JobException overtaken(String name) {
    return mayHaveActed ? unknown(name) : conflict(name);
  }

  public static JobException conflict(String name) {
    return new JobException(
        ErrorCode.WRITE_CONFLICT, "Another writer has dropped or replaced %s.".formatted(name));
  }
}
