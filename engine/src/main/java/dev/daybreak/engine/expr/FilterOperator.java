package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.plan.Node;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Keeps the rows that pass, and copies only the columns that are wanted after it. */
public final class FilterOperator implements BatchStream {
  private final BatchStream input;
  private final Predicate predicate;
  private final int[] positions;
  private final Gatherer[] gatherers;
  private final int[] rows = new int[Batch.MAX_ROWS];

  public FilterOperator(Node.Filter node, BatchStream input) {
    this.input = input;
    predicate = Predicate.of(node.conjuncts(), node.input().outputs());
    positions = node.outputs().stream().mapToInt(node.input().outputs()::indexOf).toArray();
    gatherers = new Gatherer[positions.length];
    Arrays.setAll(gatherers, _ -> new Gatherer());
  }

  @Override
  public @Nullable Batch next() {
    for (Batch batch; (batch = input.next()) != null; ) {
      int count = predicate.select(batch, rows);
      if (count > 0) {
        Column[] columns = new Column[positions.length];
        for (int i = 0; i < columns.length; i++) {
          Column column = batch.column(positions[i]);
          columns[i] = count == batch.rows() ? column : gatherers[i].gather(column, rows, count);
        }
        return new Batch(count, columns);
      }
    }
    return null;
  }

  @Override
  public void close() {
    input.close();
  }
}
