package dev.daybreak.engine.join;

import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Node;

/** Runs a {@link Node.Join}. No input is read until the first batch is asked for. */
public final class Joins {
  private Joins() {}

  /** Joins inputs of any size. */
  public static BatchStream open(
      Node.Join join, BatchStream left, BatchStream right, TaskContext task) {
    return new HashJoin(join, left, right, task, 0, !join.keys().isEmpty());
  }

  /** Joins with a table that was built for the same node, and that other tasks may be using. */
  public static BatchStream probe(
      Node.Join join, BatchStream left, JoinTable table, TaskContext task) {
    return new Probe(join, left, table, task, null);
  }
}
