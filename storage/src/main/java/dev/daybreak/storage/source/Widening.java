package dev.daybreak.storage.source;

import dev.daybreak.plan.Type;
import org.jspecify.annotations.Nullable;

/** The type of a column that files give different types. */
public final class Widening {
  private Widening() {}

  /** The narrowest type that holds both, or null if there is none. */
  public static @Nullable Type common(Type a, Type b) {
    if (a.equals(b)) {
      return a;
    }
    if (a.equals(Type.BINARY) || b.equals(Type.BINARY)) {
      return Type.BINARY;
    }
    if (a.equals(Type.VARCHAR) || b.equals(Type.VARCHAR)) {
      return Type.VARCHAR;
    }
    if (isMoment(a) && isMoment(b)) {
      return Type.TIMESTAMP;
    }
    if (a.whole() && b.whole()) {
      return a.wholeDigits() > b.wholeDigits() ? a : b;
    }
    if (a.exact() && b.exact()) {
      int scale = Math.max(a.scale(), b.scale());
      int precision = Math.max(a.wholeDigits(), b.wholeDigits()) + scale;
      return Type.decimal(Math.min(precision, Type.MAX_PRECISION), scale);
    }
    return isNumber(a) && isNumber(b) ? Type.DOUBLE : null;
  }

  /** Whether a cast only widens, or else fails for a value that does not fit. */
  public static boolean keepsValues(Type from, Type to) {
    return to.equals(common(from, to))
        || (from.exact() && to.exact() && from.scale() <= to.scale());
  }

  /** Whether the engine has a cast between these types. */
  public static boolean canCast(Type from, Type to) {
    return common(from, to) != null
        || (from.equals(Type.BOOLEAN) && isNumber(to))
        || (isNumber(from) && to.equals(Type.BOOLEAN))
        || (from.equals(Type.TIMESTAMP) && to.equals(Type.TIME));
  }

  static boolean isMoment(Type type) {
    return type.equals(Type.DATE) || type.equals(Type.TIMESTAMP);
  }

  private static boolean isNumber(Type type) {
    return type.exact() || type.floating();
  }
}
