package dev.daybreak.planner;

import dev.daybreak.plan.ColumnPruning;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.planner.cost.Estimator;
import dev.daybreak.planner.rewrite.CountedPeers;
import dev.daybreak.planner.rewrite.DistinctAggregates;
import dev.daybreak.planner.rewrite.EarlyAggregates;
import dev.daybreak.planner.rewrite.EarlyValues;
import dev.daybreak.planner.rewrite.EitherKeys;
import dev.daybreak.planner.rewrite.FieldPruning;
import dev.daybreak.planner.rewrite.FilterOrder;
import dev.daybreak.planner.rewrite.GroupedWindows;
import dev.daybreak.planner.rewrite.IgnoredRepeats;
import dev.daybreak.planner.rewrite.InnerAggregates;
import dev.daybreak.planner.rewrite.JoinOrder;
import dev.daybreak.planner.rewrite.JoinedTotals;
import dev.daybreak.planner.rewrite.LateValues;
import dev.daybreak.planner.rewrite.OrderedEnds;
import dev.daybreak.planner.rewrite.PlacedDraws;
import dev.daybreak.planner.rewrite.Pushdown;
import dev.daybreak.planner.rewrite.RankFilters;
import dev.daybreak.planner.rewrite.RollUps;
import dev.daybreak.planner.rewrite.SharedQueries;
import dev.daybreak.planner.rewrite.SiblingTotals;
import dev.daybreak.planner.rewrite.SmallTableOrder;
import dev.daybreak.planner.rewrite.StackedWindows;
import dev.daybreak.planner.rewrite.TopKeys;
import dev.daybreak.planner.rewrite.TopRanks;
import dev.daybreak.planner.rewrite.UnreadSides;
import dev.daybreak.planner.rewrite.UnusedJoins;
import dev.daybreak.planner.rewrite.WindowJoins;
import dev.daybreak.planner.rewrite.WindowMerging;
import dev.daybreak.planner.rewrite.ZeroKeys;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Rewrites a query into a cheaper one with the same answer.
 *
 * <p>Invariant: every rewrite keeps the relative order of a node's columns, because ties break on
 * them. So statistics, which steer the rewrites, cannot change an answer.
 */
public final class Optimizer {
  private Optimizer() {}

  /** The query's scans, with the filters that they can take whatever the tables hold. */
  public static List<Node.Scan> scansOf(Select bound) {
    return Nodes.find(Pushdown.apply(SharedQueries.hoist(bound.root())), Node.Scan.class);
  }

  public static Select optimize(Select bound, Map<String, PinnedTable> tables) {
    Select select = ZeroKeys.apply(SharedQueries.hoist(bound.root()), bound);
    Ids ids = new Ids(select.nextId());
    List<Symbol> needed =
        Stream.concat(select.columns().stream(), select.order().stream().map(SortKey::symbol))
            .distinct()
            .toList();
    Node node = Nodes.rewrite(select.root(), each -> RollUps.rewrite(each, ids));
    node = Nodes.rewrite(node, each -> SmallTableOrder.rewrite(each, tables));
    node = Nodes.rewrite(node, each -> PlacedDraws.rewrite(each, tables, ids));
    node = Pushdown.apply(node);
    node = Nodes.rewrite(node, RankFilters::rewrite);
    node = Nodes.rewrite(node, each -> StackedWindows.rewrite(each, ids));
    node = Nodes.rewrite(node, WindowMerging::rewrite);
    node = ColumnPruning.apply(node, needed);
    node = Nodes.rewrite(node, LateValues::rewrite);
    node = Nodes.rewrite(node, each -> GroupedWindows.rewrite(each, ids));
    node = Nodes.rewrite(node, each -> DistinctAggregates.rewrite(each, ids));
    node = new JoinOrder(new Estimator(tables, node), ids).apply(node);
    node = ColumnPruning.apply(node, needed);
    node = ColumnPruning.apply(Nodes.rewrite(node, UnusedJoins::rewrite), needed);
    node = Nodes.rewrite(node, each -> UnreadSides.rewrite(each, ids));
    Estimator estimator = new Estimator(tables, node);
    node = Nodes.rewrite(node, each -> EitherKeys.rewrite(each, estimator, ids));
    node = Nodes.rewrite(node, each -> JoinedTotals.rewrite(each, estimator, ids));
    node = Nodes.rewrite(node, each -> OrderedEnds.rewrite(each, estimator, ids));
    node = Nodes.rewrite(node, each -> CountedPeers.rewrite(each, estimator, ids));
    node = Nodes.rewrite(node, each -> TopRanks.rewrite(each, estimator, ids));
    node = WindowJoins.apply(node, estimator, ids);
    node = Nodes.rewrite(node, each -> EarlyAggregates.rewrite(each, estimator, ids));
    node = Nodes.rewrite(node, each -> IgnoredRepeats.rewrite(each, estimator));
    node = SiblingTotals.apply(node, estimator, ids);
    node = Nodes.rewrite(node, each -> FilterOrder.rewrite(each, estimator));
    node = Nodes.rewrite(node, each -> TopKeys.rewrite(each, estimator, ids));
    node = ColumnPruning.apply(node, needed);
    node = Nodes.rewrite(node, each -> EarlyValues.rewrite(each, estimator, ids));
    node = ColumnPruning.apply(node, needed);
    node = Nodes.rewrite(node, each -> InnerAggregates.rewrite(each, estimator));
    return new Select(
        FieldPruning.apply(node), select.columns(), select.names(), select.order(), ids.next());
  }
}
