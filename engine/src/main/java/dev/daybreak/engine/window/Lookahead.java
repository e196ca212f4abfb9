package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.plan.Expr;
import java.util.List;

/** Reads one column a row at a time, mostly forward. */
final class Lookahead {
  private final RowReader reader;
  private final long rowCount;
  private final int batchRows;
  private Column column = new LongColumn(new long[0], null);
  private long first;
  private int count;

  Lookahead(OrderedRows rows, Expr expr) {
    reader = rows.reader(List.of(expr));
    rowCount = rows.count();
    batchRows = rows.batchRows();
  }

  /** Returns the row of {@link #column} that has a position. */
  int seek(long position) {
    if (position < first || position >= first + count) {
      first = position;
      count = (int) Math.min(batchRows, rowCount - position);
      column = reader.range(first, count)[0];
    }
    return (int) (position - first);
  }

  Column column() {
    return column;
  }

  boolean isNull(long position) {
    int row = seek(position);
    return column.isNull(row);
  }
}
