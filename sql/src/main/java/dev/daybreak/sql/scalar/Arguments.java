package dev.daybreak.sql.scalar;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.DatePart;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The arguments of one call. Each accessor gives one as a kind of type, or refuses it. */
public record Arguments(String function, List<Expr> all) {
  private static final Pattern FRACTION = Pattern.compile(" *[-+]?\\d*\\.0*[1-9]\\d* *");

  public int size() {
    return all.size();
  }

  public Expr get(int index) {
    return all.get(index);
  }

  /** Refuses a call with too few or too many arguments. */
  public void expect(int min, int max) {
    if (size() < min || size() > max) {
      String count =
          min == max ? "" + min : max == Integer.MAX_VALUE ? "at least " + min : min + " to " + max;
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          "%s takes %s argument(s), not %d.".formatted(function, count, size()));
    }
  }

  Expr text(int index) {
    // Spark takes a date where it wants text, and text where it wants a date.
    return as(index, Type.VARCHAR, type -> type.equals(Type.VARCHAR) || type.moment(), "a string");
  }

  /** JSON text, or a nested value as such. */
  Expr json(int index) {
    return get(index).type().nested() ? PrintedJson.of(get(index)) : text(index);
  }

  /** A BLOB, or else a string. */
  Expr bytes(int index) {
    return get(index).type().equals(Type.BINARY) ? get(index) : text(index);
  }

  Expr textOr(int index, String otherwise) {
    return index < size() ? text(index) : Literal.of(otherwise);
  }

  Expr integer(int index) {
    if (get(index) instanceof Literal.Text text && FRACTION.matcher(text.value()).matches()) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          "%s must be an integer, not %s. Add a CAST.".formatted(describe(index), text.value()));
    }
    return get(index).type().integral()
        ? get(index)
        : as(index, Type.BIGINT, Type::whole, "an integer");
  }

  Expr real(int index) {
    return as(index, Type.DOUBLE, Coercion::isNumber, "a number");
  }

  Expr number(int index) {
    return Coercion.isNumber(get(index).type()) ? get(index) : real(index);
  }

  Expr condition(int index) {
    return Coercion.condition(get(index));
  }

  /** A timestamp that keeps all that the argument has, which may be nanoseconds. */
  Expr anyTimestamp(int index) {
    return asTimestamp(index, Timestamps.typeOf(get(index)));
  }

  /** A timestamp of microseconds. A value with nanoseconds fails the job. */
  Expr timestamp(int index) {
    return Timestamps.wholeMicros(anyTimestamp(index));
  }

  /** A timestamp rounded down to microseconds, for a result that cannot depend on nanoseconds. */
  Expr coarseTimestamp(int index) {
    return Timestamps.floor(
        get(index).type().string() ? asTimestamp(index, Type.TIMESTAMP_NS) : anyTimestamp(index));
  }

  private Expr asTimestamp(int index, Type type) {
    if (get(index).type().string() && !type.nanos()) {
      // No cast was asked for, so neither an offset nor nanoseconds may be dropped.
      return Constants.fold(Timestamps.wholeMicros(asTimestamp(index, type.inNanos())));
    }
    return as(index, type, from -> from.string() || from.moment(), "a date or a timestamp");
  }

  Expr interval(int index) {
    if (get(index) instanceof Literal.Text text) {
      return Intervals.parse(text.value());
    }
    return get(index).type().interval()
        ? get(index)
        : as(index, Type.INTERVAL, _ -> false, "an interval");
  }

  /** A DATE or any timestamp, whichever it is. */
  Expr instant(int index) {
    return get(index).type().equals(Type.DATE) ? get(index) : anyTimestamp(index);
  }

  /** A DATE, or else a {@link #coarseTimestamp}. */
  Expr coarseInstant(int index) {
    return get(index).type().equals(Type.DATE) ? get(index) : coarseTimestamp(index);
  }

  /** As {@link #coarseInstant}, but text is the day that it names, whatever its offset. */
  Expr day(int index) {
    return get(index).type().equals(Type.VARCHAR)
        ? Coercion.to(Type.DATE, get(index))
        : coarseInstant(index);
  }

  /** What a part is taken from: a {@link #day} for those of the calendar. */
  Expr having(DatePart part, int index) {
    if (part.ofCalendar() && get(index).type().equals(Type.VARCHAR)) {
      return day(index);
    }
    return (part == DatePart.EPOCH ? this : onOwnClock(index)).temporal(index);
  }

  /**
   * The same arguments, in which this one, if it is text, is the time that it shows, whatever its
   * offset.
   */
  Arguments onOwnClock(int index) {
    if (!get(index).type().equals(Type.VARCHAR)) {
      return this;
    }
    List<Expr> changed = new ArrayList<>(all);
    changed.set(
        index,
        Exprs.castAsWritten(
            Function.CAST,
            Type.TIMESTAMP_NS,
            get(index) instanceof Literal.Text text ? Timestamps.withoutZone(text) : get(index)));
    return new Arguments(function, changed);
  }

  /** A TIME or an INTERVAL, or else a {@link #coarseInstant}. */
  Expr temporal(int index) {
    Type type = get(index).type();
    return type.equals(Type.TIME) || type.interval() ? get(index) : coarseInstant(index);
  }

  public Expr list(int index) {
    return nested(index, Type.array(Type.UNTYPED), "an array");
  }

  public Expr map(int index) {
    return nested(index, Type.map(Type.UNTYPED, Type.UNTYPED), "a map");
  }

  public Expr struct(int index) {
    return nested(index, Type.struct(List.of()), "a struct");
  }

  /** An array of arrays or of structs. */
  public Expr listOf(int index, Type.Kind elements) {
    Type element = list(index).type().element();
    if (element.equals(Type.UNTYPED)) {
      Type open =
          elements == Type.Kind.ARRAY ? Type.array(element) : Type.map(element, element).element();
      return Call.of(Function.REINTERPRET, Type.array(open), list(index));
    }
    if (element.kind() != elements) {
      throw mismatch(
          index, elements == Type.Kind.ARRAY ? "an array of arrays" : "an array of structs");
    }
    return list(index);
  }

  /** An array of structs of two fields. */
  public Expr pairs(int index) {
    Expr pairs = listOf(index, Type.Kind.STRUCT);
    if (pairs.type().element().children().size() != 2) {
      throw mismatch(index, "an array of pairs");
    }
    return pairs;
  }

  /** A lambda's value for these arguments, of which it may leave out the last ones. */
  public Expr apply(int index, Expr... values) {
    if (!Lambdas.isLambda(get(index))) {
      throw mismatch(index, "a lambda");
    }
    return Lambdas.apply(get(index), List.of(values));
  }

  private Expr nested(int index, Type ofNull, String what) {
    if (Literals.isUntypedNull(get(index))) {
      return new Literal.Null(ofNull);
    }
    if (get(index).type().kind() != ofNull.kind()) {
      throw mismatch(index, what);
    }
    return get(index);
  }

  public JobException mismatch(int index, String what) {
    return new JobException(
        ErrorCode.TYPE_MISMATCH,
        "%s must be %s, not %s. Add a CAST.".formatted(describe(index), what, get(index).type()));
  }

  public String constantText(int index) {
    return Literals.text(get(index), describe(index));
  }

  public long constantWhole(int index) {
    return Literals.whole(integer(index), describe(index));
  }

  private Expr as(int index, Type type, Predicate<Type> accepted, String what) {
    Expr value = get(index);
    if (!accepted.test(value.type())
        && !(value instanceof Literal.Text)
        && !Literals.isUntypedNull(value)) {
      throw mismatch(index, what);
    }
    return Coercion.to(type, value);
  }

  public String describe(int index) {
    return "Argument %d of %s".formatted(index + 1, function);
  }
}
