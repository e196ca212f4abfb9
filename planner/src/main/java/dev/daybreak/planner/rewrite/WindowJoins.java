package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.AggregateCall;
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
import org.jspecify.annotations.Nullable;

/**
 * Turns a window with few {@linkplain PeerTotals groups of peers} into a join to a second scan's
 * totals. The rows of {@code x / sum(x) OVER (PARTITION BY country)} then neither move nor are
 * sorted, and a large country pins no slot.
 */
public final class WindowJoins {
  /** Every worker gets a copy of the totals, and should find them in a cache. */
  private static final double MAX_GROUPS = 1 << 18;

  /** Above the limit of {@link JoinedTotals}, which does the opposite. */
  private static final double MIN_ROWS_PER_GROUP = 100;

  private final Estimator estimator;
  private final Ids ids;

  private WindowJoins(Estimator estimator, Ids ids) {
    this.estimator = estimator;
    this.ids = ids;
  }

  public static Node apply(Node root, Estimator estimator, Ids ids) {
    return new WindowJoins(estimator, ids).visit(root);
  }

  /** From the top down, so that an upper window still finds its way to the scan. */
  private Node visit(Node node) {
    if (node instanceof Node.Window window && PeerTotals.suit(window) && hasFewGroups(window)) {
      var totals = new PeerTotals(window, ids);
      if (groups(window, totals.totals()) instanceof Node groups) {
        return totals.joined(visit(window.input()), groups);
      }
    }
    return Nodes.mapInputs(node, this::visit);
  }

  private boolean hasFewGroups(Node.Window window) {
    List<Symbol> peers = PeerTotals.peers(window);
    return !peers.isEmpty()
        && estimator.of(window.input()).groups(peers)
            <= Math.min(MAX_GROUPS, estimator.rows(window) / MIN_ROWS_PER_GROUP);
  }

  /** Null if they cannot come from a scan, or that would cost more than the window. */
  private @Nullable Node groups(Node.Window window, List<AggregateCall> totals) {
    List<Symbol> peers = PeerTotals.peers(window);
    List<Symbol> read =
        Nodes.concat(peers, totals.stream().flatMap(call -> call.args().stream()).toList());
    if (!(again(window.input()) instanceof Node rows) || !rows.outputs().containsAll(read)) {
      return null;
    }
    Node all = new Node.Aggregate(rows, peers, totals, false);
    Node groups = ColumnPruning.apply(all, all.outputs());
    Costs costs = new Costs(estimator);
    return costs.micros(groups) < costs.micros(window) - costs.micros(window.input())
        ? groups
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
