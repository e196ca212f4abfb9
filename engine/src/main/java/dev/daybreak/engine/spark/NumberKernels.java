package dev.daybreak.engine.spark;

import dev.daybreak.engine.column.Bounds;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Spark's functions of numbers. */
final class NumberKernels {
  /** No double has a digit this far from its point. */
  private static final int MAX_DIGITS = 400;

  private NumberKernels() {}

  static void define(SparkKernels kernels) {
    Map.<String, DoubleUnaryOperator>of(
            "expm1",
            StrictMath::expm1,
            "log1p",
            StrictMath::log1p,
            "rint",
            Math::rint,
            "acosh",
            x -> area(x, -1),
            "asinh",
            x -> Math.copySign(area(Math.abs(x), 1), x + 0.0),
            "atanh",
            x -> 0.5 * (StrictMath.log1p(x) - StrictMath.log1p(-x)),
            "signum",
            Math::signum,
            "degrees",
            Math::toDegrees,
            "radians",
            Math::toRadians)
        .forEach(
            (name, function) -> kernels.define(name, args -> function.applyAsDouble(args.real(0))));
    kernels.define("hypot", args -> StrictMath.hypot(args.real(0), args.real(1)));
    kernels.define("power", args -> StrictMath.pow(args.real(0), args.real(1)));
    kernels.define("add", args -> args.decimal(0).add(args.decimal(1)));
    kernels.define("subtract", args -> args.decimal(0).subtract(args.decimal(1)));
    kernels.define("multiply", args -> args.decimal(0).multiply(args.decimal(1)));
    kernels.define(
        "div", args -> args.decimal(0).divideToIntegralValue(args.decimal(1)).longValue());
    kernels.define("round", args -> round(args, RoundingMode.HALF_UP));
    kernels.define("floor", args -> round(args, RoundingMode.FLOOR));
    kernels.define("ceil", args -> round(args, RoundingMode.CEILING));
    kernels.define("bround", args -> round(args, RoundingMode.HALF_EVEN));
    kernels.define(
        "factorial",
        args ->
            args.whole(0) < 0 || args.whole(0) > 20
                ? null
                : LongStream.rangeClosed(1, args.whole(0)).reduce(1, (a, b) -> a * b));
    kernels.define("width_bucket", NumberKernels::bucket);
    kernels.define("conv", NumberKernels::convert);
    kernels.defineWithState("format_number", NumberKernels::formatter);
    defineBits(kernels);
  }

  private static void defineBits(SparkKernels kernels) {
    kernels.define(
        "shiftleft",
        args ->
            isLong(args)
                ? args.whole(0) << args.integer(1)
                : (long) (args.integer(0) << args.integer(1)));
    kernels.define(
        "shiftright",
        args ->
            isLong(args)
                ? args.whole(0) >> args.integer(1)
                : (long) (args.integer(0) >> args.integer(1)));
    kernels.define(
        "shiftrightunsigned",
        args ->
            isLong(args)
                ? args.whole(0) >>> args.integer(1)
                : (long) (args.integer(0) >>> args.integer(1)));
    kernels.define("bit_count", args -> Long.bitCount(args.whole(0)));
    kernels.define(
        "bit_get",
        args -> {
          int width = Long.SIZE + 1 - Long.numberOfLeadingZeros(Bounds.of(args.type(0)).max());
          Rejected.unless(args.whole(1) >= 0 && args.whole(1) < width, "the type has no such bit");
          return (args.whole(0) >> args.integer(1)) & 1;
        });
    kernels.define("bin", args -> Long.toBinaryString(args.whole(0)));
    kernels.define("hex", args -> Long.toHexString(args.whole(0)).toUpperCase(Locale.ROOT));
  }

  /** asinh or acosh. The square of a large value would overflow. */
  private static double area(double x, int one) {
    return x > 0x1p500
        ? StrictMath.log(x) + StrictMath.log(2)
        : StrictMath.log(x + Math.sqrt(x * x + one));
  }

  private static boolean isLong(Args args) {
    return args.type(0).equals(Type.BIGINT);
  }

  private static Number round(Args args, RoundingMode mode) {
    int digits = Math.clamp(args.whole(1), -MAX_DIGITS, MAX_DIGITS);
    if (!args.type(0).floating()) {
      return args.decimal(0).setScale(digits, mode);
    }
    return Double.isFinite(args.real(0))
        ? BigDecimal.valueOf(args.real(0)).setScale(digits, mode).doubleValue()
        : args.real(0);
  }

  private static @Nullable Long bucket(Args args) {
    double value = args.real(0);
    double from = args.real(1);
    double to = args.real(2);
    long count = args.whole(3);
    if (count <= 0
        || count == Long.MAX_VALUE
        || Double.isNaN(value)
        || from == to
        || !Double.isFinite(from)
        || !Double.isFinite(to)) {
      return null;
    }
    if (from < to ? value < from : value > from) {
      return 0L;
    }
    return (from < to ? value >= to : value <= to)
        ? count + 1
        : (long) ((double) count * (value - from) / (to - from)) + 1;
  }

  /**
   * Of digits, their base, the new base and whether an overflow fails. Only a negative new base
   * gives a sign.
   */
  private static @Nullable String convert(Args args) {
    String text = args.text(0).trim();
    int from = args.integer(1);
    long to = Math.abs(args.whole(2));
    if (text.isEmpty()
        || Math.min(from, to) < Character.MIN_RADIX
        || Math.max(from, to) > Character.MAX_RADIX) {
      return null;
    }
    boolean negative = text.startsWith("-");
    long value = 0;
    for (int at = negative ? 1 : 0;
        at < text.length() && text.charAt(at) < 128 && Character.digit(text.charAt(at), from) >= 0;
        at++) {
      long next = value * from + Character.digit(text.charAt(at), from);
      if (Math.unsignedMultiplyHigh(value, from) != 0
          || Long.compareUnsigned(next, value * from) < 0) {
        Rejected.unless(!args.flag(3), "the number has over 64 bits");
        value = -1;
        break;
      }
      value = next;
    }
    if (args.whole(2) > 0) {
      return Long.toUnsignedString(!negative ? value : value < 0 ? -1 : -value, (int) to)
          .toUpperCase(Locale.ROOT);
    }
    return (negative || value < 0 ? "-" : "")
        + Long.toUnsignedString(value < 0 ? -value : value, (int) to).toUpperCase(Locale.ROOT);
  }

  /** Of a number, and a pattern or the digits after the point. */
  private static SparkKernels.Body formatter() {
    DecimalFormat grouped = format("");
    return args -> {
      Object value = args.type(0).floating() ? (Object) args.real(0) : args.decimal(0);
      if (args.type(1).string()) {
        return args.compiled(1, NumberKernels::format).format(value);
      }
      if (args.whole(1) < 0) {
        return null;
      }
      args.requireRoom(args.whole(1));
      grouped.setMaximumFractionDigits(args.integer(1));
      grouped.setMinimumFractionDigits(args.integer(1));
      return grouped.format(value);
    };
  }

  private static DecimalFormat format(String pattern) {
    return new DecimalFormat(
        pattern.isEmpty() ? "#,##0" : pattern, DecimalFormatSymbols.getInstance(Locale.US));
  }
}
