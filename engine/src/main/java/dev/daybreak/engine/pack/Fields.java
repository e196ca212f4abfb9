package dev.daybreak.engine.pack;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.WideColumn;
import org.jspecify.annotations.Nullable;

/**
 * A batch's columns taken apart into fields, which are plain longs. Two rows are equal if and only
 * if all their fields are.
 *
 * <p>Each column has {@link #PER_COLUMN} fields: its value (for a string, a number that stands for
 * it); what a wide decimal has beyond a long; and whether it is null. A field that is all zeros is
 * left out as null, which is the usual state of the last two.
 */
public final class Fields {
  public static final int PER_COLUMN = 3;
  public static final int VALUE = 0;
  public static final int EXCESS = 1;
  public static final int IS_NULL = 2;

  private final long[] @Nullable [] fields;
  private final long[][] scratch;

  public Fields(int columns) {
    fields = new long[columns * PER_COLUMN][];
    scratch = new long[fields.length][0];
  }

  public int size() {
    return fields.length;
  }

  public long @Nullable [] get(int field) {
    return fields[field];
  }

  /** Sets a column from fixed-width values, whose arrays it may go on using. */
  public void setNumbers(int column, Column numbers, int count) {
    int first = column * PER_COLUMN;
    setNulls(first, numbers.nulls(), count);
    if (numbers instanceof WideColumn(var high, var low, _)) {
      long[] excess = own(first + EXCESS, count);
      for (int row = 0; row < count; row++) {
        excess[row] = high[row] - (low[row] >> 63);
      }
      fields[first + VALUE] = low;
    } else {
      fields[first + EXCESS] = null;
      fields[first + VALUE] = ((LongColumn) numbers).values();
    }
  }

  /** Sets a column from ids or lengths. A null row's becomes zero. */
  public void setInts(int column, int[] ints, boolean @Nullable [] nulls, int count) {
    int first = column * PER_COLUMN;
    setNulls(first, nulls, count);
    long[] values = own(first + VALUE, count);
    for (int row = 0; row < count; row++) {
      values[row] = ints[row];
    }
    long[] flags = fields[first + IS_NULL];
    for (int row = 0; flags != null && row < count; row++) {
      values[row] &= flags[row] - 1;
    }
  }

  private void setNulls(int first, boolean @Nullable [] nulls, int count) {
    fields[first + IS_NULL] = null;
    if (nulls != null) {
      long[] flags = own(first + IS_NULL, count);
      for (int row = 0; row < count; row++) {
        flags[row] = nulls[row] ? 1 : 0;
      }
    }
  }

  private long[] own(int field, int count) {
    if (scratch[field].length < count) {
      scratch[field] = new long[Batch.capacity(count)];
    }
    fields[field] = scratch[field];
    return scratch[field];
  }
}
