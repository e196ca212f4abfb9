package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.ColumnPruning;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.planner.cost.Costs;
import dev.daybreak.planner.cost.Estimator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds out a little about a window's input from a second scan, which may spare it a move. */
final class Rescans {
  /** Every worker gets a copy of the result, and should find it in a cache. */
  private static final double MAX_ROWS = 1 << 18;

  /** Above the limit of {@link JoinedTotals}, which turns a join into a window. */
  private static final double MIN_REDUCTION = 100;

  private final Estimator estimator;
  private final Ids ids;

  Rescans(Estimator estimator, Ids ids) {
    this.estimator = estimator;
    this.ids = ids;
  }

  /** Whether so many rows for each group of the window's input are few enough to be copied. */
  boolean areFew(Node.Window window, List<Symbol> keys, long rowsOfGroup) {
    return estimator.of(window.input()).groups(keys) * (double) rowsOfGroup
        <= Math.min(MAX_ROWS, estimator.rows(window) / MIN_REDUCTION);
  }

  /**
   * An operator over some columns of the window's input. Null if those cannot come from a scan, or
   * that would cost more than the window.
   */
  @Nullable Node ifCheaper(Node.Window window, List<Symbol> columns, UnaryOperator<Node> operator) {
    if (!(again(window.input()) instanceof Node rows) || !rows.outputs().containsAll(columns)) {
      return null;
    }
    Node whole = operator.apply(Nodes.select(rows, columns.stream().distinct().toList()));
    Node pruned = ColumnPruning.apply(whole, whole.outputs());
    Costs costs = new Costs(estimator);
    return costs.micros(pruned) < costs.micros(window) - costs.micros(window.input())
        ? pruned
        : null;
  }

  /** The same rows from another scan, without the columns that windows give. */
  private @Nullable Node again(Node node) {
    if (node instanceof Node.Scan scan) {
      // Text files have no statistics, and parsing them again costs more than a sort.
      return estimator.table(scan).stats().isEmpty()
          ? null
          : new Node.Scan(
              ids.fresh(), scan.table(), scan.columns(), scan.filters(), scan.outputs());
    }
    if (!(node instanceof Node.Project
            || node instanceof Node.Filter
            || node instanceof Node.Window)
        || !(again(((Node.Unary) node).input()) instanceof Node input)) {
      return null;
    }
    return switch (node) {
      case Node.Project project -> {
        List<Symbol> kept = within(project.outputs(), project.exprs(), input);
        yield new Node.Project(input, kept, Nodes.pick(project.exprs(), project.outputs(), kept));
      }
      case Node.Filter filter ->
          filter.conjuncts().stream().allMatch(test -> Exprs.within(test, input))
              ? new Node.Filter(
                  input, filter.conjuncts(), within(filter.outputs(), filter.outputs(), input))
              : null;
      default -> input;
    };
  }

  private static List<Symbol> within(List<Symbol> columns, List<? extends Expr> values, Node rows) {
    return columns.stream()
        .filter(column -> Exprs.within(values.get(columns.indexOf(column)), rows))
        .toList();
  }
}
