package dev.daybreak.engine.pack;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The least and greatest value seen in each of some {@link Fields}. */
public final class FieldRanges {
  private final long[] least;
  private final long[] greatest;

  public FieldRanges(int columns) {
    least = new long[columns * Fields.PER_COLUMN];
    greatest = new long[least.length];
    clear();
  }

  public int fields() {
    return least.length;
  }

  /** Zero for a field in which nothing was seen, as is {@link #greatest}. */
  public long least(int field) {
    return least[field] > greatest[field] ? 0 : least[field];
  }

  public long greatest(int field) {
    return least[field] > greatest[field] ? 0 : greatest[field];
  }

  public void clear() {
    Arrays.fill(least, Long.MAX_VALUE);
    Arrays.fill(greatest, Long.MIN_VALUE);
  }

  public void include(int field, long min, long max) {
    least[field] = Math.min(least[field], min);
    greatest[field] = Math.max(greatest[field], max);
  }

  /** Null stands for a field that is all zeros. */
  public void include(int field, long @Nullable [] values, int count) {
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

  public void include(Fields fields, int count) {
    for (int field = 0; field < least.length; field++) {
      include(field, fields.get(field), count);
    }
  }

  public void include(FieldRanges other) {
    for (int field = 0; field < least.length; field++) {
      include(field, other.least[field], other.greatest[field]);
    }
  }
}
