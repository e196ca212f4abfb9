package dev.daybreak.sql.scalar.spark;

import static dev.daybreak.sql.scalar.spark.SparkCall.ZERO;
import static dev.daybreak.sql.scalar.spark.SparkCall.kernel;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.Zeros;
import dev.daybreak.sql.scalar.Arithmetic;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.syntax.Names;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Spark's functions of numbers and bits. */
final class MathFunctions {
  private MathFunctions() {}

  static void define(SparkFunctions functions) {
    for (Function total :
        List.of(
            Function.CBRT,
            Function.EXP,
            Function.ATAN,
            Function.SINH,
            Function.COSH,
            Function.TANH)) {
      functions.define(Names.fold(total.name()), "double", c -> c.plain(total, Type.DOUBLE));
    }
    for (Function periodic : List.of(Function.SIN, Function.COS, Function.TAN)) {
      functions.define(
          Names.fold(periodic.name()),
          "double",
          c -> nanIf(c, periodic, x -> Exprs.test(Function.IS_INFINITE, x)));
    }
    for (Function inverse : List.of(Function.ASIN, Function.ACOS)) {
      functions.define(
          Names.fold(inverse.name()),
          "double",
          c -> nanIf(c, inverse, x -> c.call(">", c.call("abs", x), Build.real(1))));
    }
    functions.define("sqrt", "double", c -> nanIf(c, Function.SQRT, x -> c.call("<", x, ZERO)));
    Map.of("cot", "tan", "sec", "cos", "csc", "sin")
        .forEach(
            (name, inverse) ->
                functions.define(
                    name,
                    "double",
                    c -> c.call("power", c.call(inverse, c.get(0)), Build.real(-1))));
    functions.define(
        "expm1,rint,acosh,asinh,atanh,signum,degrees,radians",
        "double",
        c -> c.own(false, Type.DOUBLE));
    functions.define("sign", "double", c -> c.call("signum", c.get(0)));
    functions.define("hypot,power", "double double", c -> c.own(false, Type.DOUBLE));
    functions.define("pow", "double double", c -> c.call("power", c.get(0), c.get(1)));
    functions.define(
        "atan2",
        "double double",
        c -> Call.of(Function.ATAN2, Type.DOUBLE, Zeros.asOne(c.get(0)), Zeros.asOne(c.get(1))));
    functions.define("pi", "", _ -> Build.real(Math.PI));
    functions.define("e", "", _ -> Build.real(Math.E));
    functions.define(
        "isnan",
        "double",
        c -> Build.coalesce(c.plain(Function.IS_NAN, Type.BOOLEAN), Exprs.FALSE));
    functions.define("factorial", "int", c -> c.own(false, Type.BIGINT));
    functions.define("width_bucket", "double double double bigint", c -> c.own(false, Type.BIGINT));
    functions.define("round,bround", "number int?", MathFunctions::round);
    functions.define("floor", "any int?", c -> toWhole(Function.FLOOR, c));
    functions.define("ceil,ceiling", "any int?", c -> toWhole(Function.CEIL, c));
    defineLogarithms(functions);
    defineBits(functions);
  }

  private static void defineLogarithms(SparkFunctions functions) {
    functions.define("ln", "double", c -> Call.of(Function.LN, Type.DOUBLE, above(c, 0)));
    functions.define("log10", "double", c -> Call.of(Function.LOG10, Type.DOUBLE, above(c, 0)));
    functions.define("log1p", "double", c -> kernel(false, "log1p", Type.DOUBLE, above(c, -1)));
    functions.define("log2", "double", c -> c.call("log", Build.real(2), c.get(0)));
    functions.define(
        "log",
        "double double?",
        c ->
            c.size() == 1
                ? c.call("ln", c.get(0))
                : Arithmetic.divide(c.call("ln", c.get(1)), c.call("ln", c.get(0))));
  }

