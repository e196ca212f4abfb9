package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.WindowCall;

/** One window call. It is asked for every batch in turn, once the {@link Outline} has moved on. */
interface WindowKernel {
  /** The values of the rows from a position. They last until the next call. */
  Column compute(long first, int count);

  /** What it holds beyond its few batches of scratch. */
  default long retainedBytes() {
    return 0;
  }

  static WindowKernel of(WindowCall call, Outline outline) {
    return switch (call.function()) {
      case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST, NTILE ->
          new Ranking(call, outline);
      case LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> new OtherRow(call, outline);
      case AGGREGATE ->
          FrameSize.suits(call, outline)
              ? new FrameSize(call, outline)
              : new FrameAggregate(call, outline);
    };
  }
}
