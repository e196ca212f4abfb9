package dev.daybreak.planner.stage;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import java.util.List;

/** Stores each level of a recursive query, and makes the next from it unless it is empty. */
record RecursionLevels(Cutter cutter, Distributor distributor) {
  Flow visit(Node.Recursion node) {
    if (!(node.current() instanceof Node.Read level && cutter.input(level).shared())) {
      Flow rows = distributor.visit(node.current());
      Node current =
          rows.isWaiting() ? rows.node() : cutter.cut(rows, cutter.sinkBy(List.of(), 0), true);
      return Flow.waiting(at(node, current, node.earlier()));
    }
    if (!cutter.isComplete(level)) {
      return Flow.waiting(node);
    }
    List<Node> levels = Nodes.concat(node.earlier(), List.of(level));
    if (cutter.summary(level).rows() == 0) {
      return distributor.visit(new Node.Union(levels, node.outputs()));
    }
    if (levels.size() > node.mostLevels()) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "A recursive query has more than %d levels. If it has no cycle, write MAX RECURSION LEVEL and a number before its AS."
              .formatted(node.mostLevels()));
    }
    Node next =
        Nodes.rewrite(
            cutter.readAgain(node.next()),
            each ->
                each instanceof Node.Use use && use.id() == node.id()
                    ? Nodes.select(cutter.again(level), use.outputs())
                    : each);
    // Every level has the same symbols. A projection would claim that they keep their values.
    return visit(at(node, new Node.Union(List.of(next), level.outputs()), levels));
  }

  private static Node.Recursion at(Node.Recursion node, Node current, List<Node> earlier) {
    return new Node.Recursion(
        node.id(), current, node.next(), earlier, node.mostLevels(), node.outputs());
  }
}
