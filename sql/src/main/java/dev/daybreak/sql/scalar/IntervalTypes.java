package dev.daybreak.sql.scalar;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;

/**
 * Follows, through the types, how an interval's length divides into days and hours. Where a type
 * cannot say, the parts are refused: they would differ from DuckDB's.
 */
final class IntervalTypes {
  private IntervalTypes() {}

  /** The type of a constant, of which so many microseconds were not written as days. */
  static Type of(long length, long time) {
    if (time == length) {
      return Type.TIME_INTERVAL;
    }
    if (time != length % Civil.MICROS_PER_DAY) {
      return Type.INTERVAL;
    }
    return time == 0 ? Type.DAY_INTERVAL : Type.DAY_AND_TIME_INTERVAL;
  }

  /** The type of a value that may be of either. */
  static Type either(Type a, Type b) {
    if (a.equals(b)) {
      return a;
    }
    return splitsDays(a) && splitsDays(b) ? Type.DAY_AND_TIME_INTERVAL : Type.INTERVAL;
  }

  /** The type of a sum, or of a whole multiple. Hours are not carried into days. */
  static Type sum(Type a, Type b) {
    return a.equals(b) && !a.equals(Type.DAY_AND_TIME_INTERVAL) ? a : Type.INTERVAL;
  }

  /** The type of a value times any number. A fraction of a day becomes hours. */
  static Type scaled(Type type) {
    return type.equals(Type.DAY_INTERVAL) ? Type.DAY_AND_TIME_INTERVAL : sum(type, type);
  }

  /** The type that an interval has beside another: zero is of every type, and 1 hour of two. */
  static Type adapted(Expr value, Type other) {
    if (!(Constants.fold(value) instanceof Literal.Exact(var type, var micros))) {
      return value.type();
    }
    if (micros.signum() == 0) {
      return other;
    }
    return type.equals(Type.TIME_INTERVAL)
            && splitsDays(other)
            && Math.abs(micros.doubleValue()) < Civil.MICROS_PER_DAY
        ? Type.DAY_AND_TIME_INTERVAL
        : type;
  }

  /** Refuses an interval whose parts are not known. */
  static void requireParts(Type type) {
    if (type.equals(Type.INTERVAL)) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          """
          Only the length of this interval is known, not which of its hours count as days. \
          Take its epoch(), or first apply justify_hours(), which makes each 24 hours a day.""");
    }
  }

  private static boolean splitsDays(Type type) {
    return type.equals(Type.DAY_INTERVAL) || type.equals(Type.DAY_AND_TIME_INTERVAL);
  }
}
