package dev.daybreak.sql.scalar;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.util.regex.Pattern;

/** The arithmetic operators, with DuckDB's result types. */
public final class Arithmetic {
  private static final Pattern PLAIN_NUMBER = Pattern.compile("-?[0-9]{1,38}(\\.[0-9]{1,38})?");

  private Arithmetic() {}

  public static Expr add(Expr left, Expr right) {
    return apply(Function.ADD, left, right);
  }

  public static Expr subtract(Expr left, Expr right) {
    return apply(Function.SUBTRACT, left, right);
  }

  public static Expr multiply(Expr left, Expr right) {
    return apply(Function.MULTIPLY, left, right);
  }

  public static Expr divide(Expr left, Expr right) {
    return apply(Function.DIVIDE, left, right);
  }

  static Expr negate(Expr value) {
    if (value.type().interval()) {
      return Intervals.negate(value);
    }
    if (!Coercion.isNumber(value.type())) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH, "%s cannot be negated.".formatted(value.type()));
    }
    return Call.of(Function.NEGATE, value.type(), value);
  }

  /** ADD, SUBTRACT, MULTIPLY, DIVIDE, INTEGER_DIVIDE or MODULO. */
  static Expr apply(Function operator, Expr leftOperand, Expr rightOperand) {
    Expr left = numberIfWritten(leftOperand);
    Expr right = numberIfWritten(rightOperand);
    if (!Coercion.isNumber(left.type()) || !Coercion.isNumber(right.type())) {
      return Intervals.apply(operator, left, right)
          .orElseThrow(
              () ->
                  new JobException(
                      ErrorCode.TYPE_MISMATCH,
                      "This operator does not take %s and %s. Add a CAST."
                          .formatted(left.type(), right.type())));
    }
    Type a = Coercion.adapted(left, right);
    Type b = Coercion.adapted(right, left);
    Type type = Coercion.meet(a, b).orElseThrow();
    if (operator == Function.DIVIDE || (operator == Function.INTEGER_DIVIDE && !type.whole())) {
      Type real = type.floating() ? type : Type.DOUBLE;
      Expr quotient = inType(Function.DIVIDE, real, left, right);
      return operator == Function.DIVIDE
          ? quotient
          : Build.onlyIf(Comparisons.compare(Function.NOT_EQUAL, right, Build.bigint(0)), quotient);
    }
    if (type.equals(Type.HUGEINT)) {
      return operator == Function.MULTIPLY
          ? Call.of(operator, type, Coercion.to(a, left), Coercion.to(b, right))
          : inType(operator, type, left, right);
    }
    if (type.kind() != Type.Kind.DECIMAL) {
      return inType(operator, type, left, right);
    }
    return operator == Function.MULTIPLY
        ? multiplyDecimals(Coercion.to(a, left), Coercion.to(b, right))
        : alignDecimals(operator, Coercion.to(a, left), Coercion.to(b, right));
  }

  /** A parameter is a string literal, which stands for a number if it is written as one. */
  private static Expr numberIfWritten(Expr value) {
    return value instanceof Literal.Text text && PLAIN_NUMBER.matcher(text.value()).matches()
        ? Literals.exact(new BigDecimal(text.value()))
        : value;
  }

  private static Expr inType(Function operator, Type type, Expr left, Expr right) {
    if (operator == Function.MODULO && type.floating()) {
      // A remainder is made of the very digits that rounding takes away.
      return Call.of(operator, type, Unrounded.to(type, left), Coercion.to(type, right));
    }
    return type.integral()
        ? Call.of(operator, type, left, right)
        : Call.of(operator, type, Coercion.to(type, left), Coercion.to(type, right));
  }

  private static Expr alignDecimals(Function operator, Expr left, Expr right) {
    int scale = Math.max(left.type().scale(), right.type().scale());
    int precision = Coercion.wholeDigits(left.type(), right.type()) + scale;
    if (operator == Function.ADD || operator == Function.SUBTRACT) {
      precision = keptNarrow(precision + 1, left, right);
    }
    Type type = Coercion.decimal(precision, scale);
    if (operator == Function.MODULO && precision > Type.MAX_PRECISION) {
      // The type is DuckDB's, but a remainder of doubles would make 1 % 0.1 nearly 0.1.
      // Each operand keeps its scale, since it may not fit the other's.
      Expr dividend = Coercion.to(Coercion.asDecimal(left.type()), left);
      Expr divisor = Coercion.to(Coercion.asDecimal(right.type()), right);
      return Coercion.to(Type.DOUBLE, Call.of(operator, type, dividend, divisor));
    }
    return Call.of(operator, type, Coercion.toScaleOf(type, left), Coercion.toScaleOf(type, right));
  }

  private static Expr multiplyDecimals(Expr left, Expr right) {
    int scale = left.type().scale() + right.type().scale();
    if (scale > Type.MAX_PRECISION) {
      throw new JobException(
          ErrorCode.OVERFLOW,
          "This product needs %d digits after the point. Cast a factor to DOUBLE."
              .formatted(scale));
    }
    int precision = digits(left) + digits(right);
    if (scale < Type.MAX_LONG_PRECISION) {
      precision = keptNarrow(precision, left, right);
    }
    return Call.of(Function.MULTIPLY, Coercion.decimal(precision, scale), left, right);
  }

  /** Operands that fit 64 bits give a result that does, or an overflow. */
  private static int keptNarrow(int precision, Expr left, Expr right) {
    return Math.max(digits(left), digits(right)) <= Type.MAX_LONG_PRECISION
        ? Math.min(precision, Type.MAX_LONG_PRECISION)
        : precision;
  }

  private static int digits(Expr value) {
    return Coercion.asDecimal(value.type()).precision();
  }
}
