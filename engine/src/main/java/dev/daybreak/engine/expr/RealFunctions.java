package dev.daybreak.engine.expr;

import static dev.daybreak.engine.column.Reals.bits;
import static dev.daybreak.engine.column.Reals.value;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Type;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/** Floating-point functions. StrictMath gives the same bits on every machine. */
final class RealFunctions {
  /** Up to the first power that is infinite. */
  private static final double[] POWERS_OF_TEN =
      IntStream.rangeClosed(0, 309).mapToDouble(n -> Double.parseDouble("1e" + n)).toArray();

  private static final double LN_2 = StrictMath.log(2);

  private RealFunctions() {}

  static Kernel kernel(Call call) {
    return switch (call.function()) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE -> arithmetic(call);
      case MODULO -> new RowWise(call, (row, out) -> out.setReal(row.real(0) % row.real(1)));
      case NEGATE -> total(x -> -x);
      case ABS -> total(Math::abs);
      case FLOOR -> total(Math::floor);
      case CEIL -> total(Math::ceil);
      case ROUND -> toDigits(call, RealFunctions::round);
      case TRUNCATE -> toDigits(call, x -> x < 0 ? Math.ceil(x) : Math.floor(x));
      case SIGN ->
          new LongResult().unary(x -> Double.isNaN(value(x)) ? 0 : (long) Math.signum(value(x)));
      case IS_NAN -> test(Double::isNaN);
      case IS_INFINITE -> test(Double::isInfinite);
      case IS_FINITE -> test(Double::isFinite);
      case CBRT -> total(StrictMath::cbrt);
      case EXP -> total(StrictMath::exp);
      case ATAN -> total(StrictMath::atan);
      case SINH -> total(StrictMath::sinh);
      case COSH -> total(StrictMath::cosh);
      case TANH -> total(StrictMath::tanh);
      case SQRT -> partial(call, StrictMath::sqrt, x -> x < 0, "not be negative");
      case LN -> partial(call, StrictMath::log, x -> x <= 0, "be positive");
      case LOG2 -> partial(call, RealFunctions::log2, x -> x <= 0, "be positive");
      case LOG10 -> partial(call, StrictMath::log10, x -> x <= 0, "be positive");
      case SIN -> partial(call, StrictMath::sin, Double::isInfinite, "be finite");
      case COS -> partial(call, StrictMath::cos, Double::isInfinite, "be finite");
      case TAN -> partial(call, StrictMath::tan, Double::isInfinite, "be finite");
      case ASIN -> partial(call, StrictMath::asin, x -> Math.abs(x) > 1, "be from -1 to 1");
      case ACOS -> partial(call, StrictMath::acos, x -> Math.abs(x) > 1, "be from -1 to 1");
      case ATAN2 ->
          new RowWise(call, (row, out) -> out.setReal(StrictMath.atan2(row.real(0), row.real(1))));
      case POWER -> new RowWise(call, (row, out) -> out.setReal(power(row.real(0), row.real(1))));
      default -> throw new IllegalArgumentException(call.function() + " takes no " + call.args());
    };
  }

  static double powerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Half away from zero. */
  static double round(double x) {
    // The addend is just under a half, so that the sum of a smaller fraction cannot round up.
    return Math.copySign(Math.floor(Math.abs(x) + 0.49999999999999994), x);
  }

  private static Kernel arithmetic(Call call) {
    LongResult result = new LongResult();
    Function function = call.function();
    boolean single = call.type().kind() == Type.Kind.FLOAT;
    return (args, rows) -> {
      long[] out = result.values(rows);
      compute(function, LongResult.longs(args[0]), LongResult.longs(args[1]), out, rows);
      // A double has over twice a float's digits, so rounding twice is as good as once.
      for (int row = 0; single && row < rows; row++) {
        out[row] = bits((float) value(out[row]));
      }
      return result.finish(args, rows);
    };
  }

  private static void compute(Function function, long[] a, long[] b, long[] out, int rows) {
    switch (function) {
      case ADD -> {
        for (int row = 0; row < rows; row++) {
          out[row] = bits(value(a[row]) + value(b[row]));
        }
      }
      case SUBTRACT -> {
        for (int row = 0; row < rows; row++) {
          out[row] = bits(value(a[row]) - value(b[row]));
        }
      }
      case MULTIPLY -> {
        for (int row = 0; row < rows; row++) {
          out[row] = bits(value(a[row]) * value(b[row]));
        }
      }
      default -> {
        for (int row = 0; row < rows; row++) {
          out[row] = bits(value(a[row]) / value(b[row]));
        }
      }
    }
  }

  private static Kernel total(DoubleUnaryOperator function) {
    return new LongResult().unary(x -> bits(function.applyAsDouble(value(x))));
  }

  private static Kernel test(DoublePredicate predicate) {
    return new LongResult().unary(x -> predicate.test(value(x)) ? 1 : 0);
  }

  private static Kernel partial(
      Call call, DoubleUnaryOperator function, DoublePredicate outside, String rule) {
    return new RowWise(
        call,
        (row, out) -> {
          if (outside.test(row.real(0))) {
            throw row.invalid("the argument must " + rule + ".");
          }
          out.setReal(function.applyAsDouble(row.real(0)));
        });
  }

  private static Kernel toDigits(Call call, DoubleUnaryOperator toWhole) {
    int most = POWERS_OF_TEN.length - 1;
    boolean truncates = call.function() == Function.TRUNCATE;
    boolean single = call.type().kind() == Type.Kind.FLOAT;
    return new RowWise(
        call,
        (row, out) -> {
          double x = row.real(0);
          int digits = row.size() > 1 ? Math.clamp(row.number(1), -most, most) : 0;
          double power = powerOfTen(Math.abs(digits));
          // The nearest value to 19.99 is a little less, but it has no third digit to lose.
          if (truncates && digits > 0) {
            double nearest = round(x * power) / power;
            if ((single ? (float) nearest : nearest) == x) {
              out.setReal(x);
              return;
            }
          }
          double rounded =
              digits < 0
                  ? toWhole.applyAsDouble(x / power) * power
                  : toWhole.applyAsDouble(x * power) / power;
          out.setReal(
              Double.isFinite(rounded)
                  ? rounded
                  : digits < 0 && call.function() == Function.ROUND ? 0 : x);
        });
  }

  /** Exact for powers of two. */
  private static double log2(double x) {
    int exponent = Math.getExponent(x);
    return exponent == -1 && x != 0.5
        ? StrictMath.log(x) / LN_2
        : exponent + StrictMath.log(Math.scalb(x, -exponent)) / LN_2;
  }

  /** C's pow, which differs from Java's for a base of 1 or -1. */
  private static double power(double base, double exponent) {
    return base == 1 || (base == -1 && Double.isInfinite(exponent))
        ? 1
        : StrictMath.pow(base, exponent);
  }
}
