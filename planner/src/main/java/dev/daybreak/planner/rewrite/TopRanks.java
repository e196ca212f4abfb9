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
import java.util.stream.IntStream;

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
    for (WindowCall call : window.calls()) {
      long limit = RankFilters.limit(filter, call.output());
      if (RankFilters.isSmall(limit)
          && rescans.areFew(window, window.partition(), limit)
          && rescans.again(window) instanceof Node.Window copy
          && rescans.ifCheaper(best(copy, call, (int) limit), window) instanceof Node best) {
        return Nodes.withInput(filter, Nodes.withInput(window, among(window, copy, best)));
      }
    }
    return node;
  }

  private static Node best(Node.Window window, WindowCall call, int limit) {
    List<Symbol> peers = PeerTotals.peers(window);
    Node ranked =
        call.function() == WindowFunction.DENSE_RANK
            ? new Node.Aggregate(window.input(), peers, List.of(), false)
            : Nodes.select(window.input(), peers);
    return new Node.TopPerGroup(ranked, window.partition(), window.order(), limit, false);
  }

  private static Node among(Node.Window window, Node.Window copy, Node best) {
    List<Symbol> own = PeerTotals.peers(window);
    List<Symbol> others = PeerTotals.peers(copy);
    List<Node.Join.Key> keys =
        IntStream.range(0, own.size())
            .mapToObj(i -> new Node.Join.Key(own.get(i), others.get(i), true))
            .toList();
    Node rows = window.input();
    return new Node.Join(JoinKind.SEMI, rows, best, keys, List.of(), rows.outputs());
  }
}
