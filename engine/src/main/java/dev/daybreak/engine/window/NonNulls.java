package dev.daybreak.engine.window;

import dev.daybreak.plan.Expr;

/** Steps over only the rows in which a column is not null, for anchors that never go back. */
final class NonNulls {
  /** A position that moves forward, and the number of values before it. */
  private static final class Counter {
    final Lookahead column;
    long position;
    long before;

    Counter(Lookahead column) {
      this.column = column;
    }

    void advance() {
      before += column.isNull(position++) ? 0 : 1;
    }
  }

  private final long rowCount;
  private final Counter atAnchor;
  private final Counter afterTarget;

  NonNulls(OrderedRows rows, Expr value) {
    rowCount = rows.count();
    atAnchor = new Counter(new Lookahead(rows, value));
    afterTarget = new Counter(new Lookahead(rows, value));
  }

  /** The value so many on from the first at or after the anchor: its position, or -1. */
  long step(long anchor, long steps) {
    while (atAnchor.position < anchor) {
      atAnchor.advance();
    }
    long ordinal = atAnchor.before + steps;
    while (afterTarget.before <= ordinal && afterTarget.position < rowCount) {
      afterTarget.advance();
    }
    return afterTarget.before > ordinal ? afterTarget.position - 1 : -1;
  }
}
