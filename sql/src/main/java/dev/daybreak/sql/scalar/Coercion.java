package dev.daybreak.sql.scalar;

import dev.daybreak.engine.column.Bounds;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.text.WrittenInterval;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * DuckDB's rules for the type in which two values meet. A NULL or a string literal takes the
 * other's type, and so does an integer literal that fits it.
 */
public final class Coercion {
  private static final Pattern TYPE_NAME =
      Pattern.compile(
          "([A-Z0-9_]+)(?: PRECISION| VARYING)? *(?:\\( *([0-9]{1,9}) *(?:, *([0-9]{1,9}) *)?\\))?(?: WITHOUT TIME ZONE|( WITH(?: LOCAL)? TIME ZONE))?");

  private static final int FLOAT_BITS = 24;
  private static final int MILLISECOND_DIGITS = 3;
  private static final int MICROSECOND_DIGITS = 6;
  private static final int NANOSECOND_DIGITS = 9;

  private Coercion() {}

  /**
   * The type that a name means. One such as {@code TIMESTAMP(3)} is refused: no type remembers its
   * digits, so only a {@linkplain #written cast of one value} can round to them.
   */
  public static Type named(String written) {
    Type type = withAllDigits(written);
    int digits = digitsOf(written);
    if (type.kind() == Type.Kind.TIMESTAMP && digits >= 0 && digits <= MILLISECOND_DIGITS) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "The type %s is supported only in a cast of one value. Declare %s, and round values with such a cast."
              .formatted(written, type));
    }
    return type;
  }

  private static Type withAllDigits(String written) {
    Matcher parts = TYPE_NAME.matcher(written.strip().toUpperCase(Locale.ROOT));
    String name = parts.matches() ? Objects.requireNonNull(parts.group(1)) : "";
    if (!name.isEmpty() && parts.group(4) != null) {
      name += "TZ";
    }
    if (Set.of("DECIMAL", "NUMERIC", "DEC").contains(name) && parts.group(2) != null) {
      int precision = Integer.parseInt(Objects.requireNonNull(parts.group(2)));
      int scale = Integer.parseInt(Objects.requireNonNullElse(parts.group(3), "0"));
      if (precision < 1 || precision > Type.MAX_PRECISION || scale > precision) {
        throw new JobException(
            ErrorCode.INVALID_ARGUMENT,
            "A DECIMAL has 1 to 38 digits, and no more after the point.");
      }
      return Type.decimal(precision, scale);
    }
    return switch (name) {
      case "BOOLEAN", "BOOL" -> Type.BOOLEAN;
      case "TINYINT", "INT1", "BYTE" -> Type.TINYINT;
      case "SMALLINT", "INT2", "INT16", "SHORT" -> Type.SMALLINT;
      case "INTEGER", "INT", "INT4", "INT32", "SIGNED" -> Type.INTEGER;
      case "BIGINT", "INT8", "INT64", "LONG" -> Type.BIGINT;
      case "HUGEINT" -> Type.HUGEINT;
      case "DECIMAL", "NUMERIC", "DEC" -> Type.decimal(Type.MAX_LONG_PRECISION, 3);
      case "FLOAT", "FLOAT4", "REAL" -> digitsOf(written) > FLOAT_BITS ? Type.DOUBLE : Type.FLOAT;
      case "DOUBLE", "FLOAT8" -> Type.DOUBLE;
      case "VARCHAR", "NVARCHAR", "CHAR", "CHARACTER", "BPCHAR", "TEXT", "STRING" -> Type.VARCHAR;
      case "BLOB", "BYTEA", "BINARY", "VARBINARY" -> Type.BINARY;
      case "DATE" -> Type.DATE;
      case "TIME" -> time(written);
      case "TIMESTAMP", "TIMESTAMP_NTZ", "DATETIME" -> timestamp(false, written);
      case "TIMESTAMPTZ", "TIMESTAMP_LTZ" -> timestamp(true, written);
      case "TIMESTAMP_NS" -> Type.TIMESTAMP_NS;
      case "TIMESTAMPTZ_NS" -> Type.TIMESTAMPTZ_NS;
      case "INTERVAL" -> Type.INTERVAL;
      default ->
          throw new JobException(
              ErrorCode.NOT_SUPPORTED,
              "The type %s is not supported.%s"
                  .formatted(
                      written,
                      name.equals("TIMETZ")
                          ? " Use TIMESTAMPTZ, or TIME."
                          : written.matches("U.*INT.*") ? " Use a wider signed type." : ""));
    };
  }

  private static Type time(String written) {
    if (digitsOf(written) >= 0 && digitsOf(written) < MICROSECOND_DIGITS) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "A TIME has 6 digits after the point. To round, cast a timestamp to TIMESTAMP(0) or TIMESTAMP(3) first.");
    }
    return Type.TIME;
  }

  private static Type timestamp(boolean zoned, String written) {
    if (digitsOf(written) > NANOSECOND_DIGITS) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "A timestamp has at most 9 digits after the point.");
    }
    return Type.timestamp(zoned, digitsOf(written) > MICROSECOND_DIGITS);
  }

  /** The first number in a type's name, or -1. */
  private static int digitsOf(String written) {
    Matcher parts = TYPE_NAME.matcher(written.strip().toUpperCase(Locale.ROOT));
    return parts.matches() && parts.group(2) != null
        ? Integer.parseInt(Objects.requireNonNull(parts.group(2)))
        : -1;
  }

  /**
   * CAST or TRY_CAST, to a type as the query names it. The value may be an interval with months.
   */
  public static Expr written(Function function, Expr value, String typeName) {
    Type type = withAllDigits(typeName);
    if (typeName.equals("BYTE") && !value.type().whole()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "Spark's BYTE takes integers only here. Use TINYINT, which rounds a fraction.");
    }
    if (type.interval() && value instanceof Literal.Text text) {
      Optional<WrittenInterval> written = WrittenInterval.of(text.value());
      return written.isPresent() ? Intervals.of(written.get()) : cast(function, value, type);
    }
    if (value.type().interval() && (type.interval() || Intervals.hasMonths(value))) {
      return type.interval()
          ? value
          : type.string()
              ? Intervals.text(value)
              : cast(function, Intervals.comparable(value), type);
    }
    return type.kind() == Type.Kind.TIMESTAMP
        ? Timestamps.cast(function, value, type, digitsOf(typeName))
        : cast(function, value, type);
  }

  public static boolean isNumber(Type type) {
    return type.exact() || type.floating();
  }

  /** The decimal that holds every value of an exact type. */
  static Type asDecimal(Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> Type.decimal(1, 0);
      case TINYINT -> Type.decimal(3, 0);
      case SMALLINT -> Type.decimal(5, 0);
      case INTEGER -> Type.decimal(10, 0);
      case BIGINT -> Type.decimal(19, 0);
      default -> type;
    };
  }

  /** An implicit cast. A string literal is converted now, so that a bad one is refused. */
  public static Expr to(Type type, Expr value) {
    if (value.type().equals(type) && !Literals.isUntypedNull(value)) {
      return value;
    }
    Expr cast = explicit(value, type);
    return value instanceof Literal.Text ? Constants.evaluate(cast) : cast;
  }

  /** A cast as the query wrote it. The result is no literal, so it keeps its type. */
  public static Expr explicit(Expr value, Type type) {
    return cast(Function.CAST, value, type);
  }

  /** CAST or TRY_CAST. */
  public static Expr cast(Function function, Expr value, Type type) {
    Type from = value.type();
    if (Literals.isUntypedNull(value)) {
      return Exprs.typedNull(value, type);
    }
    if (from.equals(type)) {
      return value instanceof Literal ? Build.coalesce(value, value) : value;
    }
    if (from.interval() && type.interval()) {
      return Intervals.reinterpret(type, value);
    }
    if (type.nested()) {
      return NestedCoercion.convert(
          value, TimeParameters.withMarksOf(type, from), (child, to) -> cast(function, child, to));
    }
    boolean possible =
        from.equals(Type.VARCHAR)
            || type.equals(Type.VARCHAR)
            || (isNumberOrBoolean(from) && isNumberOrBoolean(type))
            || (from.moment() && type.moment())
            || (from.kind() == Type.Kind.TIMESTAMP && type.equals(Type.TIME));
    if (!possible) {
      throw noCast(from, type);
    }
    return TimeParameters.inUtc(
        Call.of(
            function,
            type,
            type.kind() == Type.Kind.TIMESTAMP ? Timestamps.withoutZoneName(value) : value));
  }

  /** The values, cast to the one type that the branches of a CASE would have. */
  public static List<Expr> unify(List<Expr> values) {
    Type type = common(values, false);
    return values.stream().map(value -> Unrounded.to(type, value)).toList();
  }

  /** As {@link #unify}, for a caller that sees to rounding itself. */
  static List<Expr> toCommon(List<Expr> values) {
    Type type = common(values, false);
    return values.stream().map(value -> to(type, value)).toList();
  }

  /**
   * The type in which all the values meet.
   *
   * @param orText whether types that have nothing in common meet as strings, as in a UNION
   */
  public static Type common(List<Expr> values, boolean orText) {
    // Of the string literals before the first other value, only the last would have a say.
    List<Expr> texts =
        values.stream()
            .takeWhile(value -> value instanceof Literal.Text || Literals.isUntypedNull(value))
            .toList();
    Expr widest = Literals.NULL;
    for (Expr value : Nodes.concat(values, texts)) {
      Expr left = widest;
      if (Literals.isUntypedNull(left)
          || (left instanceof Literal.Text && value instanceof Literal.Text)) {
        widest = value;
      } else if (!Literals.isUntypedNull(value)) {
        Type a = adapted(left, value);
        Type b = adapted(value, left);
        Optional<Type> met = meet(a, b);
        widest =
            new Literal.Null(
                orText ? met.orElse(Type.VARCHAR) : met.orElseThrow(() -> mismatch(a, b)));
      }
    }
    return TimeParameters.passedOn(widest.type(), values);
  }

  /** The type that a value has beside another. */
  static Type adapted(Expr value, Expr other) {
    if (Literals.isUntypedNull(other)) {
      return value.type();
    }
    if (other.type().interval() && (value instanceof Literal.Text || value.type().interval())) {
      return IntervalTypes.adapted(
          value instanceof Literal.Text text ? Intervals.parse(text.value()) : value, other.type());
    }
    if (value instanceof Literal.Text && other.type().kind() == Type.Kind.TIMESTAMP) {
      return Type.timestampOf(other.type(), Timestamps.typeOf(value));
    }
    if (value instanceof Literal.Text text
        && other.type().equals(Type.DATE)
        && TimeParameters.isOne(text)
        && Timestamps.hasTimeOfDay(text)) {
      return Timestamps.typeOf(value);
    }
    if (value instanceof Literal.Text text && other.type().exact()) {
      return holding(other.type(), text.value());
    }
    if (Literals.isUntypedNull(value) || value instanceof Literal.Text) {
      return other.type();
    }
    if (value instanceof Literal.Exact number
        && number.type().integral()
        && other.type().integral()
        && !(other instanceof Literal.Exact)
        && Bounds.of(other.type()).contains(number.value().longValue())) {
      return other.type();
    }
    return value.type();
  }

  /** An exact type, with more digits after the point if it would round the number in this text. */
  private static Type holding(Type type, String text) {
    int scale;
    try {
      scale = new BigDecimal(text.strip()).stripTrailingZeros().scale();
    } catch (NumberFormatException _) {
      return type;
    }
    return scale <= type.scale()
        ? type
        : decimal(wholeDigits(type, type) + scale, Math.min(scale, Type.MAX_PRECISION));
  }

  /** The type that both convert to without being asked, if there is one. */
  static Optional<Type> meet(Type a, Type b) {
    if (a.equals(b) || b.equals(Type.UNTYPED)) {
      return Optional.of(a);
    }
    if (a.equals(Type.UNTYPED)) {
      return Optional.of(b);
    }
    if (a.nested()) {
      return NestedCoercion.meet(a, b);
    }
    if (a.interval() && b.interval()) {
      return Optional.of(IntervalTypes.either(a, b));
    }
    if (a.moment() && b.moment()) {
      return Optional.of(Type.timestampOf(a, b));
    }
    if (!isNumberOrBoolean(a) || !isNumberOrBoolean(b)) {
      return Optional.empty();
    }
    // The kinds of numbers are declared from the narrowest to the widest.
    Type wider = a.kind().compareTo(b.kind()) > 0 ? a : b;
    if (wider.kind() != Type.Kind.DECIMAL) {
      return Optional.of(wider);
    }
    // Past 38 digits the fraction stays, so a value that does not fit fails and none is rounded.
    int scale = Math.max(a.scale(), b.scale());
    return Optional.of(decimal(wholeDigits(a, b) + scale, scale));
  }

  /** The digits before the point of the exact type that has more. */
  static int wholeDigits(Type a, Type b) {
    return Math.max(asDecimal(a).precision() - a.scale(), asDecimal(b).precision() - b.scale());
  }

  /** A decimal of so many digits, or of the most that there can be. */
  static Type decimal(int precision, int scale) {
    return Type.decimal(Math.min(precision, Type.MAX_PRECISION), scale);
  }

  /** An exact value as a decimal of the type's scale. Kernels take any mix of precisions. */
  static Expr toScaleOf(Type type, Expr value) {
    return value.type().heldAsDecimal() && value.type().scale() == type.scale()
        ? value
        : to(type, value);
  }

  /** A value where a condition is needed. */
  public static Expr condition(Expr value) {
    return to(Type.BOOLEAN, value);
  }

  static JobException noCast(Type from, Type to) {
    return new JobException(
        ErrorCode.TYPE_MISMATCH, "%s cannot be cast to %s.".formatted(from, to));
  }

  static JobException mismatch(Type a, Type b) {
    return new JobException(
        ErrorCode.TYPE_MISMATCH, "%s and %s do not mix. Add a CAST.".formatted(a, b));
  }

  private static boolean isNumberOrBoolean(Type type) {
    return isNumber(type) || type.equals(Type.BOOLEAN);
  }
}
