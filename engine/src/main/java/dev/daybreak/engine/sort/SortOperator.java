package dev.daybreak.engine.sort;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts its input, and cuts an offset and a limit from it. Ties break on the other columns. */
public final class SortOperator implements BatchStream {
  private final BatchStream input;
  private final Sorter sorter;
  private final BatchGatherer slicer;
  private @Nullable BatchStream sorted;
  private long toSkip;
  private long toEmit;

  public SortOperator(Node.Sort node, BatchStream input, TaskContext task) {
    List<Symbol> layout = node.outputs();
    this.input = withoutHopelessRows(node, input, task);
    sorter = new Sorter(node, Columns.types(layout), RowOrder.total(node.order(), layout), 0, task);
    slicer = new BatchGatherer(layout.size());
    toSkip = node.offset();
    toEmit = node.limit();
  }

  private static BatchStream withoutHopelessRows(
      Node.Sort node, BatchStream input, TaskContext task) {
    if (node.limit() == 0 || node.limit() > Integer.MAX_VALUE - node.offset()) {
      return input;
    }
    int wanted = (int) (node.offset() + node.limit());
    return new TopPerGroupOperator(
        new Node.TopPerGroup(node.input(), List.of(), node.order(), wanted, true), input, task);
  }

  @Override
  public @Nullable Batch next() {
    if (toEmit == 0) {
      return null;
    }
    if (sorted == null) {
      sorted = sorter.sort(input).stream();
    }
    Batch batch = sorted.next();
    while (batch != null && batch.rows() <= toSkip) {
      toSkip -= batch.rows();
      batch = sorted.next();
    }
    if (batch == null) {
      return null;
    }
    int from = (int) toSkip;
    int count = (int) Math.min(batch.rows() - toSkip, toEmit);
    toSkip = 0;
    toEmit -= count;
    return slicer.slice(batch.columns(), from, count);
  }

  @Override
  public void close() {
    sorter.close();
    input.close();
  }
}
