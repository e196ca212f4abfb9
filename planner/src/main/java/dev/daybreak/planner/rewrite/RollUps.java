package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.List;

/** Computes grouping sets from the groups of all their keys, so that only those are repeated. */
public final class RollUps {
  private RollUps() {}

  public static Node rewrite(Node node, Ids ids) {
    if (!(node instanceof Node.Aggregate aggregate)
        || aggregate.calls().stream().anyMatch(AggregateCall::distinct)) {
      return node;
    }
    Grouping grouping = Grouping.of(aggregate);
    List<Node> branches = setsAndFillers(grouping.source());
    if (branches.isEmpty()) {
      return node;
    }
    var expand = (Node.Expand) branches.getFirst();
    List<Grouping> sets =
        expand.projections().stream().map(values -> grouping.over(expand.input(), values)).toList();
    List<Symbol> finest =
        List.copyOf(Exprs.symbols(sets.stream().flatMap(set -> set.keys().stream()).toList()));
    if (finest.isEmpty() || sets.stream().map(Grouping::args).distinct().count() > 1) {
      return node;
    }

    List<AggregateCall> making = AggregateSteps.of(aggregate.calls(), ids).first();
    Node groups = sets.getFirst().states(expand.input(), finest, making, ids);
    List<List<Expr>> projections =
        sets.stream().map(set -> Nodes.<Expr>concat(set.keys(), outputs(making))).toList();
    List<Node> inputs = new ArrayList<>();
    inputs.add(new Node.Expand(groups, symbolsLike(projections.getFirst(), ids), projections));
    for (Node filler : branches.subList(1, branches.size())) {
      Grouping own = grouping.over(filler, filler.outputs());
      inputs.add(
          own.states(filler, own.keys(), AggregateSteps.of(aggregate.calls(), ids).first(), ids));
    }
    AggregateSteps steps = AggregateSteps.of(aggregate.calls(), ids);
    List<Symbol> layout = Nodes.concat(aggregate.keys(), outputs(steps.first()));
    Node states =
        inputs.size() == 1
            ? new Node.Expand(groups, layout, projections)
            : new Node.Union(inputs, layout);
    return new Node.Aggregate(states, aggregate.keys(), steps.second(), false);
  }

  /**
   * The same for the lower level of a {@linkplain DistinctAggregates DISTINCT aggregate}, whose
   * value is a key of every set. Rows then move once, by that value, and all sets are made where
   * they lie. A filler is grouped apart, so its group, whose value is null, may come twice.
   */
  static Node ofDistinctValues(Node.Aggregate lower, Ids ids) {
    Grouping grouping = Grouping.of(lower);
    List<Node> branches = setsAndFillers(grouping.source());
    if (branches.size() < 2) {
      return rewrite(lower, ids);
    }
    List<Node> groups = new ArrayList<>();
    for (Node branch : branches) {
      Grouping own = grouping.over(branch, branch.outputs());
      List<AggregateCall> making = AggregateSteps.of(lower.calls(), ids).first();
      groups.add(rewrite(own.states(branch, own.keys(), making, ids), ids));
    }
    return new Node.Union(groups, lower.outputs());
  }

  /**
   * The rows that are repeated for each set, and any that give the empty sets a group when there
   * are no others. Empty if these are not the rows of grouping sets.
   */
  private static List<Node> setsAndFillers(Node rows) {
    List<Node> branches = rows instanceof Node.Union union ? union.inputs() : List.of(rows);
    return branches.getFirst() instanceof Node.Expand
            && branches.stream().skip(1).allMatch(Node.Values.class::isInstance)
        ? branches
        : List.of();
  }

  private static List<Symbol> outputs(List<AggregateCall> calls) {
    return calls.stream().map(AggregateCall::output).toList();
  }

  private static List<Symbol> symbolsLike(List<Expr> exprs, Ids ids) {
    return exprs.stream().map(expr -> ids.symbol("expr", expr.type())).toList();
  }
}
