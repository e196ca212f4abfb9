package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.plan.Node;
import org.jspecify.annotations.Nullable;

/** Computes new columns. Those that only pass through are not copied. */
public final class ProjectOperator implements BatchStream {
  private final BatchStream input;
  private final Projection projection;

  public ProjectOperator(Node.Project node, BatchStream input) {
    this.input = input;
    projection = new Projection(node.exprs(), node.input().outputs());
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = input.next();
    return batch == null ? null : projection.apply(batch);
  }

  @Override
  public void close() {
    input.close();
  }
}
