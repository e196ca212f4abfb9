package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.planner.cost.Alternatives;
import dev.daybreak.planner.cost.Estimator;
import dev.daybreak.planner.cost.Safety;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Aggregates a side of a join before the join, by the columns that are still needed, where that is
 * clearly cheaper. The aggregate above merges each state once for every row that it has matched, so
 * no key has to be unique.
 */
public final class EarlyAggregates {
  /** Estimates are rough, and the rewritten plan has one more stage. */
  private static final double MAX_COST_SHARE = 0.7;

  private final Grouping grouping;
  private final Estimator estimator;
  private final Ids ids;
  private final AggregateSteps steps;
  private final Set<Symbol> argColumns;

  private EarlyAggregates(Grouping grouping, Estimator estimator, Ids ids) {
    this.grouping = grouping;
    this.estimator = estimator;
    this.ids = ids;
    steps = AggregateSteps.of(grouping.aggregate().calls(), ids);
    argColumns = Exprs.symbols(grouping.allArgs());
  }

  public static Node rewrite(Node node, Estimator estimator, Ids ids) {
    return node instanceof Node.Aggregate aggregate
            && aggregate.calls().stream().noneMatch(call -> call.function().joinsStrings())
        ? new EarlyAggregates(Grouping.of(aggregate), estimator, ids).cheapest()
        : node;
  }

  private Node cheapest() {
    Node.Aggregate written = grouping.aggregate();
    Alternatives costs = new Alternatives(estimator);
    return below(grouping.source(), Exprs.symbols(grouping.keys())).stream()
        .map(this::merged)
        .min(Comparator.comparingDouble(costs::nanos))
        .filter(best -> costs.nanos(best) < MAX_COST_SHARE * costs.nanos(written))
        .orElse(written);
  }

  private Node merged(Node states) {
    List<Symbol> keys = grouping.aggregate().keys();
    Node input =
        new Node.Project(
            states, withStates(keys), Nodes.concat(grouping.keys(), withStates(List.of())));
    return new Node.Aggregate(input, keys, steps.second(), false);
  }

  /**
   * Every form of the node, with the needed columns and the states, that aggregates a join's side.
   */
  private List<Node> below(Node node, Set<Symbol> needed) {
    List<Symbol> kept = node.outputs().stream().filter(needed::contains).toList();
    return switch (node) {
      case Node.Join join ->
          Stream.of(join, Joins.flipped(join))
              .filter(
                  way -> way.kind().mayCopyRight() && way.left().outputs().containsAll(argColumns))
              .flatMap(way -> onTheLeft(way, kept))
              .toList();
      case Node.Filter filter ->
          below(filter.input(), with(kept, filter.conjuncts())).stream()
              .<Node>map(input -> new Node.Filter(input, filter.conjuncts(), withStates(kept)))
              .toList();
      case Node.Project project when project.input().outputs().containsAll(argColumns) -> {
        List<Expr> exprs = Nodes.pick(project.exprs(), project.outputs(), kept);
        List<Expr> values = Nodes.concat(exprs, withStates(List.of()));
        yield below(project.input(), Exprs.symbols(exprs)).stream()
            .<Node>map(input -> new Node.Project(input, withStates(kept), values))
            .toList();
      }
      default -> List.of();
    };
  }

  private Stream<Node> onTheLeft(Node.Join join, List<Symbol> kept) {
    Node side = join.left();
    Set<Symbol> needed = with(kept, Joins.conditions(join));
    List<Node> forms = new ArrayList<>(below(side, needed));
    List<Symbol> keys = side.outputs().stream().filter(needed::contains).toList();
    // The arguments are now also computed for rows that the join drops.
    if (!keys.isEmpty()
        && grouping.allArgs().stream()
            .allMatch(arg -> Safety.cannotFail(arg, estimator.of(side)))) {
      forms.add(grouping.states(side, keys, steps.first(), ids));
    }
    return forms.stream()
        .map(
            left ->
                new Node.Join(
                    join.kind(),
                    left,
                    join.right(),
                    join.keys(),
                    join.residual(),
                    withStates(kept)));
  }

  private List<Symbol> withStates(List<Symbol> columns) {
    return Nodes.concat(columns, steps.first().stream().map(AggregateCall::output).toList());
  }

  private static Set<Symbol> with(List<Symbol> columns, List<Expr> exprs) {
    return Exprs.symbols(Nodes.concat(columns, exprs));
  }
}
