package dev.daybreak.sql.scalar;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.math.BigInteger;

/** The types of literals, and the values of arguments that must be constant. */
public final class Literals {
  /** The keyword NULL, which takes whichever type its place needs. It is known by its identity. */
  public static final Literal NULL = new Literal.Null(Type.INTEGER);

  private Literals() {}

  @SuppressWarnings("ReferenceEquality")
  public static boolean isUntypedNull(Expr expr) {
    return expr == NULL || expr.type().equals(Type.UNTYPED);
  }

  /** Whether it is an untyped null that needs no computing, unlike the result of assert_true. */
  public static boolean isKeywordNull(Expr expr) {
    return expr instanceof Literal && isUntypedNull(expr);
  }

  /** A number that is written without an exponent. */
  public static Literal exact(BigDecimal value) {
    BigInteger digits = value.unscaledValue();
    if (value.scale() == 0 && digits.bitLength() < Long.SIZE) {
      return new Literal.Exact(
          digits.abs().bitLength() < Integer.SIZE ? Type.INTEGER : Type.BIGINT, digits);
    }
    int precision = Math.max(value.precision(), value.scale() + 1);
    if (precision > Type.MAX_PRECISION) {
      throw new JobException(
          ErrorCode.OVERFLOW,
          "A number may have %d digits at most. To round it to a DOUBLE, add e0."
              .formatted(Type.MAX_PRECISION));
    }
    return new Literal.Exact(
        value.scale() == 0 ? Type.HUGEINT : Type.decimal(precision, value.scale()), digits);
  }

  /** The value of an expression that uses no column. */
  public static Literal constant(Expr expr, String what) {
    if (!Exprs.symbols(expr).isEmpty()) {
      throw new JobException(ErrorCode.NOT_SUPPORTED, what + " must be a constant.");
    }
    return expr instanceof Literal.Text text ? text : Constants.evaluate(expr);
  }

  /** The value of a constant whole number. */
  public static long whole(Expr expr, String what) {
    if (constant(Coercion.explicit(expr, Type.BIGINT), what) instanceof Literal.Exact exact) {
      return exact.value().longValueExact();
    }
    throw new JobException(ErrorCode.INVALID_ARGUMENT, what + " must not be null.");
  }

  /** The value of a constant string. */
  public static String text(Expr expr, String what) {
    if (constant(expr, what) instanceof Literal.Text text) {
      return text.value();
    }
    throw new JobException(ErrorCode.INVALID_ARGUMENT, what + " must be a string.");
  }
}
