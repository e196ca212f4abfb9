package dev.daybreak.storage.table;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.ColumnStats;
import dev.daybreak.storage.parquet.Footer;
import dev.daybreak.storage.source.Bounds;
import org.jspecify.annotations.Nullable;

/** Adds up what footers say of one column, as estimates for the planner. */
final class ColumnSurvey {
  private static final int STRING_VIEW_BYTES = 8;
  private static final int GUESSED_STRING_BYTES = 16;

  /** A row group with this many rows for each value has probably seen all the values. */
  private static final int SATURATED_ROWS_PER_VALUE = 20;

  private final Type type;
  private @Nullable Literal min;
  private @Nullable Literal max;
  private long rows;
  private long bytes;
  private long mostDistinct;
  private long summedDistinct;
  private boolean allBounded = true;
  private boolean allCounted = true;
  private boolean saturated = true;

  ColumnSurvey(Type type) {
    this.type = type;
  }

  /** Takes in a chunk whose bounds have been given the table's type. */
  void add(Footer.Chunk chunk, Bounds bounds, long chunkRows) {
    if (bounds.min() != null && (min == null || Constants.compare(bounds.min(), min) < 0)) {
      min = bounds.min();
    }
    if (bounds.max() != null && (max == null || Constants.compare(bounds.max(), max) > 0)) {
      max = bounds.max();
    }
    allBounded &= (bounds.min() != null && bounds.max() != null) || !bounds.mayHaveValues();
    long distinct = chunk.distinct() > 0 ? chunk.distinct() : bySize(chunk, bounds, chunkRows);
    rows += chunkRows;
    bytes += chunk.uncompressedLength();
    mostDistinct = Math.max(mostDistinct, distinct);
    summedDistinct += distinct;
    allCounted &= distinct > 0 || !bounds.mayHaveValues();
    saturated &= distinct <= Math.max(1, chunkRows / SATURATED_ROWS_PER_VALUE);
  }

  /** Takes note of values that no chunk describes. */
  void addUnknown() {
    allBounded = false;
    allCounted = false;
  }

  /**
   * Most writers count no values. But strings that take under a byte a row are codes of a
   * dictionary, and the bits of a code show how many there are. Zero for other chunks.
   */
  private long bySize(Footer.Chunk chunk, Bounds bounds, long chunkRows) {
    double bits = (double) chunk.uncompressedLength() * Byte.SIZE / chunkRows;
    return type.bytes() && !bounds.mayHaveNulls() && bits < Byte.SIZE
        ? Math.round(Math.pow(2, bits))
        : 0;
  }

  ColumnStats stats(long tableRows, boolean ofEveryFile) {
    double averageBytes = Long.BYTES;
    if (type.bytes()) {
      averageBytes = rows == 0 ? GUESSED_STRING_BYTES : STRING_VIEW_BYTES + (double) bytes / rows;
    }
    return new ColumnStats(
        min, max, distinct(tableRows), averageBytes, (ofEveryFile && allBounded) ? true : null);
  }

  private long distinct(long tableRows) {
    if (min instanceof Literal.Exact low && max instanceof Literal.Exact high) {
      long range = (long) (high.value().subtract(low.value()).doubleValue() + 1);
      return Math.max(1, Math.min(range, allCounted ? summedDistinct : tableRows));
    }
    return !allCounted ? 0 : saturated ? mostDistinct : summedDistinct;
  }
}
