package dev.daybreak.engine.sort;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;

/** Rearranges a column in its own arrays. Text stays where it is. */
final class Permutation {
  private Permutation() {}

  /** Row i becomes what row {@code order[i]} was. */
  static void apply(int[] order, Column column, long[] scratch) {
    if (column.nulls() instanceof boolean[] nulls) {
      apply(order, nulls, scratch);
    }
    switch (column) {
      case LongColumn numbers -> apply(order, numbers.values(), scratch);
      case WideColumn wide -> {
        apply(order, wide.high(), scratch);
        apply(order, wide.low(), scratch);
      }
      case StringColumn text -> {
        apply(order, text.starts(), scratch);
        apply(order, text.lengths(), scratch);
      }
      case DictionaryColumn coded -> apply(order, coded.codes(), scratch);
    }
  }

  /** The copy comes first, since it brings the values into the cache as a stream. */
  private static void apply(int[] order, long[] values, long[] scratch) {
    System.arraycopy(values, 0, scratch, 0, order.length);
    for (int row = 0; row < order.length; row++) {
      values[row] = scratch[order[row]];
    }
  }

  private static void apply(int[] order, int[] values, long[] scratch) {
    for (int row = 0; row < order.length; row++) {
      scratch[row] = values[order[row]];
    }
    for (int row = 0; row < order.length; row++) {
      values[row] = (int) scratch[row];
    }
  }

  private static void apply(int[] order, boolean[] flags, long[] scratch) {
    for (int row = 0; row < order.length; row++) {
      scratch[row] = flags[order[row]] ? 1 : 0;
    }
    for (int row = 0; row < order.length; row++) {
      flags[row] = scratch[row] != 0;
    }
  }
}
