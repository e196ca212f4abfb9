package dev.daybreak.engine.sort;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;
import org.jspecify.annotations.Nullable;

/**
 * Shortens an order's first key to one long. A smaller long means an earlier row; equal longs say
 * nothing.
 */
public final class Abbreviator {
  private final RowOrder.@Nullable Key key;
  private final Gatherer flattener = new Gatherer();
  private long[] words = {};

  public Abbreviator(RowOrder order) {
    key = order.size() == 0 ? null : order.key(0);
  }

  /** A long for each row, in an array that the next call reuses. */
  public long[] abbreviate(Column[] columns, int rows) {
    long[] out = words.length < rows ? new long[Math.max(rows, Batch.MAX_ROWS)] : words;
    words = out;
    if (key == null) {
      return out;
    }
    Column column = columns[key.position()];
    long flip = key.descending() ? -1 : 0;
    switch (column) {
      case LongColumn(var values, _) -> {
        long realMask = key.real() ? Long.MAX_VALUE : 0;
        for (int row = 0; row < rows; row++) {
          out[row] = values[row] ^ ((values[row] >> 63) & realMask) ^ flip;
        }
      }
      case WideColumn(var high, var low, _) -> {
        for (int row = 0; row < rows; row++) {
          boolean fits = high[row] == low[row] >> 63;
          out[row] = (fits ? low[row] : (high[row] >> 63) ^ Long.MAX_VALUE) ^ flip;
        }
      }
      case StringColumn _, DictionaryColumn _ -> {
        StringColumn text = flattener.flatten(column, rows);
        for (int row = 0; row < rows; row++) {
          out[row] =
              KeyWords.textWord(text.bytes(), text.starts()[row], text.lengths()[row]) ^ flip;
        }
      }
    }
    boolean[] nulls = column.nulls();
    long nullWord = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    for (int row = 0; nulls != null && row < rows; row++) {
      out[row] = nulls[row] ? nullWord : out[row];
    }
    return out;
  }
}
