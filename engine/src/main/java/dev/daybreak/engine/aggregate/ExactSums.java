package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Many sums of doubles, each held exactly.
 *
 * <p>A sum is two or three doubles, its terms. The rounding error of adding to one term is itself a
 * double, which is added to the next. What the last term cannot hold, and whatever overflows, goes
 * to an {@link ExactValue}, which few sums ever need. How a sum is spread over these depends on the
 * order of its values, but what they add up to does not.
 */
final class ExactSums {
  static final int TERMS_OF_PRODUCTS = 3;

  private static final int HAS_REST = 4;

  private final int termsPerSum;
  private final ExactValue loaded = new ExactValue();
  private double[] terms = {};
  private @Nullable ExactValue[] rests = new ExactValue[0];
  private int restCount;

  /** Products have twice the bits of their factors, so sums of them have a third term. */
  ExactSums(boolean ofProducts) {
    termsPerSum = ofProducts ? TERMS_OF_PRODUCTS : 2;
  }

  void ensureCapacity(int sums) {
    if (terms.length < (long) sums * termsPerSum) {
      terms = Arrays.copyOf(terms, Math.multiplyExact(sums, termsPerSum));
    }
  }

  long retainedBytes() {
    return 8L * terms.length + 8L * rests.length + (long) ExactValue.BYTES * restCount;
  }

  void add(int sum, double value) {
    int at = sum * termsPerSum;
    double first = terms[at] + value;
    double carried = error(terms[at], value, first);
    double second = terms[at + 1] + carried;
    double lost = error(terms[at + 1], carried, second);
    if (lost == 0 || keptInRest(sum, lost, 0, value, 0)) {
      terms[at] = first;
      terms[at + 1] = second;
    }
  }

  /** Exact unless the product is so small that its rounding error is not a double. */
  void addProduct(int sum, double x, double y) {
    double product = x * y;
    addPair(sum, product, Math.fma(x, y, -product));
  }

  /** For sums of products only. */
  void addPair(int sum, double large, double small) {
    int at = sum * termsPerSum;
    double first = terms[at] + large;
    double carried = error(terms[at], large, first);
    double second = terms[at + 1] + carried;
    double fromCarried = error(terms[at + 1], carried, second);
    double finalSecond = second + small;
    double fromSmall = error(second, small, finalSecond);
    double third = terms[at + 2] + fromCarried;
    double lost = error(terms[at + 2], fromCarried, third);
    double finalThird = third + fromSmall;
    double alsoLost = error(third, fromSmall, finalThird);
    if ((lost == 0 && alsoLost == 0) || keptInRest(sum, lost, alsoLost, large, small)) {
      terms[at] = first;
      terms[at + 1] = finalSecond;
      terms[at + 2] = finalThird;
    }
  }

  /** What {@code sum}, the rounded {@code a + b}, lacks. It is not finite after any overflow. */
  private static double error(double a, double b, double sum) {
    double partOfB = sum - a;
    return (a - (sum - partOfB)) + (b - partOfB);
  }

  /** Keeps what the new terms lost and returns true, or if they overflowed, keeps the addends. */
  private boolean keptInRest(int sum, double lost, double alsoLost, double large, double small) {
    boolean finite = Double.isFinite(lost) && Double.isFinite(alsoLost);
    rest(sum).add(finite ? lost : large);
    rest(sum).add(finite ? alsoLost : small);
    return finite;
  }

  void combine(int target, int source) {
    for (int term = 0; term < termsPerSum; term++) {
      addTerm(target, term, terms[source * termsPerSum + term]);
    }
    ExactValue rest = restIfAny(source);
    if (rest != null) {
      rest(target).add(rest);
    }
  }

  private void addTerm(int sum, int term, double value) {
    if (termsPerSum == 2) {
      add(sum, value);
    } else {
      addPair(sum, term == 0 ? value : 0, term == 0 ? 0 : value);
    }
  }

