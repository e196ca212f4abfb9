package dev.daybreak.sql.scalar.spark;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.IntervalFields;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Nested;
import dev.daybreak.sql.syntax.Names;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Spark's names of types, and the types in which its values meet. Its TIMESTAMP is an instant. */
public final class SparkTypes {
  private static final int LEAST_KEPT_SCALE = 6;

  private SparkTypes() {}

  static Type named(String written) {
    String name = written.toUpperCase(Locale.ROOT).strip();
    return switch (name.replaceAll(" ?\\(.*", "()")) {
      case "BOOLEAN" -> Type.BOOLEAN;
      case "TINYINT", "BYTE" -> Type.TINYINT;
      case "SMALLINT", "SHORT" -> Type.SMALLINT;
      case "INT", "INTEGER" -> Type.INTEGER;
      case "BIGINT", "LONG" -> Type.BIGINT;
      case "FLOAT", "REAL" -> Type.FLOAT;
      case "DOUBLE" -> Type.DOUBLE;
      case "DECIMAL", "DEC", "NUMERIC" -> Type.decimal(10, 0);
      case "DECIMAL()", "DEC()", "NUMERIC()" -> Coercion.named(name);
      case "STRING", "VARCHAR()", "CHAR()", "CHARACTER()" -> Type.VARCHAR;
      case "BINARY" -> Type.BINARY;
      case "DATE" -> Type.DATE;
      case "TIMESTAMP", "TIMESTAMP_LTZ" -> Type.TIMESTAMPTZ;
      case "TIMESTAMP_NTZ", "TIMESTAMP WITHOUT TIME ZONE" -> Type.TIMESTAMP;
      case "INTERVAL" -> TimeArithmetic.CALENDAR;
      case "VOID" -> Type.UNTYPED;
      default ->
          IntervalFields.namedIn(name)
              .filter(fields -> name.equals("INTERVAL " + fields))
              .map(IntervalFields::type)
              .orElseThrow(
                  () ->
                      new JobException(
                          ErrorCode.NOT_SUPPORTED,
                          "The type %s is not supported in Spark's dialect.".formatted(written)));
    };
  }

  /** A type as Spark's typeof gives it, such as {@code array<decimal(9,2)>}. */
  public static String name(Type type) {
    return switch (type.kind()) {
      case INTEGER -> type.equals(Type.UNTYPED) ? "void" : "int";
      case DECIMAL, HUGEINT -> "decimal(" + type.precision() + "," + type.scale() + ")";
      case VARCHAR -> "string";
      case TIMESTAMP -> type.zoned() ? "timestamp" : "timestamp_ntz";
      case INTERVAL ->
          "interval" + IntervalFields.of(type).map(fields -> Names.fold(" " + fields)).orElse("");
      case ARRAY -> "array<" + name(type.element()) + ">";
      case MAP -> "map<" + name(type.key()) + "," + name(type.value()) + ">";
      case STRUCT ->
          VariantFunctions.isOne(type)
              ? "variant"
              : type.children().stream()
                  .map(field -> field.name() + ":" + name(field.type()))
                  .collect(Collectors.joining(",", "struct<", ">"));
      default -> type.kind().name().toLowerCase(Locale.ROOT);
    };
  }

  /** A stored value in a type that Spark has: its timestamps are cut to microseconds. */
  public static Expr adopt(Expr value) {
    Type type = value.type();
    if (!holds(type, Type::nanos)) {
      return value;
    }
    return type.nested()
        ? NestedExprs.convert(value, inMicros(type), (part, _) -> adopt(part))
        : Call.of(Function.CAST, type.inMicros(), value);
  }

  private static Type inMicros(Type type) {
    return type.nested()
        ? type.holding(type.children().stream().map(child -> inMicros(child.type())).toList())
        : type.nanos() ? type.inMicros() : type;
  }

  /** A value's type, which is UNTYPED for the keyword NULL. */
  static Type of(Expr value) {
    return Nested.part(value).type();
  }

  static boolean isNumber(Type type) {
    return Coercion.isNumber(type) && !type.equals(Type.UNTYPED);
  }

