package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Bounds;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Function;

/** Integer arithmetic as in Java, where a result that does not fit keeps its lowest bits. */
final class WrappingArithmetic {
  private WrappingArithmetic() {}

  static Kernel kernel(Call call) {
    LongResult result = new LongResult();
    int spare = Long.numberOfLeadingZeros(Bounds.of(call.type()).max()) - 1;
    boolean multiplies = call.function() == Function.WRAPPING_MULTIPLY;
    return (args, rows) -> {
      long[] left = LongResult.longs(args[0]);
      long[] right = LongResult.longs(args[1]);
      long[] out = result.values(rows);
      for (int row = 0; row < rows; row++) {
        out[row] =
            ((multiplies ? left[row] * right[row] : left[row] + right[row]) << spare) >> spare;
      }
      return result.finish(args, rows);
    };
  }
}
