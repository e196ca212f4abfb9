package dev.daybreak.sql.scalar;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Names;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;

/** The operators and functions of numbers. */
final class NumberFunctions {
  private NumberFunctions() {}

  static void define(Functions functions) {
    functions.define(
        "+",
        1,
        2,
        args -> args.size() == 1 ? args.number(0) : Arithmetic.add(args.get(0), args.get(1)));
    functions.define(
        "-",
        1,
        2,
        args ->
            args.size() == 1
                ? Arithmetic.negate(args.get(0))
                : Arithmetic.subtract(args.get(0), args.get(1)));
    Map.of(
            "*",
            Function.MULTIPLY,
            "/",
            Function.DIVIDE,
            "//",
            Function.INTEGER_DIVIDE,
            "%,mod",
            Function.MODULO)
        .forEach(
            (names, kernel) ->
                functions.define(
                    names, 2, 2, args -> Arithmetic.apply(kernel, args.get(0), args.get(1))));
    functions.define(
        "abs",
        1,
        1,
        args -> {
          Expr value = args.get(0).type().interval() ? args.get(0) : args.number(0);
          return Call.of(Function.ABS, value.type(), value);
        });
    functions.define("sign", 1, 1, args -> Call.of(Function.SIGN, Type.TINYINT, args.number(0)));
    functions.define("round", 1, 2, args -> round(Function.ROUND, args));
    functions.define("trunc", 1, 2, args -> round(Function.TRUNCATE, args));
    functions.define("round_even,roundbankers", 1, 2, NumberFunctions::roundToEven);
    functions.define("bround", 1, 2, args -> round(Function.ROUND_EVEN, args));
    functions.define("floor", 1, 1, args -> toWhole(Function.FLOOR, args));
    functions.define("ceil,ceiling", 1, 1, args -> toWhole(Function.CEIL, args));
    defineBits(functions);
    defineMathematics(functions);
  }

  private static void defineBits(Functions functions) {
    Map.of(
            "&,bitwise_and",
            Function.BIT_AND,
            "|,bitwise_or",
            Function.BIT_OR,
            "xor,bitwise_xor",
            Function.BIT_XOR,
            "<<,bitwise_left_shift",
            Function.SHIFT_LEFT,
            ">>",
            Function.SHIFT_RIGHT)
        .forEach((names, kernel) -> functions.define(names, 2, 2, args -> ofBits(kernel, args)));
    functions.define(
        "bitwise_not",
        1,
        1,
        args ->
            Call.of(Function.BIT_XOR, args.integer(0).type(), args.integer(0), Build.bigint(-1)));
    functions.define(
        "gcd", 2, 2, args -> Call.of(Function.GCD, Type.BIGINT, args.integer(0), args.integer(1)));
    functions.define(
        "lcm", 2, 2, args -> Call.of(Function.LCM, Type.BIGINT, args.integer(0), args.integer(1)));
    functions.define(
        "bit_count", 1, 1, args -> Call.of(Function.BIT_COUNT, Type.TINYINT, args.integer(0)));
  }

  private static Expr ofBits(Function kernel, Arguments args) {
    List<Expr> operands = Coercion.unify(List.of(args.integer(0), args.integer(1)));
    return new Call(kernel, operands, operands.getFirst().type());
  }

  private static void defineMathematics(Functions functions) {
    for (Function kernel : EnumSet.range(Function.SQRT, Function.TANH)) {
      functions.define(Names.fold(kernel.name()), 1, 1, args -> real(kernel, args.real(0)));
    }
    functions.define("atan2", 2, 2, args -> real(Function.ATAN2, args.real(0), args.real(1)));
    functions.define("power,pow", 2, 2, args -> real(Function.POWER, args.real(0), args.real(1)));
    functions.define(
        "log",
        1,
        2,
        args ->
            args.size() == 1
                ? real(Function.LOG10, args.real(0))
                : Arithmetic.divide(
                    real(Function.LOG10, args.real(1)), real(Function.LOG10, args.real(0))));
    functions.define(
        "cot", 1, 1, args -> Arithmetic.divide(Build.real(1), real(Function.TAN, args.real(0))));
    functions.define("pi", 0, 0, _ -> Build.real(Math.PI));
    functions.define(
        "degrees", 1, 1, args -> Arithmetic.multiply(args.real(0), Build.real(180 / Math.PI)));
    functions.define(
        "radians", 1, 1, args -> Arithmetic.multiply(args.real(0), Build.real(Math.PI / 180)));
    functions.define("isnan", 1, 1, args -> Exprs.test(Function.IS_NAN, args.real(0)));
    functions.define("isinf", 1, 1, args -> Exprs.test(Function.IS_INFINITE, args.real(0)));
    functions.define("isfinite", 1, 1, args -> Exprs.test(Function.IS_FINITE, args.real(0)));
  }

  private static Expr real(Function kernel, Expr... args) {
    return Call.of(kernel, Type.DOUBLE, args);
  }

  private static Expr round(Function kernel, Arguments args) {
    Expr value = args.number(0);
    Type type = value.type();
    if (type.kind() != Type.Kind.DECIMAL) {
      return Call.of(kernel, type, value, args.size() == 1 ? Build.bigint(0) : args.integer(1));
    }
    long digits = args.size() == 1 ? 0 : args.constantWhole(1);
    return Call.of(
        kernel,
        Type.decimal(type.precision(), Math.clamp(digits, 0, type.scale())),
        value,
        Build.bigint(digits));
  }

  /** A floating value that lies halfway is rounded as half of it would be. */
  private static Expr roundToEven(Arguments args) {
    Expr value = args.number(0);
    if (value.type().exact()) {
      return Unrounded.to(Type.DOUBLE, round(Function.ROUND_EVEN, args));
    }
    Expr digits = args.size() == 1 ? Build.bigint(0) : args.integer(1);
    Expr scaled =
        Arithmetic.multiply(
            Functions.call("abs", value),
            real(Function.POWER, Build.real(10), Coercion.to(Type.DOUBLE, digits)));
    Expr two = Literal.of(Type.INTEGER, 2);
    return Functions.call(
        "if",
        Comparisons.equal(Functions.call("%", scaled, Build.real(1)), Build.real(0.5)),
        Arithmetic.multiply(Functions.call("round", Arithmetic.divide(value, two), digits), two),
        Functions.call("round", value, digits));
  }

  private static Expr toWhole(Function kernel, Arguments args) {
    Expr value =
        args.number(0).type().whole() ? Unrounded.to(Type.DOUBLE, args.number(0)) : args.number(0);
    Type type = value.type();
    return Call.of(kernel, type.floating() ? type : Type.decimal(type.precision(), 0), value);
  }
}
