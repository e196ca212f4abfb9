package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Dictionary;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.LongColumn;
import org.jspecify.annotations.Nullable;

/** A numbered list that has every value of a column. After its last entry comes one for null. */
sealed interface Entries {
  int size();

  /** Some entries as a column. A null's number is 0. */
  Column values(int[] numbers, boolean[] nulls, int count);

  /** Each row's entry, in the given array or in another. */
  int[] numbers(Column column, int rows, int[] scratch);

  /**
   * Entries for a column of strings or dates: {@code last} if they will do, or null if none are.
   */
  @SuppressWarnings("ReferenceEquality")
  static @Nullable Entries of(Column column, int rows, @Nullable Entries last) {
    return switch (column) {
      case DictionaryColumn(var dictionary, _, _) ->
          last instanceof Strings known && known.dictionary == dictionary
              ? last
              : new Strings(dictionary);
      case LongColumn dates -> Days.around(dates, rows, last instanceof Days known ? known : null);
      default -> null;
    };
  }

  /** Those of a dictionary. */
  record Strings(Dictionary dictionary) implements Entries {
    @Override
    public int size() {
      return dictionary.size();
    }

    @Override
    public Column values(int[] numbers, boolean[] nulls, int count) {
      return new DictionaryColumn(dictionary, numbers, nulls);
    }

    @Override
    public int[] numbers(Column column, int rows, int[] scratch) {
      int[] codes = ((DictionaryColumn) column).codes();
      boolean[] nulls = column.nulls();
      for (int row = 0; nulls != null && row < rows; row++) {
        scratch[row] = nulls[row] ? size() : codes[row];
      }
      return nulls == null ? codes : scratch;
    }
  }

  /** Consecutive days. */
  record Days(long first, int size) implements Entries {
    private static final int MAX_SIZE = 1 << 14;

    /** Days to spare at each end, so that the next batch seldom needs others. */
    private static final int MARGIN = 32;

    private static @Nullable Days around(LongColumn dates, int rows, @Nullable Days last) {
      long least = Integer.MAX_VALUE;
      long most = Integer.MIN_VALUE;
      for (int row = 0; row < rows; row++) {
        if (!dates.isNull(row)) {
          least = Math.min(least, dates.values()[row]);
          most = Math.max(most, dates.values()[row]);
        }
      }
      if (last != null && least >= last.first && most < last.first + last.size) {
        return last;
      }
      long size = most - least + 1 + 2 * MARGIN;
      return least > most || size > MAX_SIZE ? null : new Days(least - MARGIN, (int) size);
    }

    @Override
    public Column values(int[] numbers, boolean[] nulls, int count) {
      long[] days = new long[count];
      for (int i = 0; i < count; i++) {
        days[i] = nulls[i] ? 0 : first + numbers[i];
      }
      return new LongColumn(days, nulls);
    }

    @Override
    public int[] numbers(Column column, int rows, int[] scratch) {
      LongColumn dates = (LongColumn) column;
      for (int row = 0; row < rows; row++) {
        scratch[row] = dates.isNull(row) ? size : (int) (dates.values()[row] - first);
      }
      return scratch;
    }
  }
}
