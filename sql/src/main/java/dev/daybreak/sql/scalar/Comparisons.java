package dev.daybreak.sql.scalar;

import com.google.common.collect.Streams;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Comparisons. A column is cast only where it must be, because a bare column can prune a scan. */
public final class Comparisons {
  /** Each comparison, by its operator. */
  public static final Map<String, Function> OPERATORS =
      Map.of(
          "=",
          Function.EQUAL,
          "<>",
          Function.NOT_EQUAL,
          "!=",
          Function.NOT_EQUAL,
          "<",
          Function.LESS,
          "<=",
          Function.LESS_EQUAL,
          ">",
          Function.GREATER,
          ">=",
          Function.GREATER_EQUAL);

  private static final int TEXT_FRACTION_DIGITS = 18;

  private Comparisons() {}

  public static Expr equal(Expr left, Expr right) {
    return compare(Function.EQUAL, left, right);
  }

  public static Expr compare(Function comparison, Expr left, Expr right) {
    boolean equality = isEquality(comparison);
    Expr a = asDateBeside(Intervals.comparable(TimeParameters.beside(right.type(), left)), right);
    Expr b = asDateBeside(Intervals.comparable(TimeParameters.beside(left.type(), right)), left);
    Type type = meet(Coercion.adapted(a, b), Coercion.adapted(b, a), equality);
    if (type.nested()) {
      return new Call(
          comparison,
          Stream.of(a, b)
              .map(side -> Unrounded.to(type, side))
              .map(side -> equality ? side : NestedCoercion.sortKey(side))
              .toList(),
          Type.BOOLEAN);
    }
    List<Expr> sides =
        List.of(
            Unrounded.compared(comparable(type, a, equality), a, List.of(b), equality),
            Unrounded.compared(comparable(type, b, equality), b, List.of(a), equality));
    sides = equality ? sides : Unrounded.ordered(sides, List.of(a, b));
    return Exprs.test(comparison, sides.getFirst(), sides.getLast());
  }

