package dev.daybreak.sql.scalar;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * A parameter can carry a moment only as text, so that text counts in full: its offset moves it to
 * UTC as a TIMESTAMP or TIME, and it keeps its time of day beside a DATE. A string literal loses
 * both, as in DuckDB.
 *
 * <p>Such text is a VARCHAR in every other respect. It is known by the identity of its type, which
 * goes with it through columns, subqueries, lambdas and nested values. Only the binder looks at
 * that: a plan says what it means by its casts.
 */
public final class TimeParameters {
  private static final Type MARKED =
      new Type(Type.Kind.VARCHAR, 0, 0, Type.Variant.PLAIN, List.of());

  private static final Predicate<String> HAS_CLOCK = Pattern.compile("\\d:\\d").asPredicate();

  private TimeParameters() {}

  /** A parameter's value. */
  public static Literal of(String text) {
    return new Literal.Text(HAS_CLOCK.test(text) ? MARKED : Type.VARCHAR, text);
  }

  /** Text that is computed from such a parameter, as by {@code nullif($at, '')}, counts as one. */
  public static Expr passedOn(Expr value) {
    return value instanceof Call call && isOne(call)
        ? new Call(call.function(), call.args(), allMarked(call.type()))
        : value;
  }

  /** So does a column, a list or a field that has one among its values. */
  public static Type passedOn(Type common, List<Expr> values) {
    if (values.stream().anyMatch(TimeParameters::isOne)) {
      return allMarked(common);
    }
    return values.stream().map(Expr::type).reduce(common, TimeParameters::withMarksOf);
  }

  /** The type that a value of the other is cast to, in which the same text counts. */
  static Type withMarksOf(Type type, Type other) {
    if (!hasMark(other)) {
      return type;
    }
    boolean byName = NestedCoercion.hasNames(type) && NestedCoercion.hasNames(other);
    if (!byName && !NestedExprs.alike(type, other)) {
      return allMarked(type);
    }
    List<Type> parts = new ArrayList<>();
    for (Field part : type.children()) {
      int source = byName ? Nested.positionOf(other, part.name()) : parts.size();
      parts.add(source < 0 ? part.type() : withMarksOf(part.type(), other.child(source)));
    }
    return type.holding(parts);
  }

  /** An equal value, from which the column or list that has this type can take it. */
  static Expr among(Type common, Expr value) {
    if (!hasMark(common) || !common.equals(value.type())) {
      return value;
    }
    return switch (value) {
      case Symbol column -> new Symbol(column.id(), column.name(), common);
      case Call call -> new Call(call.function(), call.args(), common);
      case Literal.Text text -> new Literal.Text(common, text.value());
      case Literal.Nested nested -> new Literal.Nested(common, nested.bytes());
      case Literal.Null _ -> new Literal.Null(common);
      case Literal _ -> value;
    };
  }

  /**
   * For each text in a type, in order, whether it is one. Unlike an identity, this can be logged.
   */
  public static List<Boolean> marksOf(Type type) {
    return type.equals(Type.VARCHAR)
        ? List.of(isMarked(type))
        : type.children().stream().flatMap(child -> marksOf(child.type()).stream()).toList();
  }

  /** An equal type, which has these {@linkplain #marksOf marks}. */
  private static Type withMarks(Type type, Iterator<Boolean> marks) {
    if (type.nested()) {
      return type.holding(
          type.children().stream().map(child -> withMarks(child.type(), marks)).toList());
    }
    return type.equals(Type.VARCHAR) ? (marks.next() ? MARKED : Type.VARCHAR) : type;
  }

  /**
   * Variables with their logged marks. 0.4.0 logged none, so each of its variables counts in a job
   * that has such a parameter.
   */
  public static Map<String, Literal> passedOn(
      Map<String, Literal> variables,
      Map<String, List<Boolean>> logged,
      Map<String, String> parameters) {
    boolean given = parameters.values().stream().anyMatch(HAS_CLOCK);
    return Maps.transformEntries(
        variables,
        (name, value) -> {
          Iterator<Boolean> marks =
              Iterators.concat(
                  logged.getOrDefault(name, List.of()).iterator(), Iterators.cycle(given));
          return switch (value) {
            case Literal.Text(var type, var text) -> new Literal.Text(withMarks(type, marks), text);
            case Literal.Nested(var type, var bytes) ->
                new Literal.Nested(withMarks(type, marks), bytes);
            case Literal.Null(var type) -> new Literal.Null(withMarks(type, marks));
            default -> value;
          };
        });
  }

  private static boolean hasMark(Type type) {
    return isMarked(type) || type.children().stream().anyMatch(child -> hasMark(child.type()));
  }

  private static Type allMarked(Type type) {
    return withMarks(type, Iterators.cycle(true));
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isMarked(Type type) {
    return type == MARKED;
  }

  /** Whether it is such text, or a list of it. */
  static boolean isOne(Expr value) {
    Type type = value.type();
    while (type.kind() == Type.Kind.ARRAY) {
      type = type.element();
    }
    return isMarked(type)
        || (type.equals(Type.VARCHAR)
            && value instanceof Call call
            && call.args().stream().anyMatch(TimeParameters::isOne));
  }

  /** A CAST or TRY_CAST, in which the offset of such text counts. */
  static Expr inUtc(Call cast) {
    Expr text = cast.args().getFirst();
    if (!text.type().equals(Type.VARCHAR) || !isOne(text)) {
      return cast;
    }
    if (cast.type().equals(Type.TIMESTAMP)) {
      return instant(cast.function(), text);
    }
    Expr result = cast;
    if (cast.type().equals(Type.TIME)) {
      // Only a timestamp can be an instant, and the text may lack a date.
      for (Expr dated : List.of(text, Functions.call("||", Literal.of("1970-01-01 "), text))) {
        Expr moved = instant(Function.TRY_CAST, dated);
        Expr written = Call.of(Function.TRY_CAST, Type.TIMESTAMP, dated);
        result =
            Build.ifElse(
                Exprs.test(Function.NOT_EQUAL, moved, written),
                Coercion.to(Type.TIME, moved),
                result);
      }
    }
    return result;
  }

  private static Expr instant(Function cast, Expr text) {
    return Coercion.to(Type.TIMESTAMP, Call.of(cast, Type.TIMESTAMPTZ, text));
  }

  /**
   * Compared with a DATE, such text is the time that it shows, so it stays on the day of its cast.
   */
  static Expr beside(Type other, Expr value) {
    if (!other.equals(Type.DATE) || !value.type().equals(Type.VARCHAR) || !isOne(value)) {
      return value;
    }
    return value instanceof Literal.Text text
        ? of(Literals.text(Timestamps.withoutZone(text), "A time"))
        : Exprs.castAsWritten(Function.CAST, Type.TIMESTAMP, value);
  }
}
