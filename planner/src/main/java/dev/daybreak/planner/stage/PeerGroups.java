package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.planner.rewrite.AggregateSteps;
import dev.daybreak.planner.rewrite.PeerTotals;
import java.util.List;

/**
 * Computes a window in which too many rows tie for one split. Where all peers get the same values,
 * it runs over one row for each group of peers, and a join hands the values to the rows.
 */
final class PeerGroups {
  private final Cutter cutter;
  private final Node.Window window;

  /** The window must {@link #suit}. */
  PeerGroups(Cutter cutter, Node.Window window) {
    this.cutter = cutter;
    this.window = window;
  }

  /** Whether the window tells peers apart, and every call follows from their groups' totals. */
  static boolean suit(Node.Window window) {
    return window.calls().stream().anyMatch(WindowCall::usesPeers) && PeerTotals.suit(window);
  }

  /** The window's rows for some buckets of its input. */
  Node over(Node buckets) {
    List<Symbol> peers = PeerTotals.peers(window);
    var totals = new PeerTotals(window, cutter.ids());
    AggregateSteps steps = AggregateSteps.of(totals.totals(), cutter.ids());
    Node partial = new Node.Aggregate(cutter.readAgain(buckets), peers, steps.first(), true);
    Node groups = new Node.Aggregate(moved(partial, peers), peers, steps.second(), false);
    // A join reads its sides' buckets in step, so it cannot take only some of a stage's.
    return totals.joined(moved(buckets, peers), peers, groups);
  }

  private Node moved(Node rows, List<Symbol> keys) {
    return cutter.cut(Flow.spread(rows), cutter.sinkBy(keys, rows));
  }
}
