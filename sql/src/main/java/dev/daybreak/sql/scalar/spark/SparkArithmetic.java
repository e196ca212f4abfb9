package dev.daybreak.sql.scalar.spark;

import static dev.daybreak.sql.scalar.spark.SparkCall.ZERO;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Functions;
import dev.daybreak.sql.scalar.Intervals;
import java.util.Locale;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Spark's arithmetic on numbers.
 *
 * @param mode what an overflow or a divisor of zero gives
 */
record SparkArithmetic(SparkCasts.Mode mode, SparkDialect session) {
  private static final int LEAST_QUOTIENT_SCALE = 6;

  static void define(SparkFunctions functions) {
    Map.of(
            "try_add",
            Function.ADD,
            "try_subtract",
            Function.SUBTRACT,
            "*,try_multiply",
            Function.MULTIPLY,
            "/,try_divide",
            Function.DIVIDE,
            "%,mod,try_mod",
            Function.MODULO,
            "div",
            Function.INTEGER_DIVIDE)
        .forEach((names, operator) -> functions.define(names, "any any", c -> apply(operator, c)));
    functions.define(
        "+",
        "any any?",
        c ->
            c.size() == 2
                ? apply(Function.ADD, c)
                : c.type(0).interval() ? c.get(0) : c.call("positive", c.get(0)));
    functions.define(
        "-",
        "any any?",
        c ->
            c.size() == 2
                ? apply(Function.SUBTRACT, c)
                : c.type(0).interval()
                    ? Functions.call("-", c.all())
                    : c.call("negative", c.get(0)));
    functions.define("positive", "number", c -> c.get(0));
    functions.define(
        "negative",
        "number",
        c ->
            c.ansi() || !c.type(0).integral()
                ? c.plain(Function.NEGATE, c.type(0))
                : wrappedNegation(c.get(0)));
    functions.define(
        "abs",
        "number",
        c ->
            c.ansi() || !c.type(0).integral()
                ? c.plain(Function.ABS, c.type(0))
                : Lambdas.let(
                    c.get(0), value -> c.call("greatest", value, wrappedNegation(value))));
    functions.define(
        "pmod",
        "any any",
        c ->
            Lambdas.let(
                c.get(1),
                divisor ->
                    Lambdas.let(
                        c.call("%", c.get(0), divisor),
                        rest -> {
                          if (rest.type().heldAsDecimal()) {
                            // A sum's own type may have fewer places.
                            return Build.ifElse(
                                Build.and(c.call("<", rest, ZERO), c.call(">", divisor, ZERO)),
                                SparkCall.kernel(
                                    c.ansi(),
                                    "add",
                                    rest.type(),
                                    rest,
                                    divisor.type().exact() ? divisor : c.to(rest.type(), divisor)),
                                rest);
                          }
                          var wrapping = new SparkArithmetic(SparkCasts.Mode.LEGACY, c.session());
                          Expr same = c.to(rest.type(), divisor);
                          return Build.ifElse(
                              c.call("<", rest, ZERO),
                              c.to(
                                  rest.type(),
                                  c.call("%", wrapping.apply(Function.ADD, rest, same), same)),
                              rest);
                        })));
  }

  private static Expr wrappedNegation(Expr value) {
    return Call.of(Function.WRAPPING_MULTIPLY, value.type(), value, Build.bigint(-1));
  }

  private static Expr apply(Function operator, SparkCall c) {
    if (c.all().stream().anyMatch(arg -> arg.type().moment() || arg.type().interval())) {
      return c.name().startsWith("try_")
          ? triedOnTimes(operator, c)
          : TimeArithmetic.apply(operator, c);
    }
    SparkCasts.Mode mode =
        c.name().startsWith("try_")
            ? SparkCasts.Mode.TRY
            : c.ansi() ? SparkCasts.Mode.ANSI : SparkCasts.Mode.LEGACY;
    return new SparkArithmetic(mode, c.session()).apply(operator, c.get(0), c.get(1));
  }

  /** Spark tries the whole of such a call, with its operands, in ANSI mode. */
  private static Expr triedOnTimes(Function operator, SparkCall c) {
    Expr result =
        TimeArithmetic.apply(
            operator, new SparkCall(new SparkDialect(true, c.session().zone()), c.args()));
    return Intervals.hasMonths(result) ? result : Call.of(Function.TRY, result.type(), result);
  }

  private Expr apply(Function operator, Expr left, Expr right) {
    Type a = operand(left, right);
    Type b = operand(/* value= */ right, /* other= */ left);
    if (!SparkTypes.isNumber(a)
        || !SparkTypes.isNumber(b)
        || (operator == Function.INTEGER_DIVIDE && (a.floating() || b.floating()))) {
      throw SparkTypes.mismatch(a, b);
    }
    Type type = SparkTypes.wider(a, b, session.ansi());
    if (type.heldAsDecimal()) {
      return ofDecimals(
          operator,
          session.to(SparkTypes.asDecimal(a), left),
          session.to(SparkTypes.asDecimal(b), right));
    }
    type =
        operator == Function.DIVIDE
            ? Type.DOUBLE
            : operator == Function.INTEGER_DIVIDE ? Type.BIGINT : type;
    SparkCasts casts = new SparkCasts(mode, session);
    return ofOneType(
        operator, casts.cast(casts.cast(left, a), type), casts.cast(casts.cast(right, b), type));
  }

