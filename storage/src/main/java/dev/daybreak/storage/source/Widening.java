package dev.daybreak.storage.source;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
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
    return common(a, b, Type::timestampOf);
  }

  /** The same, where {@code moments} gives the type for two unequal types of dates and times. */
  public static @Nullable Type common(Type a, Type b, BinaryOperator<Type> moments) {
    if (a.equals(b)) {
      return a;
    }
    if (a.equals(Type.UNTYPED) || b.equals(Type.UNTYPED)) {
      return a.equals(Type.UNTYPED) ? b : a;
    }
    if (a.nested() || b.nested()) {
      return a.kind() == b.kind() ? commonNested(a, b, moments) : null;
    }
    if (a.string() && b.string()) {
      return Type.BINARY;
    }
    if (a.moment() && b.moment()) {
      return moments.apply(a, b);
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

  /** It has the fields of both, matched by name. */
  private static @Nullable Type commonNested(Type a, Type b, BinaryOperator<Type> moments) {
    Map<String, Field> fields = new LinkedHashMap<>();
    a.children().forEach(field -> fields.put(NameCase.fold(field.name()), field));
    for (Field field : b.children()) {
      Field first = fields.getOrDefault(NameCase.fold(field.name()), field);
      Type both = common(first.type(), field.type(), moments);
      if (both == null) {
        return null;
      }
      fields.put(NameCase.fold(field.name()), new Field(first.name(), both));
    }
    return a.kind() == Type.Kind.STRUCT
        ? Type.struct(List.copyOf(fields.values()))
        : a.holding(fields.values().stream().map(Field::type).toList());
  }

  /**
   * Gives each {@link Type#UNTYPED} part of a type the type that the same part has in the first of
   * these to have it, or else VARCHAR. A scan would take it for a part that is not to be read.
   */
  public static Type completed(Type type, List<Type> others) {
    if (type.equals(Type.UNTYPED)) {
      return others.isEmpty() ? Type.VARCHAR : others.getFirst();
    }
    if (!type.nested()) {
      return type;
    }
    Map<String, List<Type>> parts =
        others.stream()
            .flatMap(other -> other.children().stream())
            .collect(
                Collectors.groupingBy(
                    field -> NameCase.fold(field.name()),
                    Collectors.mapping(Field::type, Collectors.toList())));
    return type.holding(
        type.children().stream()
            .map(
                field ->
                    completed(
                        field.type(), parts.getOrDefault(NameCase.fold(field.name()), List.of())))
            .toList());
  }

  /** Whether a cast only widens, or else fails for a value that does not fit. */
  public static boolean keepsValues(Type from, Type to) {
    return to.equals(common(from, to))
        || (from.moment() && to.kind() == Type.Kind.TIMESTAMP)
        || (from.exact() && to.exact() && from.scale() <= to.scale());
  }

  /**
   * Whether Spark reads Parquet's values of one type as the other. It also takes a date's days or a
   * decimal's digits for a number, which is left out here.
   */
  public static boolean isReadBySpark(Type from, Type to) {
    if (from.equals(to) || (from.string() && to.string())) {
      return true;
    }
    if (from.exact() && from.scale() == 0 && (from.whole() || !to.exact() || to.whole())) {
      // It goes by the width in which they are stored.
      boolean narrow = from.whole() ? from.wholeDigits() <= 10 : from.precision() <= 9;
      boolean wide = from.equals(Type.BIGINT) || (!from.whole() && from.precision() <= 18);
      return to.kind() == Type.Kind.DECIMAL
          ? to.wholeDigits() >= (narrow ? 10 : 20)
          : (narrow && (to.integral() || to.equals(Type.DOUBLE)))
              || (wide && to.equals(Type.BIGINT));
    }
    return switch (from.kind()) {
      case DECIMAL ->
          to.kind() == Type.Kind.DECIMAL
              && to.scale() >= from.scale()
              && to.wholeDigits() >= from.wholeDigits();
      case FLOAT -> to.equals(Type.DOUBLE);
      case DATE -> to.equals(Type.TIMESTAMP);
      case TIMESTAMP -> to.kind() == Type.Kind.TIMESTAMP;
      default -> false;
    };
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
    Type from = value.type();
    boolean narrows = from.nanos() && !to.nanos() && !to.bytes() && !to.equals(Type.DATE);
    return Call.of(
        Function.CAST,
        to,
        narrows ? Call.of(Function.WHOLE_MICROS, from.inMicros(), value) : value);
  }

  private static boolean isNumber(Type type) {
    return type.exact() || type.floating();
  }
}
