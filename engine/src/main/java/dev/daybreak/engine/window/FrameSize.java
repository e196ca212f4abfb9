package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.WindowCall;

/** A COUNT that skips no row, which is the distance between the ends of its frame. */
final class FrameSize implements WindowKernel {
  private final Frames frames;
  private final long[] values = new long[Batch.MAX_ROWS];

  FrameSize(WindowCall call, Outline outline) {
    frames = outline.frames(call.frame());
  }

  /** Not so in a piece of a partition, if the frame reaches rows that are elsewhere. */
  static boolean suits(WindowCall call, Outline outline) {
    return call.aggregate() == AggregateFunction.COUNT
        && outline.rows().haveNoNull(call.args())
        && !outline.surroundings().carried().contains(call);
  }

  @Override
  public Column compute(long first, int count) {
    for (int row = 0; row < count; row++) {
      values[row] = frames.ends[row] - frames.starts[row];
    }
    return new LongColumn(values, null);
  }
}
