package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.Collections;
import java.util.List;

/**
 * Below a DISTINCT or a MIN, a side of a cross join that gives no column matters only by having a
 * row. The outer values of a subquery are found so, before the key that follows it joins the
 * tables.
 */
public final class UnreadSides {
  private UnreadSides() {}

  /** The columns must have been pruned. */
  public static Node rewrite(Node node, Ids ids) {
    return node instanceof Node.Aggregate distinct
            && distinct.calls().stream().allMatch(call -> call.function() == AggregateFunction.MIN)
        ? Nodes.withInput(distinct, withFewerRepeats(distinct.input(), ids))
        : node;
  }

  private static Node withFewerRepeats(Node node, Ids ids) {
    return switch (node) {
      case Node.Join join when join.kind() == JoinKind.INNER ->
          Nodes.mapInputs(join, side -> oneRowIfUnread(withFewerRepeats(side, ids), ids));
      case Node.Filter filter
          when filter.input() instanceof Node.Join join
              && Nodes.inputs(join).stream().anyMatch(side -> isOnlyTested(side, join, filter)) -> {
        List<Node> sides =
            Nodes.inputs(join).stream()
                .map(
                    side ->
                        isOnlyTested(side, join, filter)
                            ? new Node.Filter(side, filter.conjuncts(), List.of())
                            : side)
                .toList();
        yield withFewerRepeats(
            new Node.Join(
                join.kind(),
                sides.getFirst(),
                sides.getLast(),
                List.of(),
                List.of(),
                filter.outputs()),
            ids);
      }
      case Node.Join _, Node.Filter _, Node.Project _, Node.Unnest _ ->
          Nodes.mapInputs(node, input -> withFewerRepeats(input, ids));
      default -> node;
    };
  }

  /** Whether the filter alone reads that side of a cross join, and reads no other. */
  private static boolean isOnlyTested(Node side, Node.Join join, Node.Filter filter) {
    return join.kind() == JoinKind.INNER
        && join.keys().isEmpty()
        && join.residual().isEmpty()
        && Collections.disjoint(filter.outputs(), side.outputs())
        && filter.conjuncts().stream()
            .allMatch(each -> Exprs.within(each, side) && !Failures.mayReject(each));
  }

  private static Node oneRowIfUnread(Node side, Ids ids) {
    if (!side.outputs().isEmpty()) {
      return side;
    }
    Symbol rows = ids.symbol("rows", Type.BIGINT);
    var count = AggregateCall.of(rows, AggregateFunction.COUNT, List.of(), false);
    return new Node.Filter(
        new Node.Aggregate(side, List.of(), List.of(count), false),
        List.of(Exprs.test(Function.GREATER, rows, Literal.of(Type.BIGINT, 0))),
        List.of());
  }
}
