package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Int128;
import dev.daybreak.plan.Call;
import java.math.BigDecimal;
import java.math.MathContext;

/** An exact sum divided by a count, rounded once to a double. */
final class Mean {
  /** Every whole number below this is a double. */
  private static final double EXACT_LIMIT = 0x1p53;

  /** Enough digits that rounding to them cannot carry a quotient across a tie between doubles. */
  private static final MathContext QUOTIENT = new MathContext(200);

  private Mean() {}

  static Kernel kernel(Call call) {
    int scale = call.args().getFirst().type().scale();
    double unit = RealFunctions.powerOfTen(scale);
    return new RowWise(
        call, (row, out) -> out.setReal(of(row.exact(0), row.number(1), scale, unit)));
  }

  private static double of(Int128 sum, long count, int scale, double unit) {
    double divisor = (double) count * unit;
    if (count == 0
        || (sum.fitsLong()
            && Math.abs((double) sum.low()) < EXACT_LIMIT
            && divisor < EXACT_LIMIT)) {
      return (double) sum.low() / divisor;
    }
    return new BigDecimal(sum.toBigInteger(), scale)
        .divide(BigDecimal.valueOf(count), QUOTIENT)
        .doubleValue();
  }
}
