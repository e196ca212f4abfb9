package dev.daybreak.engine.aggregate;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * One of the {@link ExactSums}, taken out to be rounded or sent. After {@link #carry} each digit
 * fits an int, and those at both ends are not zero.
 */
final class ExactValue {
  // Invariant: zero outside from..to.
  final long[] digits = new long[ExactSums.DIGITS + 2];
  int from;
  int to;
  int flags;

  void reset(int newFlags) {
    Arrays.fill(digits, from, to, 0);
    from = 0;
    to = 0;
    flags = newFlags;
  }

  void include(long[] source, int at, int firstDigit, int count) {
    from = from == to ? firstDigit : Math.min(from, firstDigit);
    to = Math.max(to, firstDigit + count);
    for (int i = 0; i < count; i++) {
      digits[firstDigit + i] += source[at + i];
    }
  }

  void carry() {
    long carry = 0;
    for (int digit = from; digit < to || carry != 0; digit++) {
      long total = digits[digit] + carry;
      digits[digit] = (int) total;
      carry = (total - (int) total) >> Integer.SIZE;
      to = Math.max(to, digit + 1);
    }
    while (to > from && digits[to - 1] == 0) {
      to--;
    }
    while (from < to && digits[from] == 0) {
      from++;
    }
  }

  boolean seen() {
    return (flags & ExactSums.SEEN) != 0;
  }

  boolean finite() {
    return (flags & ExactSums.NOT_FINITE) == 0;
  }

  void write(StateWriter writer) {
    writer.put(flags | from << 8 | (to - from) << 16, 3);
    for (int digit = from; digit < to; digit++) {
      writer.put(digits[digit], Integer.BYTES);
    }
  }

  /** Becomes what {@link #write} wrote, and returns where that ends. */
  int read(byte[] bytes, int start) {
    reset(bytes[start]);
    from = bytes[start + 1];
    to = from + bytes[start + 2];
    int at = start + 3;
    for (int digit = from; digit < to; digit++, at += Integer.BYTES) {
      digits[digit] = StateWriter.signed(bytes, at, Integer.BYTES);
    }
    return at;
  }

  /** The finite part is this times two to the {@link #exponent}. */
  BigInteger unscaled() {
    BigInteger value = BigInteger.ZERO;
    for (int digit = to - 1; digit >= from; digit--) {
      value = value.shiftLeft(Integer.SIZE).add(BigInteger.valueOf(digits[digit]));
    }
    return value;
  }

  int exponent() {
    return ExactSums.LEAST_EXPONENT + Integer.SIZE * from;
  }

  /** The nearest double, ties to even. It uses the digits up. */
  double round() {
    return switch (flags & ExactSums.NOT_FINITE) {
      case 0 -> from == to ? 0 : roundFinite();
      case ExactSums.POSITIVE_INFINITY -> Double.POSITIVE_INFINITY;
      case ExactSums.NEGATIVE_INFINITY -> Double.NEGATIVE_INFINITY;
      default -> Double.NaN;
    };
  }

  private double roundFinite() {
    int sign = Long.signum(digits[to - 1]);
    long borrow = 0;
    for (int digit = from; digit < to; digit++) {
      long total = sign * digits[digit] + borrow;
      digits[digit] = total & 0xFFFFFFFFL;
      borrow = total >> Integer.SIZE;
    }
    // No value reaches digits 0 and 1, so there are always two below the top one.
    int top = digits[to - 1] == 0 ? to - 2 : to - 1;
    long upper = digits[top] << Integer.SIZE | digits[top - 1];
    int zeros = Long.numberOfLeadingZeros(upper);
    long third = digits[top - 2] << zeros;
    long leading = upper << zeros | third >>> Integer.SIZE;
    boolean inexact = (leading & 1) != 0 || (int) third != 0 || from < top - 2;
    double magnitude = (double) (leading >>> 1 | (inexact ? 1 : 0));
    return sign
        * Math.scalb(magnitude, ExactSums.LEAST_EXPONENT + Integer.SIZE * (top - 1) - zeros + 1);
  }
}
