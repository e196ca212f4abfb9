package dev.daybreak.sql.scalar;

import static dev.daybreak.engine.text.Civil.MICROS_PER_DAY;
import static dev.daybreak.engine.text.Civil.MICROS_PER_HOUR;
import static dev.daybreak.engine.text.Civil.MICROS_PER_MINUTE;
import static dev.daybreak.engine.text.Civil.MICROS_PER_SECOND;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.text.WrittenInterval;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.DatePart;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Intervals, and the arithmetic of dates and times.
 *
 * <p>The engine's INTERVAL has no months. Until it meets a date, an interval with months is written
 * as {@code ADD_MONTHS(interval, months)}, which no kernel takes.
 */
public final class Intervals {
  private static final Literal ZERO = Literal.of(Type.DAY_INTERVAL, 0);

  private Intervals() {}

  /** Whether this is an interval with months, which only arithmetic takes. */
  public static boolean hasMonths(Expr value) {
    return value instanceof Call call
        && call.function() == Function.ADD_MONTHS
        && call.type().interval();
  }

  /** An interval written as text, such as '1 year 2 days'. */
  public static Expr parse(String text) {
    Optional<WrittenInterval> written = WrittenInterval.of(text);
    // The cast says what is wrong with any other text.
    return written.isPresent() ? of(written.get()) : Coercion.to(Type.INTERVAL, Literal.of(text));
  }

  static Expr of(WrittenInterval written) {
    long length = written.micros();
    Expr rest =
        Literal.of(IntervalTypes.of(length, length - written.days() * MICROS_PER_DAY), length);
    return written.months() == 0
        ? rest
        : Arithmetic.add(rest, of(Build.bigint(written.months()), DatePart.MONTH));
  }

  /** A value that reads one half of an interval with months, and is null if either half is. */
  static Expr ifKnown(Expr interval, Expr value) {
    return hasMonths(interval)
        ? Build.onlyIf(
            Build.and(
                Build.isNotNull(monthsOf(interval)), Build.isNotNull(withoutMonths(interval))),
            value)
        : value;
  }

  /** In microseconds. A month counts 30 days, as it does where DuckDB compares intervals. */
  static Expr length(Expr interval) {
    Expr rest = reinterpret(Type.BIGINT, withoutMonths(interval));
    return hasMonths(interval)
        ? Arithmetic.add(rest, scaled(monthsOf(interval), 30 * MICROS_PER_DAY))
        : rest;
  }

  /** Only the length of an interval that has months. Any other value stays as it is. */
  static Expr comparable(Expr value) {
    return hasMonths(value) ? reinterpret(Type.INTERVAL, length(value)) : value;
  }

  /** An interval with months, as DuckDB writes it. */
  static Expr text(Expr interval) {
    Expr months = monthsOf(interval);
    Expr rest = withoutMonths(interval);
    return Build.onlyIf(
        Build.isNotNull(length(interval)),
        Functions.call(
            "concat_ws",
            Literal.of(" "),
            counted(Functions.call("//", months, Build.bigint(12)), "year"),
            counted(Functions.call("%", months, Build.bigint(12)), "month"),
            Build.onlyIf(
                Build.or(
                    Comparisons.equal(months, Build.bigint(0)),
                    Functions.call("<>", length(rest), Build.bigint(0))),
                Coercion.to(Type.VARCHAR, rest))));
  }

  private static Expr counted(Expr count, String unit) {
    Expr plural =
        Build.ifElse(
            Comparisons.equal(Functions.call("abs", count), Build.bigint(1)),
            Literal.of(" " + unit),
            Literal.of(" " + unit + "s"));
    return Functions.call("||", Functions.call("nullif", count, Build.bigint(0)), plural);
  }

  static Expr negate(Expr interval) {
    Expr rest = Call.of(Function.NEGATE, interval.type(), withoutMonths(interval));
    return hasMonths(interval) ? withMonths(rest, Arithmetic.negate(monthsOf(interval))) : rest;
  }

