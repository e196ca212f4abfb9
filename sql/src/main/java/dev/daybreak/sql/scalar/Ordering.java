package dev.daybreak.sql.scalar;

import dev.daybreak.plan.Expr;

/** A sort key that is still an expression. */
public record Ordering(Expr value, boolean descending, boolean nullsFirst) {
  /** The same direction, by another value. */
  public Ordering by(Expr other) {
    return new Ordering(other, descending, nullsFirst);
  }
}