  private static void defineBits(SparkFunctions functions) {
    Map.of("&", Function.BIT_AND, "|", Function.BIT_OR, "^", Function.BIT_XOR)
        .forEach(
            (name, bits) ->
                functions.define(
                    name,
                    "integer integer",
                    c -> c.plain(bits, SparkTypes.wider(c.type(0), c.type(1), true))));
    functions.define(
        "~", "integer", c -> Call.of(Function.BIT_XOR, c.type(0), c.get(0), Build.bigint(-1)));
    Map.of("shiftleft", "<<", "shiftright", ">>", "shiftrightunsigned", ">>>")
        .forEach(
            (name, operator) ->
                functions.define(
                    name + "," + operator,
                    "integer int",
                    c ->
                        kernel(
                            false,
                            name,
                            SparkTypes.wider(c.type(0), Type.INTEGER, true),
                            c.get(0),
                            c.get(1))));
    functions.define("bit_count", "integer", c -> c.own(false, Type.INTEGER));
    functions.define(
        "bit_get,getbit",
        "integer int",
        c -> kernel(true, "bit_get", Type.TINYINT, c.get(0), c.get(1)));
    functions.define("bin", "bigint", c -> c.own(false, Type.VARCHAR));
    functions.define(
        "conv",
        "string int int",
        c ->
            kernel(true, "conv", Type.VARCHAR, c.get(0), c.get(1), c.get(2), Literal.of(c.ansi())));
  }

  private static Expr nanIf(SparkCall c, Function function, UnaryOperator<Expr> outside) {
    return Lambdas.let(
        c.get(0),
        x ->
            Build.ifElse(
                outside.apply(x), Build.real(Double.NaN), Call.of(function, Type.DOUBLE, x)));
  }

  private static Expr above(SparkCall c, double least) {
    return Lambdas.let(c.get(0), x -> Build.onlyIf(c.call(">", x, Build.real(least)), x));
  }

  private static Expr round(SparkCall c) {
    int digits = digits(c);
    Type from = c.type(0);
    if (from.floating()) {
      return kernel(false, c.name(), from, c.get(0), Build.bigint(digits));
    }
    Expr value = c.to(SparkTypes.asDecimal(from), c.get(0));
    Expr rounded =
        Call.of(
            c.name().equals("round") ? Function.ROUND : Function.ROUND_EVEN,
            roundedType(value.type(), digits),
            value,
            Build.bigint(digits));
    return from.integral() ? c.to(from, rounded) : rounded;
  }

  private static Expr toWhole(Function direction, SparkCall written) {
    if (written.size() == 2 && !SparkTypes.isNumber(written.type(0))) {
      return written.call(
          written.name(), written.to(Type.decimal(38, 18), written.get(0)), written.get(1));
    }
    SparkCall c = Signature.of("number any?").bind(written.session(), written.args());
    Type from = c.type(0);
    if (c.size() == 2) {
      Type decimal =
          from.equals(Type.DOUBLE)
              ? Type.decimal(30, 15)
              : from.floating() ? Type.decimal(14, 7) : SparkTypes.asDecimal(from);
      return kernel(
          true,
          Names.fold(direction.name()),
          roundedType(decimal, digits(c)),
          c.to(decimal, c.get(0)),
          Build.bigint(digits(c)));
    }
    if (from.floating()) {
      return kernel(false, "cast as Java does", Type.BIGINT, c.plain(direction, from));
    }
    return from.integral()
        ? c.to(Type.BIGINT, c.get(0))
        : from.scale() == 0 ? c.get(0) : c.plain(direction, roundedType(from, 0));
  }

  private static int digits(SparkCall c) {
    return c.size() == 1 ? 0 : Math.clamp(c.args().constantWhole(1), -400, 400);
  }

  private static Type roundedType(Type from, int digits) {
    int scale = Math.clamp(digits, 0, from.scale());
    return SparkTypes.bounded(Math.max(from.wholeDigits(), -digits) + 1 + scale, scale);
  }
}
