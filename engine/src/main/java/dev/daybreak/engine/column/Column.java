package dev.daybreak.engine.column;

import org.jspecify.annotations.Nullable;

/**
 * One column of a batch. It knows neither its SQL type nor its length: its arrays may be longer
 * than the batch. A null row holds zero or the empty string, so that kernels need not skip it.
 */
public sealed interface Column permits LongColumn, WideColumn, StringColumn, DictionaryColumn {
  /** True for each null row; or null itself, if no row is. */
  boolean @Nullable [] nulls();

  default boolean isNull(int row) {
    boolean[] nulls = nulls();
    return nulls != null && nulls[row];
  }
}