  /** So many of a unit. A fraction counts, down to a microsecond. */
  static Expr of(Expr amount, DatePart unit) {
    return switch (unit) {
      case MILLENNIUM -> months(amount, 12_000);
      case CENTURY -> months(amount, 1200);
      case DECADE -> months(amount, 120);
      case YEAR -> months(amount, 12);
      case QUARTER -> months(amount, 3);
      case MONTH -> months(amount, 1);
      case WEEK -> days(amount, 7);
      case DAY -> days(amount, 1);
      case HOUR -> micros(amount, MICROS_PER_HOUR);
      case MINUTE -> micros(amount, MICROS_PER_MINUTE);
      case SECOND -> micros(amount, MICROS_PER_SECOND);
      case MILLISECOND -> micros(amount, 1000);
      case MICROSECOND -> micros(whole(amount), 1);
      default ->
          throw new JobException(ErrorCode.INVALID_ARGUMENT, unit + " is not a unit of intervals.");
    };
  }

  private static Expr whole(Expr amount) {
    return amount.type().integral()
        ? amount
        : Coercion.to(
            Type.BIGINT,
            Call.of(
                Function.TRUNCATE, Type.DOUBLE, Coercion.to(Type.DOUBLE, amount), Build.bigint(0)));
  }

  private static Expr months(Expr amount, int each) {
    if (amount.type().integral()) {
      return withMonths(ZERO, scaled(amount, each));
    }
    Expr months = Arithmetic.multiply(amount, Build.bigint(each));
    return withMonths(
        ZERO,
        Build.unless(
            hasFraction(months),
            "A fraction of a month has no fixed length. Round the amount, or write it in days.",
            whole(months)));
  }

  private static Expr days(Expr amount, int each) {
    boolean whole =
        amount.type().whole()
            || isRounded(amount)
            || Constants.fold(hasFraction(amount)).equals(Exprs.FALSE);
    return reinterpret(
        whole ? Type.DAY_INTERVAL : Type.DAY_AND_TIME_INTERVAL,
        scaled(amount, each * MICROS_PER_DAY));
  }

  private static boolean isRounded(Expr amount) {
    return amount instanceof Call(var function, var args, _)
        && (function == Function.FLOOR
            || function == Function.CEIL
            || ((function == Function.TRUNCATE || function == Function.ROUND)
                && args.getLast() instanceof Literal.Exact(_, var places)
                && places.signum() <= 0));
  }

  private static Expr hasFraction(Expr amount) {
    return Functions.call("<>", amount, Functions.call("trunc", amount));
  }

  private static Expr micros(Expr amount, long each) {
    return reinterpret(Type.TIME_INTERVAL, scaled(amount, each));
  }

  /** A number times a factor, rounded to a BIGINT. */
  static Expr scaled(Expr amount, long factor) {
    return amount.type().integral()
        ? Call.of(Function.MULTIPLY, Type.BIGINT, amount, Build.bigint(factor))
        : Coercion.to(
            Type.BIGINT,
            Arithmetic.multiply(Coercion.to(Type.DOUBLE, amount), Build.real((double) factor)));
  }

  static Expr reinterpret(Type type, Expr value) {
    return Call.of(Function.REINTERPRET, type, value);
  }

  public static Expr withMonths(Expr interval, Expr months) {
    return Call.of(Function.ADD_MONTHS, interval.type(), interval, months);
  }

  public static Expr monthsOf(Expr interval) {
    return hasMonths(interval) ? ((Call) interval).args().get(1) : Build.bigint(0);
  }

  public static Expr withoutMonths(Expr interval) {
    return hasMonths(interval) ? ((Call) interval).args().getFirst() : interval;
  }

  /** An arithmetic operator of which an operand is no number, if it takes these types. */
  static Optional<Expr> apply(Function operator, Expr left, Expr right) {
    Optional<Expr> result = applyInOrder(operator, left, right);
    boolean commutes = operator == Function.ADD || operator == Function.MULTIPLY;
    return commutes ? result.or(() -> applyInOrder(operator, right, left)) : result;
  }

