package dev.daybreak.engine.aggregate;

import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Node;

/** Runs a {@link Node.Aggregate}. */
public final class Aggregation {
  private Aggregation() {}

  /** The node's output. The input is not read until the first batch is asked for. */
  public static BatchStream open(Node.Aggregate node, BatchStream input, TaskContext task) {
    AggregateShape shape = task.once(node, AggregateShape.class, () -> new AggregateShape(node));
    boolean mayRepeatKeys =
        node.partial() && node.calls().stream().allMatch(call -> call.step().writesStates());
    return mayRepeatKeys
        ? new PartialAggregation(shape, input, task)
        : new FinalAggregation(shape, input, task, 0);
  }
}
