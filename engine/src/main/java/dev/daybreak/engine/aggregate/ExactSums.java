package dev.daybreak.engine.aggregate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Many sums of doubles, each held exactly, as a fixed-point number in base 2^32.
 *
 * <p>A digit is a long, so that carries can wait. A sum keeps a short window of digits, placed
 * around its first value. The few sums that get a value outside their window also get a full set.
 */
final class ExactSums {
  /**
   * Digit 2 starts at the least double, 2^-1074. The last ones take the carries of the greatest.
   */
  static final int DIGITS = 74;

  static final int LEAST_EXPONENT = -1074 - 2 * Integer.SIZE;

  static final int SEEN = 1;
  static final int POSITIVE_INFINITY = 2;
  static final int NEGATIVE_INFINITY = 4;

  /** NaN is what the two infinities add up to. */
  static final int NOT_FINITE = POSITIVE_INFINITY | NEGATIVE_INFINITY;

  private static final long DIGIT_MASK = 0xFFFFFFFFL;

  /** Each addition changes a digit by less than 2^32, so this many cannot overflow it. */
  private static final int ADDITIONS_BETWEEN_CARRIES = 1 << 30;

  private final int window;
  private final ExactValue loaded = new ExactValue();

  // Each sum is a header and then its window. A header is (first digit + 1) << 8 | flags.
  private long[] cells = {};
  private long[] @Nullable [] outliers = new long[0][];
  private int outlierCount;
  private int additions;

  ExactSums(int window) {
    this.window = window;
  }

  void ensureCapacity(int sums) {
    if (cells.length < sums * (window + 1L)) {
      cells = Arrays.copyOf(cells, Math.multiplyExact(sums, window + 1));
    }
  }

  long retainedBytes() {
    return 8L * cells.length + 8L * outliers.length + 8L * DIGITS * outlierCount;
  }

  void add(int sum, double value) {
    long bits = Double.doubleToRawLongBits(value);
    int header = sum * (window + 1);
    int exponent = (int) (bits >>> 52) & 0x7FF;
    if (exponent == 0x7FF || value == 0) {
      cells[header] |= flagsOf(value);
      return;
    }
    long mantissa = (bits & ((1L << 52) - 1)) | (exponent == 0 ? 0 : 1L << 52);
    int position = Math.max(exponent, 1) - 1;
    int digit = (position >>> 5) + 2;
    int shift = position & 31;
    long sign = bits >> 63;
    long first = (((mantissa << shift) & DIGIT_MASK) ^ sign) - sign;
    long second = (((mantissa >>> (32 - shift)) & DIGIT_MASK) ^ sign) - sign;
    long third = ((mantissa >>> 1 >>> (63 - shift)) ^ sign) - sign;
    int offset = digit - firstDigit(header, digit);
    if (offset >= 0 && offset <= window - 3) {
      cells[header + 1 + offset] += first;
      cells[header + 2 + offset] += second;
      cells[header + 3 + offset] += third;
    } else {
      addDigit(sum, digit, first);
      addDigit(sum, digit + 1, second);
      addDigit(sum, digit + 2, third);
    }
    countAddition();
  }

  void add(int sum, ExactValue value) {
    cells[sum * (window + 1)] |= value.flags;
    if (value.from < value.to) {
      // Placed by the top digits, as if they were one double's.
      firstDigit(sum * (window + 1), Math.max(value.from, value.to - 3));
    }
    for (int digit = value.from; digit < value.to; digit++) {
      addDigit(sum, digit, value.digits[digit]);
    }
    countAddition();
  }

  /** A sum, in an object that the next call reuses. */
  ExactValue get(int sum) {
    return load(sum, loaded);
  }

  void clear(int from, int to) {
    Arrays.fill(cells, from * (window + 1), to * (window + 1), 0);
    for (int sum = from; sum < Math.min(to, outliers.length); sum++) {
      outlierCount -= outliers[sum] == null ? 0 : 1;
      outliers[sum] = null;
    }
  }

  private ExactValue load(int sum, ExactValue value) {
    int header = sum * (window + 1);
    int first = (int) (cells[header] >>> 8) - 1;
    long[] full = sum < outliers.length ? outliers[sum] : null;
    value.reset((int) cells[header] & 0xFF);
    if (first >= 0) {
      value.include(cells, header + 1, first, window);
    }
    if (full != null) {
      value.include(full, 0, 0, DIGITS);
    }
    value.carry();
    return value;
  }

  /** The first digit of a sum's window, which is placed around {@code digit} if there is none. */
  private int firstDigit(int header, int digit) {
    if (cells[header] >>> 8 == 0) {
      cells[header] |= (Math.clamp(digit - (window - 4L), 0, DIGITS - window) + 1L) << 8 | SEEN;
    }
    return (int) (cells[header] >>> 8) - 1;
  }

  private void addDigit(int sum, int digit, long amount) {
    int header = sum * (window + 1);
    int offset = digit - firstDigit(header, digit);
    if (offset >= 0 && offset < window) {
      cells[header + 1 + offset] += amount;
    } else if (amount != 0) {
      if (outliers.length <= sum) {
        outliers = Arrays.copyOf(outliers, cells.length / (window + 1));
      }
      long[] full = outliers[sum];
      if (full == null) {
        full = new long[DIGITS];
        outliers[sum] = full;
        outlierCount++;
      }
      full[digit] += amount;
    }
  }

  private void countAddition() {
    if (++additions >= ADDITIONS_BETWEEN_CARRIES) {
      carryAll();
    }
  }

  /** Brings every digit back under 2^31. */
  void carryAll() {
    additions = 0;
    ExactValue value = new ExactValue();
    for (int sum = 0; sum < cells.length / (window + 1); sum++) {
      load(sum, value);
      clear(sum, sum + 1);
      add(sum, value);
    }
  }

  private static int flagsOf(double special) {
    if (special == 0) {
      return SEEN;
    }
    return SEEN | (special > 0 ? POSITIVE_INFINITY : special < 0 ? NEGATIVE_INFINITY : NOT_FINITE);
  }
}
