package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Bounds;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Type;

/** ROUND, TRUNCATE, FLOOR and CEIL of integers and decimals. */
final class Rounding {
  private static final int MAX_DIGITS = 2 * Type.MAX_PRECISION;

  private Rounding() {}

  static Kernel kernel(Call call) {
    int scale = call.args().getFirst().type().scale();
    Type type = call.type();
    Bounds bounds = Bounds.of(type);
    Function mode = call.function();
    return new RowWise(
        call,
        (row, out) -> {
          int kept = row.size() > 1 ? Math.clamp(row.number(1), -MAX_DIGITS, scale) : 0;
          Int128 value = row.exact(0);
          dropDigits(value, scale - kept, mode);
          int zeros = type.scale() - kept;
          if (value.signum() != 0
              && !(zeros <= Type.MAX_PRECISION
                  && value.scaleUp(zeros)
                  && ExactArithmetic.fits(value, type, bounds))) {
            throw row.overflow();
          }
          out.set(value);
        });
  }

  /** Divides by a power of ten, and rounds as the function of that name does. */
  static void dropDigits(Int128 value, int digits, Function mode) {
    int sign = value.signum();
    if (digits == 0) {
      return;
    }
    if (mode == Function.ROUND) {
      value.scaleDown(digits - 1);
      value.increase(5 * sign);
      value.scaleDown(1);
    } else if (!value.scaleDown(digits) && mode == (sign < 0 ? Function.FLOOR : Function.CEIL)) {
      value.increase(sign);
    }
  }
}