  /**
   * Writes a byte that says what follows, the terms up to the last that is not zero, and the rest.
   */
  void write(int sum, StateWriter writer) {
    int count = termsPerSum;
    while (count > 0 && terms[sum * termsPerSum + count - 1] == 0) {
      count--;
    }
    ExactValue rest = restIfAny(sum);
    writer.put(count | (rest == null ? 0 : HAS_REST), 1);
    for (int term = 0; term < count; term++) {
      writer.put(Double.doubleToRawLongBits(terms[sum * termsPerSum + term]), Long.BYTES);
    }
    if (rest != null) {
      rest.write(writer);
    }
  }

  /** Adds what {@link #write} wrote, and returns where that ends. */
  int addWritten(int sum, byte[] bytes, int start) {
    int at = start + 1;
    for (int term = 0; term < (bytes[start] & ~HAS_REST); term++, at += Long.BYTES) {
      addTerm(sum, term, Double.longBitsToDouble(Bytes.getLong(bytes, at)));
    }
    return (bytes[start] & HAS_REST) == 0 ? at : rest(sum).addWritten(bytes, at);
  }

  /** The nearest double. */
  double round(int sum) {
    return termsPerSum == 2 && restIfAny(sum) == null
        ? terms[2 * sum] + terms[2 * sum + 1]
        : get(sum).round();
  }

  /** Whether a sum is only its terms, and no product of two of them can overflow or underflow. */
  boolean isModerate(int sum) {
    boolean moderate = restIfAny(sum) == null;
    for (int term = 0; term < termsPerSum; term++) {
      double size = Math.abs(term(sum, term));
      moderate &= size == 0 || (size > 0x1p-380 && size < 0x1p380);
    }
    return moderate;
  }

  double term(int sum, int term) {
    return terms[sum * termsPerSum + term];
  }

  /**
   * A {@linkplain #isModerate moderate} sum of products over a whole number, rounded once; or NaN
   * if that lies too near the middle between two doubles to tell here.
   */
  double quotient(int sum, double divisor) {
    double high = term(sum, 0);
    double low = term(sum, 1);
    double lowest = term(sum, 2);
    // The terms may have cancelled each other. This keeps their sum, and moves its bits up.
    for (int pass = 0; pass < 2; pass++) {
      double lower = low + lowest;
      lowest = error(low, lowest, lower);
      double all = high + lower;
      low = error(high, lower, all);
      high = all;
    }
    double near = high / divisor;
    double remainder = Math.fma(-near, divisor, high);
    double correction = (remainder + low) / divisor;
    double doubt =
        2 * (Math.abs(lowest) + 0x1p-50 * (Math.abs(remainder) + Math.abs(low))) / divisor;
    double least = near + (correction - doubt);
    return least == near + (correction + doubt) ? least : Double.NaN;
  }

  /** A sum, in an object that the next call reuses. */
  ExactValue get(int sum) {
    loaded.clear();
    for (int term = 0; term < termsPerSum; term++) {
      loaded.add(terms[sum * termsPerSum + term]);
    }
    ExactValue rest = restIfAny(sum);
    if (rest != null) {
      loaded.add(rest);
    }
    return loaded;
  }

  void clear(int from, int to) {
    Arrays.fill(terms, from * termsPerSum, to * termsPerSum, 0);
    for (int sum = from; restCount > 0 && sum < Math.min(to, rests.length); sum++) {
      restCount -= rests[sum] == null ? 0 : 1;
      rests[sum] = null;
    }
  }

  private @Nullable ExactValue restIfAny(int sum) {
    return sum < rests.length ? rests[sum] : null;
  }

  private ExactValue rest(int sum) {
    ExactValue rest = restIfAny(sum);
    if (rest == null) {
      rests = sum < rests.length ? rests : Arrays.copyOf(rests, terms.length / termsPerSum);
      rest = new ExactValue();
      rests[sum] = rest;
      restCount++;
    }
    return rest;
  }
}
