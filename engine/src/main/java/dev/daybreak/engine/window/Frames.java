package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.plan.WindowCall.Bound;
import dev.daybreak.plan.WindowCall.Frame;
import dev.daybreak.plan.WindowCall.Side;
import java.util.Objects;

/**
 * The frame of each row of the batch, as positions within its partition. Invariant: neither starts
 * nor ends ever go down from one row to the next, and no end is before its start.
 */
final class Frames {
  /** Finds one end of each row's frame. */
  @FunctionalInterface
  interface Edge {
    void find(long first, int count, long[] positions);
  }

  final long[] starts = new long[Batch.MAX_ROWS];

  /** Exclusive. */
  final long[] ends = new long[Batch.MAX_ROWS];

  private final Edge start;
  private final Edge end;

  Frames(Frame frame, Outline outline) {
    start = edge(frame.rows(), frame.start(), false, outline);
    end = edge(frame.rows(), frame.end(), true, outline);
  }

  void advance(long first, int count) {
    start.find(first, count, starts);
    end.find(first, count, ends);
    for (int row = 0; row < count; row++) {
      ends[row] = Math.max(starts[row], ends[row]);
    }
  }

  private static Edge edge(boolean byRows, Bound bound, boolean isEnd, Outline outline) {
    Runs partitions = outline.partitions();
    return switch (bound.side()) {
      case UNBOUNDED_PRECEDING -> copyOf(partitions.starts);
      case UNBOUNDED_FOLLOWING -> copyOf(partitions.ends);
      case CURRENT_ROW ->
          byRows
              ? shifted(isEnd ? 1 : 0, partitions)
              : copyOf(isEnd ? outline.peers().ends : outline.peers().starts);
      case PRECEDING, FOLLOWING -> {
        if (!byRows) {
          yield new RangeEdge(bound, isEnd, outline);
        }
        long offset = Counts.atLeast(0, Objects.requireNonNull(bound.offset()), "A ROWS offset");
        yield shifted(
            (bound.side() == Side.PRECEDING ? -offset : offset) + (isEnd ? 1 : 0), partitions);
      }
    };
  }

  private static Edge copyOf(long[] source) {
    return (_, count, positions) -> System.arraycopy(source, 0, positions, 0, count);
  }

  private static Edge shifted(long shift, Runs partitions) {
    return (first, count, positions) -> {
      for (int row = 0; row < count; row++) {
        positions[row] =
            Math.min(Math.max(first + row + shift, partitions.starts[row]), partitions.ends[row]);
      }
    };
  }
}
