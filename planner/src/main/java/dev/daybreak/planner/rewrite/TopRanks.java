package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowFunction;
import dev.daybreak.planner.cost.Estimator;
import java.util.List;
import java.util.Set;

/**
 * Moves only the rows that can pass a filter such as {@code rank() <= 3}, where partitions are few.
 * Any number of rows may tie, so a second scan finds each partition's best values of the order, and
 * a semi join keeps the rows that have them. Every earlier row is kept too, so no rank changes.
 */
public final class TopRanks {
  private static final Set<WindowFunction> RANKS =
      Set.of(WindowFunction.RANK, WindowFunction.DENSE_RANK, WindowFunction.ROW_NUMBER);

  private TopRanks() {}

  public static Node rewrite(Node node, Estimator estimator, Ids ids) {
    if (!(node instanceof Node.Filter filter
        && GroupedWindows.withoutPicking(filter.input()) instanceof Node.Window window
        && !window.order().isEmpty()
        && window.calls().stream().map(WindowCall::function).allMatch(RANKS::contains))) {
      return node;
    }
    Rescans rescans = new Rescans(estimator, ids);
    List<Symbol> peers = PeerTotals.peers(window);
    for (WindowCall call : window.calls()) {
      long limit = RankFilters.limit(filter, call.output());
      if (RankFilters.isSmall(limit)
          && rescans.areFew(window, window.partition(), limit)
          && rescans.ifCheaper(window, peers, rows -> best(rows, window, call, (int) limit))
              instanceof Node best) {
        return Nodes.withInput(filter, Nodes.withInput(window, among(window.input(), best, ids)));
      }
    }
    return node;
  }

  private static Node best(Node rows, Node.Window window, WindowCall call, int limit) {
    Node ranked =
        call.function() == WindowFunction.DENSE_RANK
            ? new Node.Aggregate(rows, rows.outputs(), List.of(), false)
            : rows;
    return new Node.TopPerGroup(ranked, window.partition(), window.order(), limit, false);
  }

  private static Node among(Node rows, Node best, Ids ids) {
    List<Node.Join.Key> keys =
        best.outputs().stream()
            .map(own -> new Node.Join.Key(own, ids.symbol(own.name(), own.type()), true))
            .toList();
    Node renamed =
        new Node.Project(
            best, keys.stream().map(Node.Join.Key::right).toList(), List.copyOf(best.outputs()));
    return new Node.Join(JoinKind.SEMI, rows, renamed, keys, List.of(), rows.outputs());
  }
}
