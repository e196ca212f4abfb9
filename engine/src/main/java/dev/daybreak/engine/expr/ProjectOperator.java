package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Node;
import org.jspecify.annotations.Nullable;

/** Computes new columns. Those that only pass through are not copied. */
public final class ProjectOperator implements BatchStream {
  private final BatchStream input;
  private final Projection projection;
  private final BatchGatherer slicer;
  private @Nullable Batch current;
  private int from;

  /** Halved whenever the strings made for that many rows are too long. */
  private int rowsAtOnce = Batch.MAX_ROWS;

  public ProjectOperator(Node.Project node, BatchStream input) {
    this.input = input;
    projection = new Projection(node.exprs(), node.input().outputs());
    slicer = new BatchGatherer(node.input().outputs().size());
  }

  @Override
  public @Nullable Batch next() {
    if (current == null || from == current.rows()) {
      current = input.next();
      from = 0;
    }
    while (current != null) {
      int count = Math.min(rowsAtOnce, current.rows() - from);
      try {
        Batch projected = projection.apply(slicer.slice(current.columns(), from, count));
        from += count;
        return projected;
      } catch (JobException e) {
        if (e.code() != ErrorCode.LIMIT_EXCEEDED || count == 1) {
          throw e;
        }
        rowsAtOnce = count / 2;
      }
    }
    return null;
  }

  @Override
  public void close() {
    input.close();
  }
}
