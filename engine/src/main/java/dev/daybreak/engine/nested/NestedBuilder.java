package dev.daybreak.engine.nested;

import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.text.TextWriter;
import java.util.Arrays;

/** Builds a column of nested values a row at a time, in arrays that it reuses. */
public final class NestedBuilder extends NestedWriter {
  private int[] starts = new int[1];
  private int[] lengths = new int[1];
  private boolean[] nulls = new boolean[1];
  private boolean anyNull;
  private int rows;
  private int rowStart;

  public NestedBuilder() {}

  /** The buffer sets the limit of a column's bytes, and tells of their growth. */
  public NestedBuilder(TextWriter buffer) {
    super(buffer);
  }

  /** Starts a column. The last one is then no longer valid. */
  public void start() {
    buffer().clear();
    rows = 0;
    rowStart = 0;
    anyNull = false;
  }

  /** Ends a row, to which one whole value or one null has been added. */
  public void endRow() {
    if (rows == starts.length) {
      starts = Arrays.copyOf(starts, 2 * rows);
      lengths = Arrays.copyOf(lengths, 2 * rows);
      nulls = Arrays.copyOf(nulls, 2 * rows);
    }
    TextWriter out = buffer();
    nulls[rows] = out.bytes()[rowStart] == Tags.NULL;
    if (nulls[rows]) {
      anyNull = true;
      out.truncate(rowStart);
    }
    starts[rows] = rowStart;
    lengths[rows++] = out.size() - rowStart;
    rowStart = out.size();
  }

  public StringColumn finish() {
    return new StringColumn(buffer().bytes(), starts, lengths, anyNull ? nulls : null);
  }
}
