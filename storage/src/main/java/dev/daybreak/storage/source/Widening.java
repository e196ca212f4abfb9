package dev.daybreak.storage.source;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The type of a column that files give different types. */
public final class Widening {
  /** A double holds every whole number up to this, and no two of them become one. */
  private static final BigInteger MAX_WHOLE_IN_DOUBLE = BigInteger.TWO.pow(53);

  /** And it keeps every number of 15 digits apart from the others. */
  private static final BigInteger MAX_DIGITS_IN_DOUBLE = BigInteger.TEN.pow(15);

  private Widening() {}

  /**
   * The narrowest type that holds both, or null if there is none. VARCHAR holds no numbers or
   * dates, since it would order them differently.
   */
  public static @Nullable Type common(Type a, Type b) {
    if (a.equals(b)) {
      return a;
    }
    if (a.string() && b.string()) {
      return Type.BINARY;
    }
    if (a.moment() && b.moment()) {
      return Type.timestampOf(a, b);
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
        || (from.moment() && to.kind() == Type.Kind.TIMESTAMP)
        || (from.exact() && to.exact() && from.scale() <= to.scale());
  }

  /** Whether the engine has a cast between these types. */
  public static boolean canCast(Type from, Type to) {
    return common(from, to) != null
        || from.equals(Type.VARCHAR)
        || to.equals(Type.VARCHAR)
        || (from.equals(Type.BOOLEAN) && isNumber(to))
        || (isNumber(from) && to.equals(Type.BOOLEAN))
        || (from.kind() == Type.Kind.TIMESTAMP && to.equals(Type.TIME));
  }

  /** The largest unscaled value of an exact type up to which a DOUBLE tells all values apart. */
  public static BigInteger limitInDouble(Type exact) {
    return exact.scale() == 0 ? MAX_WHOLE_IN_DOUBLE : MAX_DIGITS_IN_DOUBLE;
  }

  /** The value, if it is an exact number that a DOUBLE might merge with another. */
  public static Optional<BigDecimal> roundedByDouble(Literal value) {
    return value instanceof Literal.Exact(var type, var unscaled)
            && type.exact()
            && unscaled.abs().compareTo(limitInDouble(type)) > 0
        ? Optional.of(new BigDecimal(unscaled, type.scale()))
        : Optional.empty();
  }

  /** A file's value as the table's type. It fails rather than lose nanoseconds. */
  public static Expr cast(Expr value, Type to) {
    return cast(value, to, false);
  }

  public static Expr cast(Expr value, Type to, boolean dropsNanos) {
    Type from = value.type();
    boolean narrows = from.nanos() && !to.nanos() && !to.bytes() && !to.equals(Type.DATE);
    return Call.of(
        Function.CAST,
        to,
        narrows && !dropsNanos ? Call.of(Function.WHOLE_MICROS, from.inMicros(), value) : value);
  }

  private static boolean isNumber(Type type) {
    return type.exact() || type.floating();
  }
}
