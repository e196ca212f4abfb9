package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts equal values before it ranks them, where an aggregate picks values by their ranks. The
 * median of a billion durations then moves and sorts a row for each distinct one.
 */
public final class CountedPeers {
  /** With fewer, the grouping costs more than it spares the sort. */
  private static final double MIN_ROWS_PER_GROUP = 3;

  private final Node.Window window;
  private final Node.Project project;
  private final List<Symbol> peers;
  private final Ids ids;

  // The aggregates below and above the window, and the arguments that they need computed.
  private final List<AggregateCall> lower = new ArrayList<>();
  private final List<AggregateCall> upper = new ArrayList<>();
  private final Map<Symbol, Expr> ofRows = new LinkedHashMap<>();
  private final Map<Symbol, Expr> ofGroups = new LinkedHashMap<>();

  private CountedPeers(Node.Window window, Node.Project project, Ids ids) {
    this.window = window;
    this.project = project;
    this.ids = ids;
    peers = PeerTotals.peers(window);
  }

  public static Node rewrite(Node node, Estimator estimator, Ids ids) {
    if (!(node instanceof Node.Aggregate aggregate
        && !aggregate.partial()
        && aggregate.input() instanceof Node.Project project
        && project.input() instanceof Node.Window window
        && !window.order().isEmpty()
        && PeerTotals.suit(window))) {
      return node;
    }
    var rule = new CountedPeers(window, project, ids);
    return rule.peers.containsAll(aggregate.keys())
            && estimator.of(window.input()).groups(rule.peers) * MIN_ROWS_PER_GROUP
                <= estimator.rows(window)
            && aggregate.calls().stream()
                .allMatch(call -> rule.addPlain(call) || rule.addPick(call))
        ? rule.build(aggregate.keys())
        : node;
  }

  /** A call that reads nothing of the window is begun below it. */
  private boolean addPlain(AggregateCall call) {
    List<Expr> args = argumentsOf(call);
    if (!args.stream().allMatch(arg -> Exprs.within(arg, window.input()))) {
      return false;
    }
    for (int i = 0; i < args.size(); i++) {
      if (!args.get(i).equals(call.args().get(i))) {
        ofRows.put(call.args().get(i), args.get(i));
      }
    }
    AggregateSteps steps = AggregateSteps.of(List.of(call), ids);
    lower.addAll(steps.first());
    upper.addAll(steps.second());
    return true;
  }

  /** As {@code min(CASE WHEN rank = 7 THEN x END)}, whose condition is the same for all peers. */
  private boolean addPick(AggregateCall call) {
    if (!(isExtreme(call)
        && argumentsOf(call).getFirst() instanceof Call(var function, var args, var type)
        && function == Function.CASE
        && args.size() == 3
        && isComputedAnyway(args.get(1))
        && args.getLast() instanceof Literal.Null
        && Exprs.symbols(args.getFirst()).stream()
            .allMatch(read -> peers.contains(read) || !Exprs.within(read, window.input())))) {
      return false;
    }
    Symbol value = Joins.column(args.get(1), ofRows, ids);
    Symbol best = value;
    if (!peers.contains(value)) {
      best = ids.symbol(value.name(), value.type());
      lower.add(AggregateCall.of(best, call.function(), List.of(value), false));
    }
    Symbol picked = ids.symbol(value.name(), type);
    ofGroups.put(picked, Call.of(Function.CASE, type, args.getFirst(), best, args.getLast()));
    upper.add(
        new AggregateCall(
            call.output(), call.function(), List.of(picked), call.argTypes(), false, call.step()));
    return true;
  }

  /** Whether the value is known for all rows below the window, and so cannot fail anew there. */
  private boolean isComputedAnyway(Expr value) {
    boolean found = value instanceof Symbol;
    for (Node below = window.input(); below instanceof Node.Project step; below = step.input()) {
      found |= step.exprs().contains(value);
    }
    return found && Exprs.within(value, window.input());
  }

  private static boolean isExtreme(AggregateCall call) {
    return call.function() == AggregateFunction.MIN || call.function() == AggregateFunction.MAX;
  }

  private List<Expr> argumentsOf(AggregateCall call) {
    return Nodes.pick(project.exprs(), project.outputs(), call.args());
  }

  private Node build(List<Symbol> keys) {
    var totals = new PeerTotals(window, ids);
    Node groups =
        new Node.Aggregate(
            Nodes.extend(window.input(), ofRows),
            peers,
            Nodes.concat(totals.totals(), lower),
            false);
    List<Symbol> kept = Nodes.concat(peers, lower.stream().map(AggregateCall::output).toList());
    return new Node.Aggregate(
        Nodes.extend(totals.results(groups, kept), ofGroups), keys, List.copyOf(upper), false);
  }
}
