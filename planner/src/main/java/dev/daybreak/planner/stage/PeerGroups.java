package dev.daybreak.planner.stage;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowFunction;
import dev.daybreak.planner.rewrite.AggregateSteps;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes a window in which too many rows tie for one split. Where all peers get the same values,
 * it runs over one row for each group of peers, and a join hands the values to the rows.
 */
final class PeerGroups {
  private final Cutter cutter;
  private final Node.Window window;
  private final List<AggregateCall> ofGroup = new ArrayList<>();
  private final List<WindowCall> overGroups = new ArrayList<>();

  /** The window must {@link #suit}. */
  PeerGroups(Cutter cutter, Node.Window window) {
    this.cutter = cutter;
    this.window = window;
  }

  /** Whether the window tells peers apart, and every call follows from their groups' totals. */
  static boolean suit(Node.Window window) {
    return window.calls().stream().anyMatch(WindowCall::usesPeers)
        && window.calls().stream().allMatch(PeerGroups::suit);
  }

  private static boolean suit(WindowCall call) {
    if (call.function() != WindowFunction.AGGREGATE) {
      return call.function() == WindowFunction.RANK || call.function() == WindowFunction.DENSE_RANK;
    }
    return (call.usesPeers() || call.seesWholePartition())
        && call.frame().start().offset() == null
        && call.frame().end().offset() == null
        && call.args().stream().allMatch(Symbol.class::isInstance)
        && switch (requireNonNull(call.aggregate())) {
          case COUNT, MIN, MAX -> true;
          case SUM -> !call.output().type().floating(); // A group's sum would be rounded.
          default -> false;
        };
  }

  /** The window's rows for some buckets of its input. */
  Node over(Node buckets) {
    List<Symbol> peers =
        Nodes.concat(window.partition(), window.order().stream().map(SortKey::symbol).toList())
            .stream()
            .distinct()
            .toList();
    List<Node.Join.Key> keys =
        peers.stream().map(own -> new Node.Join.Key(own, like(own), true)).toList();
    List<Expr> values = window.calls().stream().map(this::valueOf).toList();
    AggregateSteps steps = AggregateSteps.of(ofGroup, cutter.ids());
    Node partial = new Node.Aggregate(cutter.readAgain(buckets), peers, steps.first(), true);
    Node groups = new Node.Aggregate(moved(partial, peers), peers, steps.second(), false);
    Node results =
        new Node.Project(
            new Node.Window(groups, window.partition(), window.order(), List.copyOf(overGroups)),
            Nodes.concat(
                keys.stream().map(Node.Join.Key::right).toList(),
                window.calls().stream().map(WindowCall::output).toList()),
            Nodes.concat(peers, values));
    // A join reads its sides' buckets in step, so it cannot take only some of a stage's.
    return new Node.Join(
        JoinKind.INNER, moved(buckets, peers), results, keys, List.of(), window.outputs());
  }

  private Node moved(Node rows, List<Symbol> keys) {
    return cutter.cut(Flow.spread(rows), cutter.sinkBy(keys, rows));
  }

  /** The call's value for a group, from the totals and window calls that this adds. */
  private Expr valueOf(WindowCall call) {
    if (call.function() == WindowFunction.DENSE_RANK) {
      Symbol number = like(call.output());
      overGroups.add(WindowPasses.ranking(number, WindowFunction.ROW_NUMBER));
      return number;
    }
    Symbol total = like(call.output());
    if (call.function() == WindowFunction.RANK) {
      ofGroup.add(AggregateCall.of(total, AggregateFunction.COUNT, List.of(), false));
      Expr before =
          Call.of(Function.SUBTRACT, Type.BIGINT, rows(total, WindowPasses.UP_TO_PEERS), total);
      return Call.of(Function.ADD, Type.BIGINT, before, Literal.of(Type.BIGINT, 1));
    }
    AggregateFunction function = requireNonNull(call.aggregate());
    List<Symbol> args = call.args().stream().map(Symbol.class::cast).toList();
    ofGroup.add(AggregateCall.of(total, function, args, false));
    return function == AggregateFunction.COUNT
        ? rows(total, call.frame())
        : combined(like(total), function, total, call.frame());
  }

  private Expr rows(Symbol count, WindowCall.Frame frame) {
    Symbol sum = cutter.ids().symbol("rows", Type.decimal(Type.MAX_PRECISION, 0));
    return Call.of(Function.CAST, Type.BIGINT, combined(sum, AggregateFunction.SUM, count, frame));
  }

  /** A group has no peers. A frame of rows says so, and keeps groups from being grouped again. */
  private Symbol combined(
      Symbol output, AggregateFunction function, Symbol total, WindowCall.Frame frame) {
    var byRows = new WindowCall.Frame(true, frame.start(), frame.end());
    overGroups.add(
        new WindowCall(output, WindowFunction.AGGREGATE, function, List.of(total), byRows, false));
    return output;
  }

  private Symbol like(Symbol column) {
    return cutter.ids().symbol(column.name(), column.type());
  }
}
