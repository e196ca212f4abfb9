package dev.daybreak.engine.exchange;

import dev.daybreak.engine.aggregate.Aggregation;
import dev.daybreak.engine.block.BlockReader;
import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.block.BlockWriter;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.sort.TopPerGroupOperator;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Type;
import java.util.List;

/** Combines blocks that a partial aggregate, or a partial top, gave into rows of the same form. */
public final class StateMerger {
  private final Node root;
  private final List<Type> types;

  public StateMerger(Node root) {
    this.root = root;
    types = Columns.types(root.outputs());
  }

  /** Writes the blocks' rows, with each key's combined, as bucket 0. */
  public void rewrite(BlockSource blocks, BlockSink to, TaskContext task) {
    int[] oneBucket = new int[Batch.MAX_ROWS];
    try (BatchStream groups = merged(blocks, task);
        var writer = new BlockWriter(types, 1, to, task)) {
      for (Batch batch = groups.next(); batch != null; batch = groups.next()) {
        writer.write(batch, oneBucket);
      }
      writer.flush();
    }
  }

  BatchStream merged(BlockSource blocks, TaskContext task) {
    BatchStream rows = new BlockReader(types, blocks, task);
    return root instanceof Node.TopPerGroup top
        ? new TopPerGroupOperator(
            task.once(
                this,
                Node.TopPerGroup.class,
                () ->
                    new Node.TopPerGroup(
                        top.input(), top.partition(), top.order(), top.limit(), false)),
            rows,
            task)
        : Aggregation.merge((Node.Aggregate) root, rows, task);
  }
}
