package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;

/** Reads up to a batch of {@link OrderedRows} at a time. Each result lasts until the next call. */
abstract class RowReader {
  private long[] consecutive = {};

  /** The rows at the given positions. It is fastest when they ascend. */
  abstract Column[] pick(long[] rows, int count);

  Column[] range(long first, int count) {
    consecutive = consecutive.length < count ? new long[Batch.capacity(count)] : consecutive;
    for (int i = 0; i < count; i++) {
      consecutive[i] = first + i;
    }
    return pick(consecutive, count);
  }
}
