package dev.daybreak.sql.scalar;

import static dev.daybreak.engine.text.Civil.MICROS_PER_DAY;
import static dev.daybreak.engine.text.Civil.MICROS_PER_HOUR;
import static dev.daybreak.engine.text.Civil.MICROS_PER_MINUTE;
import static dev.daybreak.engine.text.Civil.MICROS_PER_SECOND;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.DatePart;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Names;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Intervals, and the arithmetic of dates and times.
 *
 * <p>The engine's INTERVAL has no months. Until it meets a date, an interval with months is written
 * as {@code ADD_MONTHS(interval, months)}, which no kernel takes.
 */
public final class Intervals {
  private static final Literal ZERO = Literal.of(Type.INTERVAL, 0);
  private static final Pattern MONTHS_TERM =
      Pattern.compile(
          "(?<![0-9.:])([-+]?[0-9]{1,9}) *(years?|yrs?|y|months?|mons?|quarters?|decades?|century|centuries)\\b",
          Pattern.CASE_INSENSITIVE);

  private Intervals() {}

  /** Whether this is an interval with months, which only arithmetic takes. */
  public static boolean hasMonths(Expr value) {
    return value instanceof Call call
        && call.function() == Function.ADD_MONTHS
        && call.type().equals(Type.INTERVAL);
  }

  /** An interval written as text, such as '1 year 2 days'. */
  public static Expr parse(String text) {
    Matcher terms = MONTHS_TERM.matcher(text);
    String rest = terms.replaceAll("").strip();
    if (Names.fold(rest).endsWith("ago") && !rest.equals(text.strip())) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "Subtract the interval, and leave out \"ago\".");
    }
    Expr interval =
        rest.isEmpty() && !text.isBlank() ? ZERO : Coercion.to(Type.INTERVAL, Literal.of(rest));
    for (terms.reset(); terms.find(); ) {
      long amount = Long.parseLong(Objects.requireNonNull(terms.group(1)));
      DatePart unit = DatePart.named(Objects.requireNonNull(terms.group(2)));
      interval = Arithmetic.add(interval, of(Build.bigint(amount), unit));
    }
    return interval;
  }

  /** So many of a unit. Only seconds and milliseconds keep a fraction. */
  static Expr of(Expr amount, DatePart unit) {
    return switch (unit) {
      case MILLENNIUM -> months(amount, 12_000);
      case CENTURY -> months(amount, 1200);
      case DECADE -> months(amount, 120);
      case YEAR -> months(amount, 12);
      case QUARTER -> months(amount, 3);
      case MONTH -> months(amount, 1);
      case WEEK -> micros(whole(amount), 7 * MICROS_PER_DAY);
      case DAY -> micros(whole(amount), MICROS_PER_DAY);
      case HOUR -> micros(whole(amount), MICROS_PER_HOUR);
      case MINUTE -> micros(whole(amount), MICROS_PER_MINUTE);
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
    return withMonths(
        ZERO, Call.of(Function.MULTIPLY, Type.BIGINT, whole(amount), Build.bigint(each)));
  }

  private static Expr micros(Expr amount, long each) {
    return reinterpret(Type.INTERVAL, scaled(amount, each));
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

  private static Expr withMonths(Expr interval, Expr months) {
    return Call.of(Function.ADD_MONTHS, Type.INTERVAL, interval, months);
  }

  private static Expr monthsOf(Expr interval) {
    return hasMonths(interval) ? ((Call) interval).args().get(1) : Build.bigint(0);
  }

  private static Expr withoutMonths(Expr interval) {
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
    if (!left.type().equals(Type.INTERVAL) || !right.type().integral()) {
      return Optional.empty();
    }
    if (operator == Function.MULTIPLY) {
      Expr product = Call.of(operator, Type.INTERVAL, withoutMonths(left), right);
      return Optional.of(
          hasMonths(left)
              ? withMonths(product, Arithmetic.multiply(monthsOf(left), right))
              : product);
    }
    return operator == Function.DIVIDE && !hasMonths(left)
        ? Optional.of(
            reinterpret(
                Type.INTERVAL,
                Call.of(
                    Function.INTEGER_DIVIDE, Type.BIGINT, reinterpret(Type.BIGINT, left), right)))
        : Optional.empty();
  }

  private static @Nullable Expr shift(Function operator, Expr left, Expr right) {
    Type from = left.type();
    Type by = right.type();
    if (from.equals(Type.DATE) && Coercion.isWhole(by)) {
      return Call.of(
          operator, Type.DATE, left, by.integral() ? right : Coercion.to(Type.BIGINT, right));
    }
    if (isInstant(from) && isInstant(by) && operator == Function.SUBTRACT) {
      return from.equals(Type.DATE) && by.equals(Type.DATE)
          ? Call.of(operator, Type.BIGINT, left, right)
          : Call.of(
              operator,
              Type.INTERVAL,
              Coercion.to(Type.TIMESTAMP, left),
              Coercion.to(Type.TIMESTAMP, right));
    }
    if (from.equals(Type.DATE) && by.equals(Type.TIME) && operator == Function.ADD) {
      return shift(operator, left, reinterpret(Type.INTERVAL, right));
    }
    if (!by.equals(Type.INTERVAL)) {
      return null;
    }
    if (isInstant(from)) {
      Expr start = Coercion.to(Type.TIMESTAMP, left);
      if (hasMonths(right)) {
        Expr months =
            operator == Function.ADD ? monthsOf(right) : Arithmetic.negate(monthsOf(right));
        start = Call.of(Function.ADD_MONTHS, Type.TIMESTAMP, start, months);
      }
      return Call.of(operator, Type.TIMESTAMP, start, withoutMonths(right));
    }
    if (from.equals(Type.INTERVAL)) {
      Expr sum = Call.of(operator, from, withoutMonths(left), withoutMonths(right));
      return hasMonths(left) || hasMonths(right)
          ? withMonths(sum, Arithmetic.apply(operator, monthsOf(left), monthsOf(right)))
          : sum;
    }
    return from.equals(Type.TIME) ? Call.of(operator, from, left, withoutMonths(right)) : null;
  }

  static boolean isInstant(Type type) {
    return type.equals(Type.DATE) || type.equals(Type.TIMESTAMP);
  }
}
