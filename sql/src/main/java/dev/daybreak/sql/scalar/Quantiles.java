package dev.daybreak.sql.scalar;

import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.UnaryOperator;

/** Quantiles rank a group's rows and then pick by rank, so they spill as a window does. */
public final class Quantiles {
  /**
   * The digits of a fraction that count between two decimals. The widest leave room for the least.
   */
  private static final int LEAST_DIGITS = 6;

  private static final int MOST_DIGITS = 15;

  private Quantiles() {}

  /** The second argument of a quantile. */
  public static BigDecimal fraction(Arguments args) {
    if (Literals.constant(args.real(1), args.describe(1)) instanceof Literal.Real real
        && real.value() >= 0
        && real.value() <= 1) {
      return BigDecimal.valueOf(real.value());
    }
    throw new JobException(
        ErrorCode.INVALID_ARGUMENT, args.describe(1) + " must be between 0 and 1.");
  }

  /**
   * The first value whose share of the rows reaches the fraction. Both are rounded to doubles, in
   * which 5 of 6 rows are just 5 / 6, and 7 of 100 just 0.07. Their product would be off.
   */
  static Expr discrete(Expr value, BigDecimal fraction, boolean descending, Accumulator group) {
    Accumulator.Places places = places(value, descending, group);
    UnaryOperator<Expr> reaches =
        rows ->
            Comparisons.compare(
                Function.GREATER_EQUAL,
                Arithmetic.divide(rows, places.count()),
                Build.real(fraction.doubleValue()));
    Expr isThere =
        fraction.signum() == 0
            ? Comparisons.equal(places.first(), Build.bigint(1))
            : Build.and(
                reaches.apply(places.last()),
                Build.not(reaches.apply(Arithmetic.subtract(places.first(), Build.bigint(1)))));
    return Aggregates.min(Build.onlyIf(isThere, value), group);
  }

  static boolean isTime(Type type) {
    return type.moment() || type.equals(Type.TIME);
  }

  static Expr continuous(Expr value, BigDecimal fraction, Accumulator group) {
    return continuous(value, fraction, group, UnaryOperator.identity());
  }

  /** Fails for a count that stands for an infinite time of that type. */
  private static UnaryOperator<Expr> finite(Type type) {
    return count ->
        type.moment()
            ? Build.unless(
                Build.or(
                    Comparisons.equal(Intervals.reinterpret(type, count), Literal.of("infinity")),
                    Comparisons.equal(Intervals.reinterpret(type, count), Literal.of("-infinity"))),
                "A quantile cannot lie between a time and infinity. Filter such rows out, or use quantile_disc.",
                count)
            : count;
  }

  /**
   * @param checked applied to the two values between which the quantile lies, if they differ
   */
  private static Expr continuous(
      Expr value, BigDecimal fraction, Accumulator group, UnaryOperator<Expr> checked) {
    if (value.type().nanos()) {
      Type count = Type.decimal(value.type().precision(), 0);
      Expr nanos =
          continuous(Intervals.reinterpret(count, value), fraction, group, finite(value.type()));
      return Intervals.reinterpret(value.type(), Coercion.to(count, nanos));
    }
    if (isTime(value.type())) {
      Type type = value.type().equals(Type.TIME) ? Type.TIME : value.type().inMicros();
      Expr micros = Intervals.reinterpret(Type.BIGINT, Coercion.to(type, value));
      return Intervals.reinterpret(
          type, Coercion.to(Type.BIGINT, continuous(micros, fraction, group, finite(type))));
    }
    UnaryOperator<Expr> placeAmong =
        count ->
            Arithmetic.multiply(
                Arithmetic.subtract(count, Build.bigint(1)), Build.real(fraction.doubleValue()));
    Accumulator.Places places = places(value, false, group);
    Expr rowsPlace = placeAmong.apply(places.count());
    // The one or two values that have a row less than a step from the place.
    Expr first = Arithmetic.subtract(places.first(), Build.bigint(1));
    Expr last = Arithmetic.subtract(places.last(), Build.bigint(1));
    Expr nearest =
        Build.onlyIf(
            Build.and(
                Exprs.test(Function.LESS, Arithmetic.subtract(first, rowsPlace), Build.real(1)),
                Exprs.test(Function.LESS, Arithmetic.subtract(rowsPlace, last), Build.real(1))),
            value);
    Expr low = Aggregates.min(nearest, group);
    Expr high = group.aggregate(AggregateFunction.MAX, List.of(nearest));
    Expr place = placeAmong.apply(Aggregates.count(value, group));
    Expr share = Arithmetic.subtract(place, Functions.call("floor", place));
    int room =
        Math.clamp(Type.MAX_PRECISION - 1L - value.type().precision(), LEAST_DIGITS, MOST_DIGITS);
    int shareDigits = Math.clamp(fraction.stripTrailingZeros().scale(), 0, room);
    Type type = value.type().whole() ? Type.DOUBLE : value.type();
    type = type.floating() ? type : finer(type, shareDigits);
    Expr between =
        type.floating()
            ? Arithmetic.add(
                Arithmetic.multiply(checked.apply(low), Arithmetic.subtract(Build.real(1), share)),
                Arithmetic.multiply(checked.apply(high), share))
            : interpolateDecimals(checked.apply(low), checked.apply(high), share, shareDigits);
    return Build.ifElse(
        Comparisons.equal(low, high), Coercion.to(type, low), Coercion.to(type, between));
  }

  /** A type that holds every point between two decimals that a quantile can fall on. */
  private static Type finer(Type type, int shareDigits) {
    return Coercion.decimal(
        type.precision() + shareDigits, Math.min(type.scale() + shareDigits, Type.MAX_PRECISION));
  }

  private static Expr interpolateDecimals(Expr low, Expr high, Expr share, int shareDigits) {
    Type widest = Type.decimal(Type.MAX_PRECISION, low.type().scale());
    Expr gap = Arithmetic.subtract(Coercion.to(widest, high), low);
    // The share has no more digits than the fraction, so this undoes its rounding to a double.
    Expr exactShare = Coercion.to(Type.decimal(shareDigits + 1, shareDigits), share);
    return Arithmetic.add(low, Arithmetic.multiply(gap, exactShare));
  }

  private static Accumulator.Places places(Expr value, boolean descending, Accumulator group) {
    return group.placesOfPeers(
        value, new Ordering(NestedCoercion.sortKey(value), descending, false));
  }
}
