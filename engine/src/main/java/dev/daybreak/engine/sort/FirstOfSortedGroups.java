package dev.daybreak.engine.sort;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first rows of each group, by way of a sort, for groups that do not fit in memory. */
final class FirstOfSortedGroups implements BatchStream {
  private final Sorter sorter;
  private final BatchStream input;
  private final RowOrder byGroup;
  private final int limit;
  private final RowBuffer previous;
  private final BatchGatherer gatherer;
  private final int[] rows = new int[Batch.MAX_ROWS];
  private @Nullable BatchStream sorted;
  private long seenInGroup;

  /** Reads {@code first} at once, and {@code rest} later. It closes neither. */
  FirstOfSortedGroups(
      Node.TopPerGroup node, BatchStream first, BatchStream rest, TaskContext task) {
    List<Symbol> layout = node.outputs();
    RowOrder order = RowOrder.total(RowOrder.grouped(node.partition(), node.order()), layout);
    sorter = new Sorter(node, Columns.types(layout), order, node.partition().size(), task);
    input = rest;
    byGroup = RowOrder.of(RowOrder.grouped(node.partition(), List.of()), layout);
    limit = node.limit();
    previous = new RowBuffer(Columns.types(layout));
    gatherer = new BatchGatherer(layout.size());
    for (Batch batch = first.next(); batch != null; batch = first.next()) {
      sorter.add(batch);
    }
  }

  @Override
  public @Nullable Batch next() {
    if (sorted == null) {
      sorted = sorter.sort(input).stream();
    }
    for (Batch batch = sorted.next(); batch != null; batch = sorted.next()) {
      Column[] columns = batch.columns();
      int count = 0;
      for (int row = 0; row < batch.rows(); row++) {
        boolean sameGroup =
            row > 0
                ? byGroup.compare(columns, row - 1, columns, row) == 0
                : seenInGroup > 0 && byGroup.compare(previous.columns(), 0, columns, 0) == 0;
        seenInGroup = sameGroup ? seenInGroup + 1 : 1;
        rows[count] = row;
        count += seenInGroup <= limit ? 1 : 0;
      }
      previous.clear();
      previous.appendRows(batch, new int[] {batch.rows() - 1}, 1);
      if (count > 0) {
        return gatherer.gather(columns, rows, count);
      }
    }
    return null;
  }

  @Override
  public void close() {
    sorter.close();
  }
}
