package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.planner.cost.Estimator;
import java.util.List;

/**
 * Turns a window with few {@linkplain PeerTotals groups of peers} into a join to a second scan's
 * totals. The rows of {@code x / sum(x) OVER (PARTITION BY country)} then neither move nor are
 * sorted, and a large country pins no slot.
 */
public final class WindowJoins {
  private final Rescans rescans;
  private final Ids ids;

  private WindowJoins(Estimator estimator, Ids ids) {
    rescans = new Rescans(estimator, ids);
    this.ids = ids;
  }

  public static Node apply(Node root, Estimator estimator, Ids ids) {
    return new WindowJoins(estimator, ids).visit(root);
  }

  /** From the top down, so that an upper window still finds its way to the scan. */
  private Node visit(Node node) {
    if (node instanceof Node.Window window
        && PeerTotals.suit(window)
        && hasFewGroups(window)
        && rescans.again(window) instanceof Node.Window copy) {
      var totals = new PeerTotals(copy, ids);
      Node all = new Node.Aggregate(copy.input(), PeerTotals.peers(copy), totals.totals(), false);
      if (rescans.ifCheaper(all, window) instanceof Node groups) {
        return totals.joined(visit(window.input()), PeerTotals.peers(window), groups);
      }
    }
    return Nodes.mapInputs(node, this::visit);
  }

  private boolean hasFewGroups(Node.Window window) {
    List<Symbol> peers = PeerTotals.peers(window);
    return !peers.isEmpty() && rescans.areFew(window, peers, 1);
  }
}
