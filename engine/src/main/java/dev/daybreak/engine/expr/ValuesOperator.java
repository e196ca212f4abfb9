package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Emits rows of literals. */
public final class ValuesOperator implements BatchStream {
  private final Node.Values node;
  private int emitted;

  public ValuesOperator(Node.Values node) {
    this.node = node;
  }

  @Override
  public @Nullable Batch next() {
    int count = Math.min(Batch.rowsFor(node.outputs().size()), node.rows().size() - emitted);
    if (count == 0) {
      return null;
    }
    List<List<Literal>> rows = node.rows().subList(emitted, emitted + count);
    emitted += count;
    Column[] columns = new Column[node.outputs().size()];
    Arrays.setAll(
        columns,
        i ->
            Constants.column(
                node.outputs().get(i).type(), rows.stream().map(row -> row.get(i)).toList()));
    return new Batch(count, columns);
  }

  @Override
  public void close() {}
}