  private Type operand(Expr value, Expr other) {
    Type type = SparkTypes.beside(value, other);
    Type beside = SparkTypes.of(other);
    if (type.equals(Type.VARCHAR)) {
      return session.ansi() ? SparkTypes.wider(type, beside, true) : Type.DOUBLE;
    }
    return !type.equals(Type.UNTYPED) ? type : SparkTypes.isNumber(beside) ? beside : Type.DOUBLE;
  }

  private Expr ofOneType(Function operator, Expr left, Expr right) {
    Type type = left.type();
    if (operator == Function.INTEGER_DIVIDE && mode == SparkCasts.Mode.LEGACY) {
      // The least BIGINT wraps round.
      return dividing(
          left,
          right,
          (a, divisor) ->
              Lambdas.let(
                  a,
                  divisor,
                  (x, y) ->
                      Build.ifElse(
                          session.call("=", y, Build.bigint(-1)),
                          wrappedNegation(x),
                          Call.of(operator, type, x, y))));
    }
    if (operator == Function.DIVIDE
        || operator == Function.MODULO
        || operator == Function.INTEGER_DIVIDE) {
      return dividing(left, right, (a, b) -> Call.of(operator, type, a, b));
    }
    if (type.floating()) {
      return Call.of(operator, type, left, right);
    }
    if (mode != SparkCasts.Mode.LEGACY) {
      return overflowing(left, right, (a, b) -> Call.of(operator, type, a, b));
    }
    return Call.of(
        operator == Function.MULTIPLY ? Function.WRAPPING_MULTIPLY : Function.WRAPPING_ADD,
        type,
        left,
        operator == Function.SUBTRACT ? wrappedNegation(right) : right);
  }

  private Expr ofDecimals(Function operator, Expr left, Expr right) {
    Type a = left.type();
    Type b = right.type();
    int scale =
        switch (operator) {
          case MULTIPLY -> a.scale() + b.scale();
          case DIVIDE -> Math.max(LEAST_QUOTIENT_SCALE, a.scale() + b.precision() + 1);
          default -> Math.max(a.scale(), b.scale());
        };
    int whole =
        switch (operator) {
          case MULTIPLY -> a.wholeDigits() + b.wholeDigits() + 1;
          case DIVIDE -> a.wholeDigits() + b.scale();
          case MODULO -> Math.min(a.wholeDigits(), b.wholeDigits());
          default -> Math.max(a.wholeDigits(), b.wholeDigits()) + 1;
        };
    Type type = SparkTypes.adjusted(whole + scale, scale);

    return switch (operator) {
      case DIVIDE ->
          dividing(
              left,
              right,
              (x, y) -> overflowing(x, y, (p, q) -> Call.of(Function.QUOTIENT, type, p, q)));
      case MODULO -> dividing(left, right, (x, y) -> Call.of(operator, type, x, y));
      case INTEGER_DIVIDE ->
          dividing(left, right, (x, y) -> SparkCall.kernel(false, "div", Type.BIGINT, x, y));
      default -> {
        boolean multiplies = operator == Function.MULTIPLY;
        yield type.scale() < scale || (!multiplies && whole + scale > Type.MAX_PRECISION + 1)
            ? SparkCall.kernel(
                mode == SparkCasts.Mode.ANSI,
                operator.name().toLowerCase(Locale.ROOT),
                type,
                left,
                right)
            : whole + scale <= Type.MAX_PRECISION
                ? exactly(operator, type, left, right)
                : overflowing(left, right, (x, y) -> exactly(operator, type, x, y));
      }
    };
  }

  private static Expr exactly(Function operator, Type type, Expr left, Expr right) {
    return operator == Function.MULTIPLY
        ? Call.of(operator, type, left, right)
        : Call.of(operator, type, Coercion.to(type, left), Coercion.to(type, right));
  }

  /** Only the operator's own overflow gives null, and no failure of its operands. */
  private Expr overflowing(Expr left, Expr right, BinaryOperator<Expr> operator) {
    return mode == SparkCasts.Mode.ANSI
        ? operator.apply(left, right)
        : Lambdas.let(
            left,
            right,
            (a, b) -> {
              Expr result = operator.apply(a, b);
              return Call.of(Function.TRY, result.type(), result);
            });
  }

  /** A null dividend gives null, even in ANSI mode and for a divisor of zero. */
  private Expr dividing(Expr dividend, Expr divisor, BinaryOperator<Expr> division) {
    if (Constants.fold(session.call("=", divisor, ZERO)).equals(Exprs.FALSE)) {
      return division.apply(dividend, divisor);
    }
    return mode != SparkCasts.Mode.ANSI
        ? division.apply(dividend, session.call("nullif", divisor, ZERO))
        : Lambdas.let(
            dividend,
            divisor,
            (a, b) ->
                Build.unless(
                    Build.and(session.call("=", b, ZERO), Build.isNotNull(a)),
                    "Division by zero. try_divide gives null for it.",
                    division.apply(a, b)));
  }
}
