package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.plan.Node;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Emits each batch once for every projection. */
public final class ExpandOperator implements BatchStream {
  private final BatchStream input;
  private final List<Projection> projections;
  private @Nullable Batch batch;
  private int emitted;

  public ExpandOperator(Node.Expand node, BatchStream input) {
    this.input = input;
    projections =
        node.projections().stream()
            .map(exprs -> new Projection(exprs, node.input().outputs()))
            .toList();
  }

  @Override
  public @Nullable Batch next() {
    if (batch == null || emitted == projections.size()) {
      batch = input.next();
      emitted = 0;
    }
    return batch == null ? null : projections.get(emitted++).apply(batch);
  }

  @Override
  public void close() {
    input.close();
  }
}
