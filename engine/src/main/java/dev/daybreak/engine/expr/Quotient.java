package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.spark.JavaValues;
import dev.daybreak.plan.Call;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;

/** One exact value divided by another, rounded once to a decimal. */
final class Quotient {
  private Quotient() {}

  static Kernel kernel(Call call) {
    return dividing(call, (a, b) -> a.divide(b, call.type().scale(), RoundingMode.HALF_UP));
  }

  /** What a division leaves, in the finer of the two scales. */
  static Kernel remainder(Call call) {
    return dividing(
        call, (a, b) -> a.remainder(b).setScale(call.type().scale(), RoundingMode.UNNECESSARY));
  }

  private static Kernel dividing(Call call, BinaryOperator<BigDecimal> division) {
    Int128 value = new Int128();
    return new RowWise(
        call,
        (row, out) -> {
          BigDecimal divisor = operand(call, row, 1);
          if (divisor.signum() == 0) {
            out.setNull();
            return;
          }
          BigDecimal result = division.apply(operand(call, row, 0), divisor);
          if (result.precision() > call.type().precision()) {
            throw row.overflow();
          }
          out.set(value.set(result.unscaledValue()));
        });
  }

  private static BigDecimal operand(Call call, Row row, int index) {
    return JavaValues.decimal(call.args().get(index).type(), row.exact(index));
  }
}
