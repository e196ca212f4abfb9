package dev.daybreak.engine.hash;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringCoder;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes key columns apart into fields, which are plain longs. Two keys are equal if and only if all
 * their fields are. Used by one thread.
 *
 * <p>Each column has {@link #PER_COLUMN} fields: its value (for a string, its id in a table); what
 * a wide decimal has beyond a long; and whether it is null. A field that is all zeros is left out
 * as null, which is the usual state of the last two.
 */
final class KeyFields {
  static final int PER_COLUMN = 3;
  static final int VALUE = 0;
  static final int EXCESS = 1;
  static final int IS_NULL = 2;

  private final @Nullable StringCoder[] coders;
  private final long[] @Nullable [] fields;
  private final long[][] scratch;
  private int[] stringIds = {};

  /** There is a coder for each column of strings, and null for the others. */
  KeyFields(@Nullable StringCoder[] coders) {
    this.coders = coders;
    this.fields = new long[coders.length * PER_COLUMN][];
    this.scratch = new long[fields.length][0];
  }

  /** The fields last until the next call. */
  void load(Column[] keys, int count) {
    for (int column = 0; column < coders.length; column++) {
      int first = column * PER_COLUMN;
      fields[first + EXCESS] = null;
      fields[first + IS_NULL] = null;
      switch (keys[column]) {
        case LongColumn numbers -> fields[first + VALUE] = numbers.values();
        case WideColumn wide -> loadWide(first, wide, count);
        case StringColumn _, DictionaryColumn _ -> loadStrings(column, keys[column], count);
      }
      boolean[] nulls = keys[column].nulls();
      if (nulls != null) {
        long[] flags = own(first + IS_NULL, count);
        for (int row = 0; row < count; row++) {
          flags[row] = nulls[row] ? 1 : 0;
        }
      }
    }
  }

  long @Nullable [] field(int index) {
    return fields[index];
  }

  /** The ids of one column of strings. */
  void code(int column, Column strings, int count, int[] ids) {
    Objects.requireNonNull(coders[column]).code(strings, count, ids);
  }

  private void loadWide(int first, WideColumn wide, int count) {
    long[] low = wide.low();
    long[] high = wide.high();
    long[] excess = own(first + EXCESS, count);
    for (int row = 0; row < count; row++) {
      excess[row] = high[row] - (low[row] >> 63);
    }
    fields[first + VALUE] = low;
  }

  private void loadStrings(int column, Column strings, int count) {
    stringIds = stringIds.length < count ? new int[Batch.MAX_ROWS] : stringIds;
    int[] ids = stringIds;
    code(column, strings, count, ids);
    long[] values = own(column * PER_COLUMN + VALUE, count);
    for (int row = 0; row < count; row++) {
      values[row] = ids[row];
    }
    boolean[] nulls = strings.nulls();
    for (int row = 0; nulls != null && row < count; row++) {
      values[row] = nulls[row] ? 0 : values[row];
    }
  }

  private long[] own(int field, int count) {
    if (scratch[field].length < count) {
      scratch[field] = new long[Batch.MAX_ROWS];
    }
    fields[field] = scratch[field];
    return scratch[field];
  }
}
