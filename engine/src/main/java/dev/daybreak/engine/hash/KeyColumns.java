package dev.daybreak.engine.hash;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringTable;
import dev.daybreak.engine.column.WideColumn;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Puts packed keys back together as columns, in arrays that it reuses. */
final class KeyColumns {
  private final @Nullable StringTable[] strings;
  private final @Nullable Scratch[] scratch;

  private static final class Scratch {
    final long[] values = new long[Batch.MAX_ROWS];
    final Gatherer gatherer = new Gatherer();
    long[] high = {};
    int[] codes = {};
    boolean[] nulls = {};
  }

  KeyColumns(@Nullable StringTable[] strings) {
    this.strings = strings;
    this.scratch = new Scratch[strings.length];
  }

  Column[] read(KeyLayout layout, long[] packed, int from, int count) {
    Column[] columns = new Column[strings.length];
    for (int column = 0; column < columns.length; column++) {
      Scratch own = scratchOf(column);
      int first = column * KeyFields.PER_COLUMN;
      boolean[] nulls = null;
      if (!layout.alwaysZero(first + KeyFields.IS_NULL)) {
        layout.unpack(first + KeyFields.IS_NULL, packed, from, count, own.values);
        nulls = flags(own, count);
      }
      layout.unpack(first + KeyFields.VALUE, packed, from, count, own.values);
      StringTable table = strings[column];
      if (table != null) {
        columns[column] = strings(table, own, count, nulls);
      } else if (layout.alwaysZero(first + KeyFields.EXCESS)) {
        columns[column] = new LongColumn(own.values, nulls);
      } else {
        own.high = own.high.length < count ? new long[Batch.MAX_ROWS] : own.high;
        layout.unpack(first + KeyFields.EXCESS, packed, from, count, own.high);
        for (int row = 0; row < count; row++) {
          own.high[row] += own.values[row] >> 63;
        }
        columns[column] = new WideColumn(own.high, own.values, nulls);
      }
    }
    return columns;
  }

  /** The first column's strings with consecutive ids. */
  Column range(int from, int count) {
    Scratch own = scratchOf(0);
    for (int row = 0; row < count; row++) {
      own.values[row] = from + (long) row;
    }
    return strings(Objects.requireNonNull(strings[0]), own, count, null);
  }

  private Scratch scratchOf(int column) {
    Scratch own = Objects.requireNonNullElseGet(scratch[column], Scratch::new);
    scratch[column] = own;
    return own;
  }

  private static boolean[] flags(Scratch own, int count) {
    own.nulls = own.nulls.length < count ? new boolean[Batch.MAX_ROWS] : own.nulls;
    for (int row = 0; row < count; row++) {
      own.nulls[row] = own.values[row] != 0;
    }
    return own.nulls;
  }

  private static Column strings(
      StringTable table, Scratch own, int count, boolean @Nullable [] nulls) {
    own.codes = own.codes.length < count ? new int[Batch.MAX_ROWS] : own.codes;
    for (int row = 0; row < count; row++) {
      own.codes[row] = (int) own.values[row];
    }
    Column coded = new DictionaryColumn(table.dictionary(), own.codes, nulls);
    return table.fitsDictionary() ? coded : own.gatherer.flatten(coded, count);
  }
}
