package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Int128;
import dev.daybreak.plan.Call;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** One exact value divided by another, rounded once to a decimal. */
final class Quotient {
  private Quotient() {}

  static Kernel kernel(Call call) {
    Int128 value = new Int128();
    return new RowWise(
        call,
        (row, out) -> {
          BigDecimal divisor = operand(call, row, 1);
          if (divisor.signum() == 0) {
            out.setNull();
            return;
          }
          BigDecimal quotient =
              operand(call, row, 0).divide(divisor, call.type().scale(), RoundingMode.HALF_UP);
          if (quotient.precision() > call.type().precision()) {
            throw row.overflow();
          }
          out.set(value.set(quotient.unscaledValue()));
        });
  }

  private static BigDecimal operand(Call call, Row row, int index) {
    return new BigDecimal(row.exact(index).toBigInteger(), call.args().get(index).type().scale());
  }
}
