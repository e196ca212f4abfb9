package dev.daybreak.engine.hash;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The least and greatest value seen in each of a key's {@linkplain KeyFields fields}. */
final class FieldRanges {
  private final long[] least;
  private final long[] greatest;

  FieldRanges(int fields) {
    least = new long[fields];
    greatest = new long[fields];
    Arrays.fill(least, Long.MAX_VALUE);
    Arrays.fill(greatest, Long.MIN_VALUE);
  }

  int fields() {
    return least.length;
  }

  /** Zero for a field in which nothing was seen, as is {@link #greatest}. */
  long least(int field) {
    return least[field] > greatest[field] ? 0 : least[field];
  }

  long greatest(int field) {
    return least[field] > greatest[field] ? 0 : greatest[field];
  }

  void include(int field, long min, long max) {
    least[field] = Math.min(least[field], min);
    greatest[field] = Math.max(greatest[field], max);
  }

  /** Null stands for a field that is all zeros. */
  void include(int field, long @Nullable [] values, int count) {
    if (values == null) {
      include(field, 0L, 0L);
      return;
    }
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0; row < count; row++) {
      min = Math.min(min, values[row]);
      max = Math.max(max, values[row]);
    }
    include(field, min, max);
  }
}
