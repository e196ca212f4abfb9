package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Bounds;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Type;
import java.math.BigInteger;

/**
 * Checked arithmetic on integers, decimals, dates and times.
 *
 * <p>A batch is first computed in 64 bits, by a loop that only notes whether anything overflowed.
 * Only such a batch is done again row by row in 128 bits, which either widens it or names the row.
 */
final class ExactArithmetic implements Kernel {
  private final Function function;
  private final Type type;
  private final Bounds bounds;
  private final LongResult result = new LongResult();
  private final RowWise careful;

  private ExactArithmetic(Call call) {
    function = call.function();
    type = call.type();
    bounds = Bounds.of(type);
    careful = new RowWise(call, this::computeRow);
  }

  static Kernel kernel(Call call) {
    if (call.type().kind() == Type.Kind.TIME) {
      int sign = call.function() == Function.SUBTRACT ? -1 : 1;
      return new RowWise(
          call,
          (row, out) -> out.set(Civil.timeOf(row.number(0) + sign * Civil.timeOf(row.number(1)))));
    }
    boolean mixedScales =
        call.args().getFirst().type().scale() != call.args().getLast().type().scale();
    return call.function() == Function.MODULO && mixedScales
        ? Quotient.remainder(call)
        : new ExactArithmetic(call);
  }

  @Override
  public Column apply(Column[] args, int rows) {
    if (args[0] instanceof LongColumn first && args[args.length - 1] instanceof LongColumn last) {
      long[] out = result.values(rows);
      long[] left = first.values();
      long[] right = last.values();
      boolean fitted =
          switch (function) {
            case ADD -> add(left, right, out, rows);
            case SUBTRACT -> subtract(left, right, out, rows);
            case MULTIPLY -> multiply(left, right, out, rows);
            case NEGATE, ABS -> negate(left, out, rows, function == Function.NEGATE ? -1 : 0);
            case INTEGER_DIVIDE, MODULO -> divide(left, right, out, rows);
            default -> signs(left, out, rows);
          };
      if (fitted && bounds.containsAll(out, rows)) {
        return result.finish(args, rows);
      }
    }
    return careful.apply(args, rows);
  }

  private static boolean add(long[] left, long[] right, long[] out, int rows) {
    long overflow = 0;
    for (int row = 0; row < rows; row++) {
      long a = left[row];
      long b = right[row];
      long sum = a + b;
      overflow |= (a ^ sum) & (b ^ sum);
      out[row] = sum;
    }
    return overflow >= 0;
  }

  private static boolean subtract(long[] left, long[] right, long[] out, int rows) {
    long overflow = 0;
    for (int row = 0; row < rows; row++) {
      long a = left[row];
      long b = right[row];
      long difference = a - b;
      overflow |= (a ^ b) & (a ^ difference);
      out[row] = difference;
    }
    return overflow >= 0;
  }

  private static boolean multiply(long[] left, long[] right, long[] out, int rows) {
    long leftBits = 0;
    long rightBits = 0;
    for (int row = 0; row < rows; row++) {
      long a = left[row];
      long b = right[row];
      leftBits |= a ^ (a >> 63);
      rightBits |= b ^ (b >> 63);
      out[row] = a * b;
    }
    if (Long.numberOfLeadingZeros(leftBits) + Long.numberOfLeadingZeros(rightBits) > 65) {
      return true;
    }
    long lost = 0;
    for (int row = 0; row < rows; row++) {
      lost |= Math.multiplyHigh(left[row], right[row]) ^ (out[row] >> 63);
    }
    return lost == 0;
  }

  /** Negates every value if {@code always} is all ones, and otherwise the negative ones. */
  private static boolean negate(long[] values, long[] out, int rows, long always) {
    long overflow = 0;
    for (int row = 0; row < rows; row++) {
      long value = values[row];
      long flip = (value >> 63) | always;
      long flipped = (value ^ flip) - flip;
      overflow |= value & flipped;
      out[row] = flipped;
    }
    return overflow >= 0;
  }

  private boolean divide(long[] left, long[] right, long[] out, int rows) {
    boolean remainder = function == Function.MODULO;
    for (int row = 0; row < rows; row++) {
      long divisor = right[row];
      if (divisor == 0 || divisor == -1) {
        return false;
      }
      out[row] = remainder ? left[row] % divisor : left[row] / divisor;
    }
    return true;
  }

  private static boolean signs(long[] values, long[] out, int rows) {
    for (int row = 0; row < rows; row++) {
      out[row] = Long.signum(values[row]);
    }
    return true;
  }

  private void computeRow(Row row, Result out) {
    Int128 value = row.exact(0);
    boolean fitted = true;
    switch (function) {
      case ADD -> fitted = value.add(row.exact(1));
      case SUBTRACT -> {
        Int128 other = row.exact(1);
        other.negate();
        fitted = value.add(other);
      }
      case MULTIPLY -> fitted = value.multiply(row.exact(1));
      case NEGATE, ABS -> {
        if (function == Function.NEGATE || value.signum() < 0) {
          value.negate();
        }
      }
      case INTEGER_DIVIDE, MODULO -> {
        Int128 divisor = row.exact(1);
        if (divisor.signum() == 0) {
          out.setNull();
          return;
        }
        divideRow(value, divisor);
      }
      default -> value.set(value.signum());
    }
    if (!fitted || !value.fits(type, bounds)) {
      throw row.overflow();
    }
    out.set(value);
  }

  private void divideRow(Int128 value, Int128 divisor) {
    boolean remainder = function == Function.MODULO;
    if (value.fitsLong() && divisor.fitsLong() && value.low() != Long.MIN_VALUE) {
      value.set(remainder ? value.low() % divisor.low() : value.low() / divisor.low());
    } else {
      BigInteger[] both = value.toBigInteger().divideAndRemainder(divisor.toBigInteger());
      value.set(both[remainder ? 1 : 0]);
    }
  }
}
