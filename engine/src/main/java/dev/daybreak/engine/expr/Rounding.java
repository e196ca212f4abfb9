package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Bounds;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.math.BigInteger;

/** ROUND, TRUNCATE, FLOOR and CEIL of integers and decimals. */
final class Rounding {
  private static final int MAX_DIGITS = 2 * Type.MAX_PRECISION;

  private Rounding() {}

  static Kernel kernel(Call call) {
    int scale = call.args().getFirst().type().scale();
    Type type = call.type();
    Bounds bounds = Bounds.of(type);
    Function mode = call.function();
    Kernel careful =
        new RowWise(
            call,
            (row, out) -> {
              int kept = row.size() > 1 ? Math.clamp(row.number(1), -MAX_DIGITS, scale) : 0;
              Int128 value = row.exact(0);
              dropDigits(value, scale - kept, mode);
              int zeros = type.scale() - kept;
              if (value.signum() != 0
                  && !(zeros <= Type.MAX_PRECISION
                      && value.scaleUp(zeros)
                      && value.fits(type, bounds))) {
                throw row.overflow();
              }
              out.set(value);
            });
    Expr digits = call.args().size() > 1 ? call.args().get(1) : Literal.of(Type.INTEGER, 0);
    // The usual case: the result's scale is the number of digits that are kept.
    return digits instanceof Literal.Exact(_, var kept)
            && kept.equals(BigInteger.valueOf(type.scale()))
        ? inBatches(scale - type.scale(), mode, bounds, careful)
        : careful;
  }

  /** Drops digits from a batch of longs at once, and leaves any other batch to a careful kernel. */
  static Kernel inBatches(int digits, Function mode, Bounds bounds, Kernel careful) {
    if (digits > Type.MAX_LONG_PRECISION) {
      return careful;
    }
    long divisor = Int128.powerOfTen(digits);
    long up = mode == Function.ROUND ? divisor / 2 : mode == Function.CEIL ? divisor - 1 : 0;
    long down = mode == Function.ROUND ? divisor / 2 : mode == Function.FLOOR ? divisor - 1 : 0;
    Bounds safe = new Bounds(-(1L << 61), 1L << 61);
    LongResult result = new LongResult();
    return (args, rows) -> {
      if (args[0] instanceof LongColumn(var values, var nulls) && safe.containsAll(values, rows)) {
        long[] out = result.values(rows);
        for (int row = 0; row < rows; row++) {
          out[row] = (values[row] + up - ((up + down) & (values[row] >> 63))) / divisor;
        }
        if (bounds.containsAll(out, rows)) {
          return new LongColumn(out, nulls);
        }
      }
      return careful.apply(args, rows);
    };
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
