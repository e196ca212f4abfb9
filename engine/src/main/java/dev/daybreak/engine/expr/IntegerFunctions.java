package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Bounds;
import dev.daybreak.plan.Call;

/** The functions of bits and divisors. */
final class IntegerFunctions {
  private IntegerFunctions() {}

  static Kernel kernel(Call call) {
    Bounds bounds = Bounds.of(call.type());
    long ownBits = Bounds.of(call.args().getFirst().type()).max() << 1 | 1;
    return new RowWise(
        call,
        switch (call.function()) {
          case BIT_AND -> (row, out) -> out.set(row.number(0) & row.number(1));
          case BIT_OR -> (row, out) -> out.set(row.number(0) | row.number(1));
          case BIT_XOR -> (row, out) -> out.set(row.number(0) ^ row.number(1));
          case BIT_COUNT -> (row, out) -> out.set(Long.bitCount(row.number(0) & ownBits));
          case SHIFT_LEFT -> (row, out) -> out.set(shiftLeft(row, bounds));
          case SHIFT_RIGHT ->
              (row, out) -> {
                long distance = row.number(1);
                out.set(
                    distance < 0 || distance >= Long.bitCount(ownBits)
                        ? 0
                        : row.number(0) >> distance);
              };
          case GCD -> (row, out) -> out.set(within(gcd(row.number(0), row.number(1)), row, bounds));
          default -> (row, out) -> out.set(within(lcm(row.number(0), row.number(1)), row, bounds));
        });
  }

  private static long shiftLeft(Row row, Bounds bounds) {
    long value = row.number(0);
    long distance = row.number(1);
    if (value < 0 || distance < 0) {
      throw row.invalid("neither argument may be negative.");
    }
    if (value != 0 && distance >= Long.numberOfLeadingZeros(value)) {
      throw row.overflow();
    }
    return within(value << distance, row, bounds);
  }

  private static long gcd(long first, long second) {
    long a = first;
    long b = second;
    while (b != 0) {
      long remainder = a % b;
      a = b;
      b = remainder;
    }
    return Math.absExact(a);
  }

  private static long lcm(long a, long b) {
    return a == 0 || b == 0 ? 0 : Math.absExact(Math.multiplyExact(a, b / gcd(a, b)));
  }

  private static long within(long value, Row row, Bounds bounds) {
    if (!bounds.contains(value)) {
      throw row.overflow();
    }
    return value;
  }
}
