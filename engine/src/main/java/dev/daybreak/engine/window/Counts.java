package dev.daybreak.engine.window;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;

/** The literal counts of rows among a window's arguments. */
final class Counts {
  /** Beyond any number of rows, and small enough to add to a position. */
  static final long FAR = 1L << 60;

  private Counts() {}

  static long atLeast(long least, Expr literal, String what) {
    if (!(literal instanceof Literal.Exact exact)) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, what + " must be a whole number.");
    }
    long count =
        exact.value().bitLength() > 60 ? exact.value().signum() * FAR : exact.value().longValue();
    if (count < least) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "%s must be %d or more, not %d.".formatted(what, least, count));
    }
    return count;
  }
}
