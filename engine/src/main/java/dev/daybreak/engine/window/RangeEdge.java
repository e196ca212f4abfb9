package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowCall.Bound;
import dev.daybreak.plan.WindowCall.Side;
import java.util.List;
import java.util.Objects;

/** An end of a RANGE frame that lies a distance from the row's key. It only ever moves forward. */
final class RangeEdge implements Frames.Edge {
  private final SortKey key;
  private final boolean isEnd;
  private final boolean real;
  private final Runs partitions;
  private final RowReader current;
  private final Lookahead ahead;
  private final Int128 distance = new Int128();
  private final Int128 target = new Int128();
  private final double realDistance;
  private long position;

  RangeEdge(Bound bound, boolean isEnd, Outline outline) {
    this.isEnd = isEnd;
    key = outline.order().getFirst();
    real = key.symbol().type().floating();
    partitions = outline.partitions();
    current = outline.rows().reader(List.of(key.symbol()));
    ahead = new Lookahead(outline.rows(), key.symbol());
    Literal offset = Objects.requireNonNull(bound.offset());
    double size =
        switch (offset) {
          case Literal.Exact exact -> distance.set(exact.value()).toBigInteger().doubleValue();
          case Literal.Real number -> number.value();
          default -> Double.NaN;
        };
    if (!(size >= 0 && Double.isFinite(size))) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT, "A RANGE offset must be finite, and not negative or null.");
    }
    boolean downward = (bound.side() == Side.PRECEDING) != key.descending();
    realDistance = downward ? -size : size;
    if (downward) {
      distance.negate();
    }
  }

  @Override
  public void find(long first, int count, long[] positions) {
    Column keys = current.range(first, count)[0];
    // An end passes the rows that equal its target, and a start stops at them.
    int passed = isEnd ? 1 : 0;
    for (int row = 0; row < count; row++) {
      boolean isNull = keys.isNull(row);
      aimFrom(keys, row);
      position = Math.max(position, partitions.starts[row]);
      while (position < partitions.ends[row] && compareWithTarget(isNull) < passed) {
        position++;
      }
      positions[row] = position;
    }
  }

  private void aimFrom(Column keys, int row) {
    if (real) {
      double value = Reals.value(Int128.low(keys, row)) + realDistance;
      boolean single = key.symbol().type().equals(Type.FLOAT);
      target.set(Reals.ordered(Reals.bits((single ? (float) value : value) + 0.0)));
    } else if (!target.set(keys, row).add(distance)) {
      target.set(distance.signum() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE, 0);
    }
  }

  /** Negative if the row at the edge comes before the target. A null row's target is null. */
  private int compareWithTarget(boolean nullTarget) {
    int row = ahead.seek(position);
    Column column = ahead.column();
    if (nullTarget || column.isNull(row)) {
      int order = Boolean.compare(column.isNull(row), nullTarget);
      return key.nullsFirst() ? -order : order;
    }
    long low = Int128.low(column, row);
    int order =
        real
            ? Long.compare(Reals.ordered(low), target.low())
            : Int128.compare(Int128.high(column, row), low, target.high(), target.low());
    return key.descending() ? -order : order;
  }
}
