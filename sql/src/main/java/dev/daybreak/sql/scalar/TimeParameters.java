package dev.daybreak.sql.scalar;

import com.google.common.collect.Maps;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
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

  /** A time of day, with any offset. */
  private static final Pattern CLOCK = Pattern.compile("\\d:\\d[\\d:.]*+( ?\\w{0,3}[-+][\\d:]++)?");

  private TimeParameters() {}

  /** A parameter's value. */
  public static Literal of(String text) {
    return new Literal.Text(clockOf(text).isPresent() ? MARKED : Type.VARCHAR, text);
  }

  private static Optional<String> clockOf(String text) {
    return CLOCK.matcher(text).results().map(MatchResult::group).findFirst();
  }

  /** Text that is computed from such a parameter, as by {@code nullif($at, '')}, counts as one. */
  public static Expr passedOn(Expr value) {
    return value instanceof Call call && isOne(call)
        ? new Call(call.function(), call.args(), withText(call.type(), MARKED))
        : value;
  }

  /** So does a column or a list that has one among its values. */
  static Type passedOn(Type common, List<Expr> values) {
    return values.stream().anyMatch(TimeParameters::isOne) ? withText(common, MARKED) : common;
  }

  /** An equal value, from which the column or list that has this type can take it. */
  static Expr among(Type common, Expr value) {
    return !isMarked(common)
        ? value
        : switch (value) {
          case Symbol column -> new Symbol(column.id(), column.name(), common);
          case Call call -> new Call(call.function(), call.args(), common);
          case Literal.Text text -> new Literal.Text(common, text.value());
          case Literal.Null _ -> new Literal.Null(common);
          case Literal _ -> value;
        };
  }

  /** The log keeps no identities, so a variable counts as one if it holds a parameter's clock. */
  public static Map<String, Literal> passedOn(
      Map<String, Literal> variables, Map<String, String> parameters) {
    List<String> clocks =
        parameters.values().stream().flatMap(text -> clockOf(text).stream()).toList();
    return Maps.transformValues(
        variables,
        value ->
            switch (value) {
              case Literal.Text(var type, var text) ->
                  new Literal.Text(withText(type, typeOf(text, clocks)), text);
              case Literal.Nested(var type, var bytes) ->
                  new Literal.Nested(withText(type, typeOf(bytes, clocks)), bytes);
              default -> value;
            });
  }

  private static Type typeOf(String text, List<String> clocks) {
    return clocks.stream().anyMatch(text::contains) ? MARKED : Type.VARCHAR;
  }

  private static Type withText(Type type, Type text) {
    if (type.nested()) {
      return type.holding(
          type.children().stream().map(child -> withText(child.type(), text)).toList());
    }
    return type.equals(Type.VARCHAR) ? text : type;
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
