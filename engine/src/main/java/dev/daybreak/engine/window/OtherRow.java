package dev.daybreak.engine.window;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.expr.Result;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowFunction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The functions that take their value from another row. That row is always a fixed number of steps
 * from an anchor, which is the current row or an end of its frame, and must lie within limits.
 */
final class OtherRow implements WindowKernel {
  private final long steps;
  private final long anchorShift;

  /** Null if the anchor is the current row. */
  private final long @Nullable [] anchors;

  private final long[] starts;
  private final long[] ends;
  private final RowReader values;
  private final RowReader defaults;
  private final @Nullable NonNulls nonNulls;
  private final Result result;
  private final long[] sources = new long[Batch.MAX_ROWS];
  private final int[] found = new int[Batch.MAX_ROWS];
  private final int[] missed = new int[Batch.MAX_ROWS];

  OtherRow(WindowCall call, Outline outline) {
    WindowFunction function = call.function();
    List<Expr> args = call.args();
    boolean offset = function == WindowFunction.LAG || function == WindowFunction.LEAD;
    if (offset) {
      long distance = Counts.atLeast(-Counts.FAR, args.get(1), function + "'s offset");
      long forward = function == WindowFunction.LEAD ? distance : -distance;
      // Forward steps count from the next row, so that the current row's null makes no difference.
      anchorShift = forward > 0 ? 1 : 0;
      steps = forward - anchorShift;
      anchors = null;
      starts = outline.partitions().starts;
      ends = outline.partitions().ends;
    } else {
      Frames frames = outline.frames(call.frame());
      starts = frames.starts;
      ends = frames.ends;
      anchorShift = 0;
      anchors = function == WindowFunction.LAST_VALUE ? ends : starts;
      steps =
          switch (function) {
            case FIRST_VALUE -> 0;
            case LAST_VALUE -> -1;
            default -> Counts.atLeast(-Counts.FAR, args.get(1), "NTH_VALUE's position") - 1;
          };
    }
    Type type = call.output().type();
    OrderedRows rows = outline.rows();
    values = rows.reader(args.subList(0, 1));
    defaults = rows.reader(List.of(offset ? args.get(2) : new Literal.Null(type)));
    boolean currentRow = offset && steps == 0 && anchorShift == 0;
    nonNulls = call.ignoreNulls() && !currentRow ? new NonNulls(rows, args.getFirst()) : null;
    result = new Result(type);
  }

  @Override
  public Column compute(long first, int count) {
    int hits = 0;
    for (int row = 0; row < count; row++) {
      long anchor = anchors == null ? first + row + anchorShift : anchors[row];
      long source = nonNulls == null ? anchor + steps : nonNulls.step(anchor, steps);
      sources[hits] = source;
      found[hits] = row;
      missed[row - hits] = row;
      hits += (int) ((~(source - starts[row]) & (source - ends[row])) >>> 63);
    }
    if (hits == count) {
      return values.pick(sources, count)[0];
    }
    result.start(count);
    if (hits > 0) {
      result.scatter(values.pick(sources, hits)[0], found, hits, false);
    }
    for (int i = 0; i < count - hits; i++) {
      sources[i] = first + missed[i];
    }
    result.scatter(defaults.pick(sources, count - hits)[0], missed, count - hits, false);
    return result.finish();
  }
}
