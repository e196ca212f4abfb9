package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Column;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The waiting rows of one column, for all buckets. Each bucket owns a stretch of {@code stride}
 * cells in the lane's arrays.
 */
abstract sealed class Lane permits NumberLane, StringLane {
  /** A value's low word, a string's length or a dictionary code. */
  long[] cells = {};

  // Invariant: false in every cell that holds no row, so only nulls need be written.
  private boolean @Nullable [] nulls;

  /** Gets ready for a batch's column. Returns false if waiting rows must be flushed first. */
  abstract boolean accept(Column column, int rows);

  /** Called after the flush that {@link #accept} asked for. */
  void changeForm() {}

  /** Copies rows {@code from..to} of the accepted column to their cells. */
  abstract void scatter(int from, int to, int[] buckets, int[] cellOfRow);

  /** Writes and forgets a bucket's rows, which start at the given cell. */
  abstract void encode(int bucket, int cell, int count, BlockOutput out);

  /** The bytes that a bucket holds outside its cells. */
  int textBytes(int bucket) {
    return 0;
  }

  long retainedBytes() {
    return 8L * cells.length + (nulls == null ? 0 : nulls.length);
  }

  /** Moves each bucket's rows to a stretch of another length. */
  void restride(int[] fills, int oldStride, int stride) {
    cells = moved(cells, new long[fills.length * stride], fills, oldStride, stride);
    if (nulls != null) {
      nulls = moved(nulls, new boolean[cells.length], fills, oldStride, stride);
    }
  }

  /** Lets go of what can be made again. No rows are waiting. */
  void trim() {}

  final void scatterNulls(boolean @Nullable [] source, int from, int to, int[] cellOfRow) {
    if (source == null) {
      return;
    }
    boolean[] target = nulls == null ? new boolean[cells.length] : nulls;
    for (int row = from; row < to; row++) {
      if (source[row]) {
        target[cellOfRow[row]] = true;
      }
    }
    nulls = target;
  }

  final boolean isNull(int cell) {
    return nulls != null && nulls[cell];
  }

  final void putForm(int form, int cell, int count, BlockOutput out) {
    out.putForm(form, nulls, cell, count);
  }

  final void forgetNulls(int cell, int count) {
    if (nulls != null) {
      Arrays.fill(nulls, cell, cell + count, false);
    }
  }

  @SuppressWarnings("SuspiciousSystemArraycopy")
  static <A> A moved(A source, A target, int[] fills, int oldStride, int stride) {
    for (int bucket = 0; bucket < fills.length; bucket++) {
      if (fills[bucket] > 0) {
        System.arraycopy(source, bucket * oldStride, target, bucket * stride, fills[bucket]);
      }
    }
    return target;
  }
}