  /** The type of a CASE or a UNION of both. */
  static Type wider(Type a, Type b, boolean ansi) {
    if (a.equals(b) || a.equals(Type.UNTYPED) || b.equals(Type.UNTYPED)) {
      return a.equals(Type.UNTYPED) ? b : a;
    }
    if (isNumber(a) && isNumber(b)) {
      return widerNumber(a, b, ansi);
    }
    if (a.moment() && b.moment()) {
      return Type.timestampOf(a, b);
    }
    if (a.interval() && b.interval()) {
      return IntervalFields.of(a)
          .flatMap(fields -> IntervalFields.of(b).map(fields::and))
          .map(IntervalFields::type)
          .orElse(Type.INTERVAL);
    }
    if (NestedExprs.alike(a, b)
        && IntStream.range(0, a.children().size())
            .allMatch(
                i -> a.children().get(i).name().equalsIgnoreCase(b.children().get(i).name()))) {
      return a.holding(
          IntStream.range(0, a.children().size())
              .mapToObj(i -> wider(a.child(i), b.child(i), ansi))
              .toList());
    }
    Type other = a.equals(Type.VARCHAR) ? b : a;
    if ((a.equals(Type.VARCHAR) || b.equals(Type.VARCHAR))
        && !other.nested()
        && !other.interval()) {
      if (ansi) {
        return other.integral() ? Type.BIGINT : isNumber(other) ? Type.DOUBLE : other;
      }
      if (!other.equals(Type.BOOLEAN) && !other.equals(Type.BINARY)) {
        return Type.VARCHAR;
      }
    }
    throw mismatch(a, b);
  }

  /** In VALUES, unlike in a UNION, text meets only text. */
  public static void requireSameTexts(Expr written, Type common) {
    requireSameTexts(of(written), common);
  }

  private static void requireSameTexts(Type own, Type common) {
    if (own.nested()) {
      IntStream.range(0, own.children().size())
          .forEach(i -> requireSameTexts(own.child(i), common.child(i)));
    } else if (!own.equals(Type.UNTYPED)
        && own.equals(Type.VARCHAR) != common.equals(Type.VARCHAR)) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          "A column of VALUES cannot mix strings with another type. Add a CAST, or quotes.");
    }
  }

  private static Type widerNumber(Type a, Type b, boolean ansi) {
    if (a.floating() || b.floating()) {
      return !ansi && (a.integral() || b.integral()) ? (a.floating() ? a : b) : Type.DOUBLE;
    }
    if (a.integral() && b.integral()) {
      return a.wholeDigits() > b.wholeDigits() ? a : b;
    }
    int whole = Math.max(asDecimal(a).wholeDigits(), asDecimal(b).wholeDigits());
    int scale = Math.min(Math.max(a.scale(), b.scale()), Type.MAX_PRECISION - whole);
    return Type.decimal(whole + scale, scale);
  }

  static Type asDecimal(Type exact) {
    return Type.decimal(
        exact.equals(Type.BIGINT) ? 20 : exact.wholeDigits() + exact.scale(), exact.scale());
  }

  /**
   * An operand's type beside another. Beside a decimal, a whole literal has only its own digits.
   */
  static Type beside(Expr value, Expr other) {
    return value instanceof Literal.Exact number
            && number.type().integral()
            && !number.type().equals(Type.TINYINT)
            && other.type().heldAsDecimal()
        ? Type.decimal(new BigDecimal(number.value()).precision(), 0)
        : of(value);
  }

  static Type bounded(int precision, int scale) {
    return Type.decimal(
        Math.min(precision, Type.MAX_PRECISION), Math.min(scale, Type.MAX_PRECISION));
  }

  /**
   * The result of decimal arithmetic. Past 38 digits it gives up those after the point, down to
   * six.
   */
  static Type adjusted(int precision, int scale) {
    int excess = Math.max(0, precision - Type.MAX_PRECISION);
    return bounded(precision, Math.max(scale - excess, Math.min(scale, LEAST_KEPT_SCALE)));
  }

  public static boolean holds(Type type, Predicate<Type> sought) {
    return sought.test(type)
        || type.children().stream().anyMatch(child -> holds(child.type(), sought));
  }

  /** Spark neither compares nor sorts maps. */
  static void requireOrder(Type type) {
    if (holds(type, VariantFunctions::isOne)) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH, "A VARIANT cannot be compared or hashed. Cast it.");
    }
    if (holds(type, part -> part.kind() == Type.Kind.MAP)) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH, "Maps have no order. Compare their sorted map_entries.");
    }
  }

  static JobException mismatch(Type a, Type b) {
    return new JobException(
        ErrorCode.TYPE_MISMATCH,
        "The types %s and %s do not mix. Add a CAST.".formatted(name(a), name(b)));
  }

  /** A type with the names of another's fields, where they match by position. */
  static Type namedAs(Type model, Type type) {
    return NestedExprs.alike(model, type)
        ? model.holding(
            IntStream.range(0, type.children().size())
                .mapToObj(i -> namedAs(model.child(i), type.child(i)))
                .toList())
        : type;
  }
}