  /** Compares rows as DuckDB does, as values in which null equals null and is the greatest. */
  public static Expr ofRows(String operator, List<Expr> left, List<Expr> right) {
    if (left.size() != right.size()) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH, "This row must have %d values.".formatted(left.size()));
    }
    return switch (operator) {
      case "=", "is not distinct from" ->
          Exprs.connect(
              Function.AND,
              Streams.zip(
                      left.stream(), right.stream(), (a, b) -> compare(Function.NOT_DISTINCT, a, b))
                  .toList());
      case "<" -> rowIsLess(left, right);
      case ">" -> rowIsLess(right, left);
      case "<=" -> Build.not(rowIsLess(right, left));
      case ">=" -> Build.not(rowIsLess(left, right));
      default -> Build.not(ofRows("=", left, right));
    };
  }

  private static Expr rowIsLess(List<Expr> left, List<Expr> right) {
    List<Expr> args = new ArrayList<>();
    for (int i = 0; i < left.size(); i++) {
      args.add(Build.not(compare(Function.NOT_DISTINCT, left.get(i), right.get(i))));
      args.add(
          Build.coalesce(
              compare(Function.LESS, left.get(i), right.get(i)), Build.isNull(right.get(i))));
    }
    args.add(Exprs.FALSE);
    return new Call(Function.CASE, args, Type.BOOLEAN);
  }

  /** IN with a list of values. */
  public static Expr in(Expr value, List<Expr> list) {
    Type others = value.type().equals(Type.VARCHAR) ? Coercion.common(list, true) : value.type();
    return among(
        TimeParameters.beside(others, value),
        list.stream().map(item -> TimeParameters.beside(others, item)).toList());
  }

  private static Expr among(Expr value, List<Expr> list) {
    Type type = value.type();
    if (value instanceof Literal.Text || Literals.isUntypedNull(value)) {
      type = Coercion.common(list, true);
      type =
          Coercion.adapted(
              value,
              list.stream().allMatch(Literals::isUntypedNull)
                  ? Literals.NULL
                  : new Literal.Null(type));
    }
    for (Expr item : list) {
      type = meet(type, Coercion.adapted(item, new Literal.Null(type)), true);
    }
    List<Expr> args =
        new ArrayList<>(List.of(Unrounded.compared(matchable(type, value), value, list, true)));
    List<Expr> tests = new ArrayList<>();
    for (Expr item : list) {
      Expr typed = Unrounded.compared(matchable(type, item), item, List.of(value), true);
      if (lacksPlaces(type, value) && lacksPlaces(type, item)) {
        tests.add(equalAsNumbers(type, value, item));
      } else if (!choosesText(typed) && Constants.fold(typed) instanceof Literal constant) {
        args.add(constant);
      } else {
        tests.add(Exprs.test(Function.EQUAL, args.getFirst(), typed));
      }
    }
    if (args.size() > 1) {
      tests.addFirst(new Call(Function.IN, args, Type.BOOLEAN));
    }
    return Exprs.connect(Function.OR, tests);
  }

  /** Its value would no longer show whether it is a parameter's. */
  private static boolean choosesText(Expr item) {
    return item instanceof Call(var function, var args, var type)
        && type.equals(Type.VARCHAR)
        && (function == Function.CASE
            || (function == Function.COALESCE && !args.getFirst().equals(args.getLast())));
  }

  /**
   * The items that one value is compared with. A string literal, such as a parameter, would meet
   * another as text, so it takes the type of the other items first.
   */
  public static List<Expr> typedAlike(Function comparison, Expr value, List<Expr> items) {
    List<Expr> typed =
        items.stream()
            .filter(item -> !item.type().string() && !Literals.isUntypedNull(item))
            .map(Intervals::comparable)
            .toList();
    if (!(value instanceof Literal.Text) || typed.isEmpty()) {
      return items;
    }
    Expr others = new Literal.Null(Coercion.common(typed, true));
    return items.stream()
        .map(item -> item instanceof Literal.Text ? typedAs(others, item, comparison) : item)
        .toList();
  }

  /** A word such as 'all' has no order among numbers, but it can be told from them as text. */
  private static Expr typedAs(Expr others, Expr text, Function comparison) {
    try {
      return Coercion.to(Coercion.adapted(text, others), text);
    } catch (JobException e) {
      if (e.code() == ErrorCode.BAD_CAST && isEquality(comparison)) {
        return text;
      }
      throw e;
    }
  }

  private static boolean isEquality(Function comparison) {
    return comparison == Function.EQUAL
        || comparison == Function.NOT_EQUAL
        || comparison == Function.NOT_DISTINCT;
  }

  /** All three are compared in one type. */
  static Expr between(Expr value, Expr from, Expr to) {
    List<Expr> ends = typedAlike(Function.LESS_EQUAL, value, List.of(from, to));
    Expr low = ends.getFirst();
    Expr high = ends.getLast();
    boolean floating = Stream.of(value, low, high).anyMatch(arg -> arg.type().floating());
    List<Expr> args = List.of(value, low, high);
    if (args.stream().map(Expr::type).filter(Type::moment).distinct().count() > 1) {
      // Beside one of them alone, text could lose its time, its offset or its nanoseconds.
      Expr others = new Literal.Null(Coercion.common(args, false));
      args =
          args.stream()
              .map(
                  arg ->
                      arg instanceof Literal.Text && !TimeParameters.isOne(arg)
                          ? typedAs(others, arg, Function.LESS_EQUAL)
                          : arg)
              .toList();
    }
    if (floating) {
      List<Expr> cast = Coercion.toCommon(args);
      args =
          Unrounded.ordered(
              List.of(
                  Unrounded.compared(cast.get(0), value, List.of(low, high), false),
                  Unrounded.compared(cast.get(1), low, List.of(value), false),
                  Unrounded.compared(cast.get(2), high, List.of(value), false)),
              List.of(value, low, high));
    }
    return Build.and(
        compare(Function.GREATER_EQUAL, args.get(0), args.get(1)),
        compare(Function.LESS_EQUAL, args.get(0), args.get(2)));
  }

  private static Type meet(Type a, Type b, boolean equality) {
    if (equality && a.equals(Type.VARCHAR) != b.equals(Type.VARCHAR)) {
      return forText(a.equals(Type.VARCHAR) ? b : a);
    }
    return Coercion.meet(a, b).orElseThrow(() -> Coercion.mismatch(a, b));
  }

  /** The type to read text as beside this one. In an integer's own, '1.4' would equal 1. */
  private static Type forText(Type type) {
    if (!type.exact()) {
      return type;
    }
    int spare = Type.MAX_PRECISION - Coercion.asDecimal(type).precision();
    return spare == 0
        ? type
        : Type.decimal(Type.MAX_PRECISION, type.scale() + Math.min(spare, TEXT_FRACTION_DIGITS));
  }

  /** Whether it is text, and the type could not spare it the usual places. */
  private static boolean lacksPlaces(Type type, Expr value) {
    return value.type().equals(Type.VARCHAR)
        && !Literals.isUntypedNull(value)
        && type.exact()
        && Coercion.asDecimal(type).precision() == Type.MAX_PRECISION
        && type.scale() < TEXT_FRACTION_DIGITS;
  }

  /** The cast of one side of an equality. Text that it would round then equals no number. */
  private static Expr matchable(Type type, Expr value) {
    if (!lacksPlaces(type, value)) {
      return Coercion.to(type, value);
    }
    Expr cast = Exprs.castAsWritten(Function.CAST, type, value);
    return value instanceof Literal.Text ? Constants.evaluate(cast) : cast;
  }

  /**
   * Two texts that are both {@link #matchable} would be equal whenever both have a fraction. Those
   * too long for the usual places must be written alike.
   */
  private static Expr equalAsNumbers(Type type, Expr left, Expr right) {
    Type fine = Type.decimal(Type.MAX_PRECISION, TEXT_FRACTION_DIGITS);
    Expr withPlaces =
        Exprs.test(
            Function.EQUAL,
            Coercion.cast(Function.TRY_CAST, left, fine),
            Coercion.cast(Function.TRY_CAST, right, fine));
    return Build.and(
        Exprs.test(Function.EQUAL, Coercion.to(type, left), Coercion.to(type, right)),
        Build.coalesce(withPlaces, Exprs.test(Function.EQUAL, left, right)));
  }

  private static Expr comparable(Type type, Expr value, boolean equality) {
    if (equality && lacksPlaces(type, value)) {
      return matchable(type, value);
    }
    if (type.integral() && value.type().integral() && !(value instanceof Literal)) {
      return value;
    }
    return type.heldAsDecimal() ? Coercion.toScaleOf(type, value) : Coercion.to(type, value);
  }

  /** A constant midnight beside a date, as DATE + INTERVAL gives, is compared as a date. */
  private static Expr asDateBeside(Expr value, Expr other) {
    if (value.type().equals(value.type().inMicros())
        && other.type().equals(Type.DATE)
        && Constants.fold(value) instanceof Literal.Exact instant
        && instant.value().longValue() % Civil.MICROS_PER_DAY == 0) {
      return Literal.of(Type.DATE, instant.value().longValue() / Civil.MICROS_PER_DAY);
    }
    return value;
  }
}