  private static Optional<Expr> applyInOrder(Function operator, Expr left, Expr right) {
    if (operator == Function.ADD || operator == Function.SUBTRACT) {
      boolean dated = left.type().equals(Type.DATE);
      Expr amount =
          right instanceof Literal.Text text && !dated
              ? parse(text.value())
              : Literals.isUntypedNull(right) && !dated ? new Literal.Null(Type.INTERVAL) : right;
      return Optional.ofNullable(shift(operator, left, amount));
    }
    if (!left.type().interval() || !Coercion.isNumber(right.type())) {
      return Optional.empty();
    }
    if (operator == Function.MULTIPLY && right.type().integral()) {
      Expr product =
          Call.of(
              operator, IntervalTypes.sum(left.type(), left.type()), withoutMonths(left), right);
      return Optional.of(
          hasMonths(left)
              ? withMonths(product, Arithmetic.multiply(monthsOf(left), right))
              : product);
    }
    return (operator == Function.MULTIPLY || operator == Function.DIVIDE) && !hasMonths(left)
        ? Optional.of(scale(operator, left, right))
        : Optional.empty();
  }

  /** Days and hours are scaled apart, and each is rounded to a microsecond, as in DuckDB. */
  private static Expr scale(Function operator, Expr interval, Expr number) {
    Type type = interval.type();
    Expr factor = Coercion.to(Type.DOUBLE, number);
    if (operator == Function.DIVIDE) {
      factor = Functions.call("nullif", factor, Build.real(0));
    }
    Expr days =
        type.equals(Type.TIME_INTERVAL)
            ? Build.bigint(0)
            : Functions.call("//", length(interval), Build.bigint(MICROS_PER_DAY));
    Expr time = Arithmetic.subtract(length(interval), scaled(days, MICROS_PER_DAY));
    boolean shrinks = operator == Function.DIVIDE && number.type().integral();
    Expr scaledDays = Arithmetic.apply(operator, days, factor);
    Expr rest =
        Arithmetic.add(
            scaled(Functions.call("%", scaledDays, Build.real(1)), MICROS_PER_DAY),
            Arithmetic.apply(operator, time, factor));
    return reinterpret(
        shrinks && type.equals(Type.DAY_AND_TIME_INTERVAL) ? type : IntervalTypes.scaled(type),
        Arithmetic.add(scaled(whole(scaledDays), MICROS_PER_DAY), Coercion.to(Type.BIGINT, rest)));
  }

  private static @Nullable Expr shift(Function operator, Expr left, Expr right) {
    Type from = left.type();
    Type by = right.type();
    if (from.equals(Type.DATE) && by.whole()) {
      return Call.of(
          operator, Type.DATE, left, by.integral() ? right : Coercion.to(Type.BIGINT, right));
    }
    if (from.moment() && by.moment() && operator == Function.SUBTRACT) {
      return from.equals(Type.DATE) && by.equals(Type.DATE)
          ? Call.of(operator, Type.BIGINT, left, right)
          : Timestamps.difference(left, right);
    }
    if (from.equals(Type.DATE) && by.equals(Type.TIME) && operator == Function.ADD) {
      return shift(operator, left, reinterpret(Type.INTERVAL, right));
    }
    if (!by.interval()) {
      return null;
    }
    if (from.moment()) {
      return Timestamps.moved(left, time -> shiftMicros(operator, time, right));
    }
    if (from.interval()) {
      Expr a = withoutMonths(left);
      Expr b = withoutMonths(right);
      Type type = isZero(a) ? by : isZero(b) ? from : IntervalTypes.sum(from, by);
      Expr sum = Call.of(operator, type, a, b);
      return hasMonths(left) || hasMonths(right)
          ? withMonths(sum, Arithmetic.apply(operator, monthsOf(left), monthsOf(right)))
          : sum;
    }
    return from.equals(Type.TIME)
        ? ifKnown(right, Call.of(operator, from, left, withoutMonths(right)))
        : null;
  }

  private static Expr shiftMicros(Function operator, Expr time, Expr interval) {
    Type type = time.type().inMicros();
    Expr start = Coercion.to(type, time);
    if (hasMonths(interval)) {
      Expr months =
          operator == Function.ADD ? monthsOf(interval) : Arithmetic.negate(monthsOf(interval));
      start = Call.of(Function.ADD_MONTHS, type, start, months);
    }
    return Call.of(operator, type, start, withoutMonths(interval));
  }

  static boolean isZero(Expr value) {
    return Constants.fold(value) instanceof Literal.Exact exact && exact.value().signum() == 0;
  }
}
