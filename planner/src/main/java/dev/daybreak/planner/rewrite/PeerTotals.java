package dev.daybreak.planner.rewrite;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowFunction;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes a window from one row for each group of peers, which are the rows that tie in its
 * partition and order. A rank, for example, is the running sum of the earlier groups' counts.
 */
public final class PeerTotals {
  private static final WindowCall.Frame UP_TO_HERE =
      new WindowCall.Frame(
          true,
          new WindowCall.Bound(WindowCall.Side.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.Side.CURRENT_ROW, null));

  private final Node.Window window;
  private final Ids ids;
  private final List<AggregateCall> ofGroup = new ArrayList<>();
  private final List<WindowCall> overGroups = new ArrayList<>();
  private final List<Expr> values;

  /** The window must {@link #suit}. */
  public PeerTotals(Node.Window window, Ids ids) {
    this.window = window;
    this.ids = ids;
    values = window.calls().stream().map(this::valueOf).toList();
  }

  /** Whether every call follows from the groups' totals. */
  public static boolean suit(Node.Window window) {
    return window.calls().stream().allMatch(call -> suit(call, window.order().isEmpty()));
  }

  private static boolean suit(WindowCall call, boolean oneGroup) {
    if (call.function() != WindowFunction.AGGREGATE) {
      return call.function() == WindowFunction.RANK || call.function() == WindowFunction.DENSE_RANK;
    }
    return (call.usesPeers() || call.seesWholePartition())
        && call.frame().start().offset() == null
        && call.frame().end().offset() == null
        && call.args().stream().allMatch(Symbol.class::isInstance)
        && (oneGroup
            || switch (requireNonNull(call.aggregate())) {
              case COUNT, MIN, MAX -> true;
              case SUM -> !call.output().type().floating(); // A group's sum would be rounded.
              default -> false;
            });
  }

  /** The columns on which peers agree. */
  public static List<Symbol> peers(Node.Window window) {
    return Nodes.concat(window.partition(), window.order().stream().map(SortKey::symbol).toList())
        .stream()
        .distinct()
        .toList();
  }

  /** What must be computed for each group. */
  public List<AggregateCall> totals() {
    return List.copyOf(ofGroup);
  }

  /** Some columns of the groups, which have the {@link #totals}, and then the window's calls. */
  Node results(Node groups, List<Symbol> kept) {
    Node ordered =
        overGroups.isEmpty()
            ? groups
            : new Node.Window(groups, window.partition(), window.order(), List.copyOf(overGroups));
    return new Node.Project(ordered, Nodes.concat(kept, outputs()), Nodes.concat(kept, values));
  }

  /**
   * Each of the rows, with the results of its group.
   *
   * @param peersOfRows what the rows call the {@link #peers}
   */
  public Node joined(Node rows, List<Symbol> peersOfRows, Node groups) {
    List<Symbol> peers = peers(window);
    List<Node.Join.Key> keys =
        peersOfRows.stream().map(own -> new Node.Join.Key(own, like(own), true)).toList();
    Node results =
        new Node.Project(
            results(groups, peers),
            Nodes.concat(keys.stream().map(Node.Join.Key::right).toList(), outputs()),
            Nodes.concat(peers, outputs()));
    return new Node.Join(
        JoinKind.INNER, rows, results, keys, List.of(), Nodes.concat(rows.outputs(), outputs()));
  }

  private List<Symbol> outputs() {
    return window.calls().stream().map(WindowCall::output).toList();
  }

  /** The call's value for a group, from the totals and window calls that this adds. */
  private Expr valueOf(WindowCall call) {
    if (call.function() == WindowFunction.DENSE_RANK) {
      Symbol number = like(call.output());
      overGroups.add(
          new WindowCall(number, WindowFunction.ROW_NUMBER, null, List.of(), UP_TO_HERE, false));
      return number;
    }
    if (call.function() == WindowFunction.RANK) {
      Symbol count = total(AggregateFunction.COUNT, List.of(), call.output());
      Expr before = Call.of(Function.SUBTRACT, Type.BIGINT, rows(count, UP_TO_HERE), count);
      return Call.of(Function.ADD, Type.BIGINT, before, Literal.of(Type.BIGINT, 1));
    }
    AggregateFunction function = requireNonNull(call.aggregate());
    List<Symbol> args = call.args().stream().map(Symbol.class::cast).toList();
    Symbol total = total(function, args, call.output());
    if (window.order().isEmpty()) {
      return total;
    }
    return function == AggregateFunction.COUNT
        ? rows(total, call.frame())
        : combined(total, function, total, call.frame());
  }

  private Symbol total(AggregateFunction function, List<Symbol> args, Symbol model) {
    for (AggregateCall known : ofGroup) {
      if (known.function() == function && known.args().equals(args)) {
        return known.output();
      }
    }
    ofGroup.add(AggregateCall.of(like(model), function, args, false));
    return ofGroup.getLast().output();
  }

  private Expr rows(Symbol count, WindowCall.Frame frame) {
    Symbol sum = ids.symbol("rows", Type.decimal(Type.MAX_PRECISION, 0));
    return Call.of(Function.CAST, Type.BIGINT, combined(sum, AggregateFunction.SUM, count, frame));
  }

  /** A group has no peers. A frame of rows says so, and keeps groups from being grouped again. */
  private Symbol combined(
      Symbol model, AggregateFunction function, Symbol total, WindowCall.Frame frame) {
    var byRows = new WindowCall.Frame(true, frame.start(), frame.end());
    for (WindowCall known : overGroups) {
      if (known.aggregate() == function
          && known.args().equals(List.of(total))
          && known.frame().equals(byRows)) {
        return known.output();
      }
    }
    overGroups.add(
        new WindowCall(
            like(model), WindowFunction.AGGREGATE, function, List.of(total), byRows, false));
    return overGroups.getLast().output();
  }

  private Symbol like(Symbol column) {
    return ids.symbol(column.name(), column.type());
  }
}
