package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.Batch;
import org.jspecify.annotations.Nullable;

/** The arrays in which an accumulator lends its columns, made when first needed. */
final class Scratch {

  private long[] values = {};
  private long[] high = {};
  private boolean[] nulls = {};

  long[] values(int count) {
    values = values.length < count ? new long[Batch.capacity(count)] : values;
    return values;
  }

  long[] high(int count) {
    high = high.length < count ? new long[Batch.capacity(count)] : high;
    return high;
  }

  boolean[] nulls(int count) {
    nulls = nulls.length < count ? new boolean[Batch.capacity(count)] : nulls;
    return nulls;
  }

  /** The groups that have seen no value, or null if all have. */
  boolean @Nullable [] unseen(boolean[] seen, int from, int count) {
    boolean[] unseen = nulls(count);
    boolean any = false;
    for (int i = 0; i < count; i++) {
      unseen[i] = !seen[from + i];
      any |= unseen[i];
    }
    return any ? unseen : null;
  }

  /** Notes which groups a column gives a value. */
  static void markSeen(boolean[] seen, int[] groups, boolean @Nullable [] nulls, int count) {
    if (nulls == null) {
      for (int row = 0; row < count; row++) {
        seen[groups[row]] = true;
      }
    } else {
      for (int row = 0; row < count; row++) {
        seen[groups[row]] |= !nulls[row];
      }
    }
  }
}
