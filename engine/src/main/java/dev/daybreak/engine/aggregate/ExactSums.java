package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.memory.Heap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Many sums of doubles, each held exactly.
 *
 * <p>A sum is two doubles, its terms. The rounding error of adding to the first term is itself a
 * double, which is added to the second. What that term cannot hold, and whatever overflows, goes to
 * an {@link ExactValue}, which few sums ever need. How a sum is spread over these depends on the
 * order of its values, but what they add up to does not.
 */
final class ExactSums {
  static final int TERMS = 2;

  private static final int HAS_REST = 4;

  private final ExactValue loaded = new ExactValue();
  private double[] terms = {};
  private @Nullable ExactValue[] rests = new ExactValue[0];
  private int restCount;

  void ensureCapacity(int sums) {
    if (terms.length < (long) sums * TERMS) {
      terms = Heap.copyOf(terms, Math.multiplyExact(sums, TERMS));
    }
  }

  long retainedBytes() {
    return 8L * terms.length + 8L * rests.length + (long) ExactValue.BYTES * restCount;
  }

  void add(int sum, double value) {
    int at = sum * TERMS;
    double first = terms[at] + value;
    double carried = error(terms[at], value, first);
    double second = terms[at + 1] + carried;
    // Of the two differences, that from the larger addend is exact, and shows any rounding.
    if ((second - terms[at + 1] == carried && second - carried == terms[at + 1])
        || keptInRest(sum, error(terms[at + 1], carried, second), value)) {
      terms[at] = first;
      terms[at + 1] = second;
    }
  }

  /** What {@code sum}, the rounded {@code a + b}, lacks. It is not finite after any overflow. */
  static double error(double a, double b, double sum) {
    double partOfB = sum - a;
    return (a - (sum - partOfB)) + (b - partOfB);
  }

  /** Keeps what the new terms lost and returns true, or if they overflowed, keeps the value. */
  private boolean keptInRest(int sum, double lost, double value) {
    boolean finite = Double.isFinite(lost);
    rest(sum).add(finite ? lost : value);
    return finite;
  }

  void combine(int target, int source) {
    for (int term = 0; term < TERMS; term++) {
      add(target, terms[source * TERMS + term]);
    }
    ExactValue rest = restIfAny(source);
    if (rest != null) {
      rest(target).add(rest);
    }
  }

  /**
   * Writes a byte that says what follows, the terms up to the last that is not zero, and the rest.
   */
  void write(int sum, StateWriter writer) {
    int count = TERMS;
    while (count > 0 && terms[sum * TERMS + count - 1] == 0) {
      count--;
    }
    ExactValue rest = restIfAny(sum);
    writer.put(count | (rest == null ? 0 : HAS_REST), 1);
    for (int term = 0; term < count; term++) {
      writer.put(Double.doubleToRawLongBits(terms[sum * TERMS + term]), Long.BYTES);
    }
    if (rest != null) {
      rest.write(writer);
    }
  }

  /** Adds what {@link #write} wrote, and returns where that ends. */
  int addWritten(int sum, byte[] bytes, int start) {
    int at = start + 1;
    for (int term = 0; term < (bytes[start] & ~HAS_REST); term++, at += Long.BYTES) {
      add(sum, Double.longBitsToDouble(Bytes.getLong(bytes, at)));
    }
    return (bytes[start] & HAS_REST) == 0 ? at : rest(sum).addWritten(bytes, at);
  }

  /** The nearest double. */
  double round(int sum) {
    return restIfAny(sum) == null ? terms[2 * sum] + terms[2 * sum + 1] : get(sum, 1).round();
  }

  /** Whether a sum is only its terms, and no product of two of them can overflow or underflow. */
  boolean isModerate(int sum) {
    boolean moderate = restIfAny(sum) == null;
    for (int term = 0; term < TERMS; term++) {
      double size = Math.abs(term(sum, term));
      moderate &= size == 0 || (size > 0x1p-380 && size < 0x1p380);
    }
    return moderate;
  }

  double term(int sum, int term) {
    return terms[sum * TERMS + term];
  }

  /** The total of some neighbouring sums, in an object that the next call reuses. */
  ExactValue get(int from, int count) {
    loaded.clear();
    for (int sum = from; sum < from + count; sum++) {
      for (int term = 0; term < TERMS; term++) {
        loaded.add(term(sum, term));
      }
      ExactValue rest = restIfAny(sum);
      if (rest != null) {
        loaded.add(rest);
      }
    }
    return loaded;
  }

  void clear(int from, int to) {
    Arrays.fill(terms, from * TERMS, to * TERMS, 0);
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
      rests = sum < rests.length ? rests : Arrays.copyOf(rests, terms.length / TERMS);
      rest = new ExactValue();
      rests[sum] = rest;
      restCount++;
    }
    return rest;
  }
}
