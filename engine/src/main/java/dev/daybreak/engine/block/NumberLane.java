package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.StageSummary;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A lane of fixed-width values. It keeps their bounds. */
final class NumberLane extends Lane {
  private Column source = Columns.nulls(Type.BIGINT);
  private long @Nullable [] high;
  private long least = Long.MAX_VALUE;
  private long greatest = Long.MIN_VALUE;

  /** Bounds of all that was encoded, with nulls counted as zero. */
  StageSummary.Bounds bounds() {
    return high != null ? StageSummary.Bounds.UNKNOWN : new StageSummary.Bounds(least, greatest);
  }

  @Override
  boolean accept(Column column, int rows) {
    source = column;
    if (column instanceof WideColumn && high == null) {
      high = new long[cells.length];
      for (int cell = 0; cell < cells.length; cell++) {
        high[cell] = cells[cell] >> 63;
      }
    }
    return true;
  }

  @Override
  void scatter(int from, int to, int[] buckets, int[] cellOfRow) {
    scatterNulls(source.nulls(), from, to, cellOfRow);
    if (source instanceof WideColumn wide) {
      scatter(wide.low(), from, to, cellOfRow, cells);
      scatter(wide.high(), from, to, cellOfRow, Objects.requireNonNull(high));
      return;
    }
    long[] values = ((LongColumn) source).values();
    scatter(values, from, to, cellOfRow, cells);
    for (int row = from; high != null && row < to; row++) {
      high[cellOfRow[row]] = values[row] >> 63;
    }
  }

  private static void scatter(long[] values, int from, int to, int[] cellOfRow, long[] target) {
    for (int row = from; row < to; row++) {
      target[cellOfRow[row]] = values[row];
    }
  }

  @Override
  void encode(int bucket, int cell, int count, BlockOutput out) {
    long[] highWords = high != null && needsHigh(high, cell, count) ? high : null;
    putForm(highWords == null ? BlockFormat.NARROW : BlockFormat.WIDE, cell, count, out);
    out.putIntegers(cells, cell, count);
    least = Math.min(least, out.least());
    greatest = Math.max(greatest, out.greatest());
    if (highWords != null) {
      out.putIntegers(highWords, cell, count);
    }
    forgetNulls(cell, count);
  }

  private boolean needsHigh(long[] highWords, int cell, int count) {
    long difference = 0;
    for (int i = cell; i < cell + count; i++) {
      difference |= highWords[i] ^ (cells[i] >> 63);
    }
    return difference != 0;
  }

  @Override
  long retainedBytes() {
    return super.retainedBytes() + (high == null ? 0 : 8L * high.length);
  }

  @Override
  void restride(int[] fills, int oldStride, int stride) {
    super.restride(fills, oldStride, stride);
    if (high != null) {
      high = moved(high, new long[cells.length], fills, oldStride, stride);
    }
  }
}
