package dev.daybreak.engine.aggregate;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * Any sum of doubles, exactly, as a fixed-point number in base 2^32. A digit is a long, so that
 * carries can wait.
 */
final class ExactValue {
  /**
   * Digit 2 starts at the least double, 2^-1074. The last ones take the carries of the greatest.
   */
  private static final int DIGITS = 72;

  static final int BYTES = Long.BYTES * DIGITS + 48;

  private static final int LEAST_EXPONENT = -1074 - 2 * Integer.SIZE;
  private static final long DIGIT_MASK = 0xFFFFFFFFL;

  /** Each addition changes a digit by less than 2^32, so this many cannot overflow it. */
  private static final int ADDITIONS_BETWEEN_CARRIES = 1 << 30;

  // NaN is both.
  private static final int POSITIVE_INFINITY = 1;
  private static final int NEGATIVE_INFINITY = 2;

  // Invariant: zero outside from..to.
  private final long[] digits = new long[DIGITS];
  private int from;
  private int to;
  private int infinities;
  private int additions;

  void clear() {
    Arrays.fill(digits, from, to, 0);
    from = 0;
    to = 0;
    infinities = 0;
  }

  void add(double value) {
    if (!Double.isFinite(value)) {
      infinities |= (value < 0 ? 0 : POSITIVE_INFINITY) | (value > 0 ? 0 : NEGATIVE_INFINITY);
    } else if (value != 0) {
      long bits = Double.doubleToRawLongBits(value);
      int exponent = (int) (bits >>> 52) & 0x7FF;
      long mantissa = (bits & ((1L << 52) - 1)) | (exponent == 0 ? 0 : 1L << 52);
      int position = Math.max(exponent, 1) - 1;
      int digit = position / Integer.SIZE + 2;
      int shift = position % Integer.SIZE;
      long sign = Long.signum(bits);
      beginAddition(digit, digit + 3);
      digits[digit] += sign * ((mantissa << shift) & DIGIT_MASK);
      digits[digit + 1] += sign * ((mantissa >>> (Integer.SIZE - shift)) & DIGIT_MASK);
      digits[digit + 2] += sign * (mantissa >>> 1 >>> (Long.SIZE - 1 - shift));
    }
  }

  void add(ExactValue other) {
    other.carry();
    infinities |= other.infinities;
    beginAddition(other.from, other.to);
    for (int digit = other.from; digit < other.to; digit++) {
      digits[digit] += other.digits[digit];
    }
  }

  void write(StateWriter writer) {
    carry();
    writer.put(infinities | from << 8 | to << 16, 3);
    for (int digit = from; digit < to; digit++) {
      writer.put(digits[digit], Integer.BYTES);
    }
  }

  /** Adds what {@link #write} wrote, and returns where that ends. */
  int addWritten(byte[] bytes, int start) {
    infinities |= bytes[start];
    beginAddition(bytes[start + 1], bytes[start + 2]);
    int at = start + 3;
    for (int digit = bytes[start + 1]; digit < bytes[start + 2]; digit++, at += Integer.BYTES) {
      digits[digit] += StateWriter.signed(bytes, at, Integer.BYTES);
    }
    return at;
  }

  boolean finite() {
    return infinities == 0;
  }

  /** The finite part is this times two to the {@link #exponent}. */
  BigInteger unscaled() {
    carry();
    BigInteger value = BigInteger.ZERO;
    for (int digit = to - 1; digit >= from; digit--) {
      value = value.shiftLeft(Integer.SIZE).add(BigInteger.valueOf(digits[digit]));
    }
    return value;
  }

  int exponent() {
    carry();
    return LEAST_EXPONENT + Integer.SIZE * from;
  }

  /** The nearest double, ties to even. */
  double round() {
    return switch (infinities) {
      case 0 -> quotient(unscaled(), BigInteger.ONE, exponent());
      case POSITIVE_INFINITY -> Double.POSITIVE_INFINITY;
      case NEGATIVE_INFINITY -> Double.NEGATIVE_INFINITY;
      default -> Double.NaN;
    };
  }

  /** {@code numerator / divisor * 2^exponent}, rounded once. */
  static double quotient(BigInteger numerator, BigInteger divisor, int exponent) {
    // The quotient gets about 60 bits, of which the last says whether anything is left over.
    int shift = 60 + divisor.bitLength() - numerator.bitLength();
    BigInteger[] divided =
        numerator
            .abs()
            .shiftLeft(Math.max(shift, 0))
            .divideAndRemainder(divisor.shiftLeft(Math.max(-shift, 0)));
    double rounded = (double) (divided[0].longValueExact() | divided[1].signum());
    return numerator.signum() * Math.scalb(rounded, exponent - shift);
  }

  private void beginAddition(int firstDigit, int endDigit) {
    if (++additions == ADDITIONS_BETWEEN_CARRIES) {
      carry();
    }
    if (firstDigit < endDigit) {
      boolean empty = from == to;
      from = empty ? firstDigit : Math.min(from, firstDigit);
      to = empty ? endDigit : Math.max(to, endDigit);
    }
  }

  /** Makes each digit fit an int, and drops the zeros at both ends. */
  private void carry() {
    additions = 0;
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
}
