package dev.daybreak.engine.column;

import org.jspecify.annotations.Nullable;

/**
 * Views into one array of bytes. They may overlap and lie in any order, so choosing rows copies no
 * text.
 */
@SuppressWarnings("ArrayRecordComponent")
public record StringColumn(byte[] bytes, int[] starts, int[] lengths, boolean @Nullable [] nulls)
    implements Column {
  /** The sum of the first rows' lengths. */
  public long totalBytes(int count) {
    long total = 0;
    for (int row = 0; row < count; row++) {
      total += lengths[row];
    }
    return total;
  }
}
