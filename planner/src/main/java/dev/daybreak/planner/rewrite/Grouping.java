package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An aggregate's keys and arguments as expressions of the first node below its projections.
 *
 * @param args for each call
 */
record Grouping(Node.Aggregate aggregate, Node source, List<Expr> keys, List<List<Expr>> args) {
  static Grouping of(Node.Aggregate node) {
    Grouping grouping =
        new Grouping(
            node,
            node.input(),
            List.copyOf(node.keys()),
            node.calls().stream().map(call -> List.<Expr>copyOf(call.args())).toList());
    // Writing out several levels of calls could multiply them.
    while (grouping.source instanceof Node.Project project
        && (grouping.onlyPicks() || project.exprs().stream().noneMatch(Call.class::isInstance))) {
      grouping = grouping.over(project.input(), project.exprs());
    }
    return grouping;
  }

  private boolean onlyPicks() {
    return Stream.concat(keys.stream(), allArgs().stream()).noneMatch(Call.class::isInstance);
  }

  /** In terms of another node, given the value of each of the source's columns there. */
  Grouping over(Node other, List<? extends Expr> values) {
    UnaryOperator<List<Expr>> moved =
        exprs -> Simplifier.simplify(Exprs.substitute(exprs, source.outputs(), values));
    return new Grouping(aggregate, other, moved.apply(keys), args.stream().map(moved).toList());
  }

  List<Expr> allArgs() {
    return args.stream().flatMap(List::stream).toList();
  }

  /**
   * The states of the calls for each group of the rows, which have the arguments' columns.
   *
   * @param making the first of the {@link AggregateSteps}
   */
  Node states(Node rows, List<? extends Expr> by, List<AggregateCall> making, Ids ids) {
    List<Expr> exprs = Nodes.<Expr>concat(by, allArgs()).stream().distinct().toList();
    Map<Symbol, Expr> added = new LinkedHashMap<>();
    List<Symbol> columns = exprs.stream().map(expr -> Joins.column(expr, added, ids)).toList();
    Function<Expr, Symbol> columnOf = expr -> columns.get(exprs.indexOf(expr));
    List<AggregateCall> calls = new ArrayList<>();
    for (int i = 0; i < making.size(); i++) {
      AggregateCall call = making.get(i);
      List<Symbol> read = args.get(i).stream().map(columnOf).toList();
      calls.add(
          new AggregateCall(
              call.output(), call.function(), read, call.argTypes(), false, call.step()));
    }
    return new Node.Aggregate(
        Nodes.extend(rows, added), by.stream().map(columnOf).toList(), calls, false);
  }
}
