package dev.daybreak.engine.column;

import dev.daybreak.plan.Type;
import java.math.BigInteger;

/**
 * A mutable signed 128-bit integer, so that wide decimals need no object for each row. An operation
 * that returns false has overflowed, and leaves no useful value.
 */
public final class Int128 {
  private static final Int128[] POWERS_OF_TEN = new Int128[Type.MAX_PRECISION + 1];

  static {
    for (int digits = 0; digits < POWERS_OF_TEN.length; digits++) {
      POWERS_OF_TEN[digits] = new Int128().set(BigInteger.TEN.pow(digits));
    }
  }

  private long high;
  private long low;

  /** Ten to a power from 0 to 18. */
  public static long powerOfTen(int digits) {
    return POWERS_OF_TEN[digits].low;
  }

  public static int compare(long leftHigh, long leftLow, long rightHigh, long rightLow) {
    return leftHigh != rightHigh
        ? Long.compare(leftHigh, rightHigh)
        : Long.compareUnsigned(leftLow, rightLow);
  }

  /** The upper half of a value of a column of either exact form. */
  public static long high(Column column, int row) {
    return column instanceof WideColumn wide ? wide.high()[row] : low(column, row) >> 63;
  }

  /** The lower half of a value of a column of either exact form. */
  public static long low(Column column, int row) {
    return column instanceof WideColumn wide
        ? wide.low()[row]
        : ((LongColumn) column).values()[row];
  }

  public long high() {
    return high;
  }

  public long low() {
    return low;
  }

  public Int128 set(long newHigh, long newLow) {
    high = newHigh;
    low = newLow;
    return this;
  }

  public Int128 set(long value) {
    return set(value >> 63, value);
  }

  public Int128 set(Column column, int row) {
    return set(high(column, row), low(column, row));
  }

  /** Takes a value of at most 127 bits. */
  public Int128 set(BigInteger value) {
    return set(value.shiftRight(64).longValue(), value.longValue());
  }

  public BigInteger toBigInteger() {
    if (fitsLong()) {
      return BigInteger.valueOf(low);
    }
    // The lower half is read as signed, and the upper half makes up for it.
    return BigInteger.valueOf(high + (low >>> 63)).shiftLeft(64).add(BigInteger.valueOf(low));
  }

  public int signum() {
    return high < 0 ? -1 : (high | low) == 0 ? 0 : 1;
  }

  public boolean fitsLong() {
    return high == low >> 63;
  }

  public boolean fitsDigits(int precision) {
    Int128 limit = POWERS_OF_TEN[precision];
    // No power of ten has a lower half of zero, so its negation's upper half is the complement.
    return high < 0
        ? compare(high, low, ~limit.high, -limit.low) > 0
        : compare(high, low, limit.high, limit.low) < 0;
  }

  /** Whether this is a value of a type, whose bounds as longs are given. */
  public boolean fits(Type type, Bounds bounds) {
    return type.wide() ? fitsDigits(type.precision()) : fitsLong() && bounds.contains(low);
  }

  public void negate() {
    set(low == 0 ? -high : ~high, -low);
  }

  public boolean add(Int128 other) {
    long sum = low + other.low;
    long sumHigh = high + other.high + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0);
    boolean fits = ((high ^ sumHigh) & (other.high ^ sumHigh)) >= 0;
    set(sumHigh, sum);
    return fits;
  }

  public boolean multiply(Int128 other) {
    boolean negative = (high ^ other.high) < 0;
    long otherLow = other.high < 0 ? -other.low : other.low;
    long otherHigh = other.high >= 0 ? other.high : other.low == 0 ? -other.high : ~other.high;
    if (high < 0) {
      negate();
    }
    if (high != 0 && otherHigh != 0) {
      return false;
    }
    long upper = high | otherHigh;
    long factor = high != 0 ? otherLow : low;
    long cross = upper * factor;
    long carry = Math.unsignedMultiplyHigh(low, otherLow);
    boolean fits =
        Math.unsignedMultiplyHigh(upper, factor) == 0 && (cross | carry | (cross + carry)) >= 0;
    set(cross + carry, low * otherLow);
    if (negative) {
      negate();
    }
    return fits;
  }

  /** Multiplies by ten to a power from 0 to 38. */
  public boolean scaleUp(int digits) {
    return digits == 0 || multiply(POWERS_OF_TEN[digits]);
  }

  /**
   * Divides by ten to a power, towards zero.
   *
   * @return whether the division was exact
   */
  public boolean scaleDown(int digits) {
    if (fitsLong() && digits <= Type.MAX_LONG_PRECISION) {
      long before = low;
      return set(before / powerOfTen(digits)).low * powerOfTen(digits) == before;
    }
    boolean exact = true;
    for (int left = digits; left > 0; left -= 9) {
      exact &= divide((int) powerOfTen(Math.min(left, 9))) == 0;
    }
    return exact;
  }

  /**
   * Divides by a positive number, towards zero.
   *
   * @return the remainder's magnitude
   */
  public int divide(int divisor) {
    boolean negative = high < 0;
    if (negative) {
      negate();
    }
    long middle = (high % divisor) << 32 | low >>> 32;
    long last = (middle % divisor) << 32 | (low & 0xFFFF_FFFFL);
    set(high / divisor, (middle / divisor) << 32 | last / divisor);
    if (negative) {
      negate();
    }
    return (int) (last % divisor);
  }

  /** Adds a small number to a value that is far from the limits. */
  public void increase(int amount) {
    long sum = low + amount;
    set(high + (amount >> 31) + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0), sum);
  }
}
