package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Computes DISTINCT aggregates in two levels. The lower one groups by the keys and the values, so
 * that a hot key is spread over the pool by its values.
 */
public final class DistinctAggregates {
  private DistinctAggregates() {}

  public static Node rewrite(Node node, Ids ids) {
    if (!(node instanceof Node.Aggregate aggregate)
        || aggregate.calls().stream().noneMatch(AggregateCall::distinct)) {
      return node;
    }
    DistinctFlags flagged = DistinctFlags.of(aggregate, ids);
    List<List<Symbol>> argLists =
        flagged.aggregate().calls().stream()
            .filter(AggregateCall::distinct)
            .map(AggregateCall::args)
            .distinct()
            .toList();
    return argLists.size() == 1
        ? twoLevels(flagged, lower -> RollUps.ofDistinctValues(lower, ids), ids)
        : expanded(flagged, argLists, ids);
  }

  private static Node twoLevels(
      DistinctFlags flagged, Function<Node.Aggregate, Node> improve, Ids ids) {
    Node.Aggregate node = flagged.aggregate();
    Set<Symbol> lowerKeys = new LinkedHashSet<>(node.keys());
    node.calls().stream()
        .filter(AggregateCall::distinct)
        .map(AggregateCall::args)
        .forEach(lowerKeys::addAll);
    List<AggregateCall> lower = new ArrayList<>();
    List<AggregateCall> upper = new ArrayList<>();
    Map<Symbol, Expr> between = new LinkedHashMap<>();
    for (AggregateCall call : node.calls()) {
      if (flagged.flags().get(call.output()) instanceof Symbol flag) {
        // The state of a MAX is its result.
        Symbol any = ids.symbol(flag.name(), flag.type());
        lower.add(
            AggregateSteps.toState(
                AggregateCall.of(any, AggregateFunction.MAX, List.of(flag), false), any));
        Symbol value = call.args().getFirst();
        Symbol kept = ids.symbol(value.name(), value.type());
        between.put(kept, DistinctFlags.onlyIf(any, value));
        upper.add(AggregateCall.of(call.output(), call.function(), List.of(kept), false));
      } else if (call.distinct()
          || (GroupedWindows.ignoresRepeats(call) && lowerKeys.containsAll(call.args()))) {
        upper.add(AggregateCall.of(call.output(), call.function(), call.args(), false));
      } else {
        AggregateSteps steps = AggregateSteps.of(List.of(call), ids);
        lower.addAll(steps.first());
        upper.addAll(steps.second());
      }
    }
    Node values =
        improve.apply(new Node.Aggregate(node.input(), List.copyOf(lowerKeys), lower, false));
    return new Node.Aggregate(Nodes.extend(values, between), node.keys(), upper, false);
  }

  /**
   * Repeats each row once for each list of distinct arguments, with nulls for the others' columns,
   * which aggregates skip. The first copy also feeds the ordinary aggregates.
   */
  private static Node expanded(DistinctFlags flagged, List<List<Symbol>> argLists, Ids ids) {
    Node.Aggregate node = flagged.aggregate();
    Copies copies = new Copies(argLists.size(), ids);
    List<Symbol> keys = node.keys().stream().map(copies::inAll).toList();
    List<AggregateCall> calls = new ArrayList<>();
    Map<Symbol, Symbol> flags = new LinkedHashMap<>();
    for (AggregateCall call : node.calls()) {
      int copy = call.distinct() ? argLists.indexOf(call.args()) : 0;
      List<? extends Expr> args = call.args().isEmpty() ? List.of(Exprs.TRUE) : call.args();
      calls.add(
          AggregateCall.of(
              call.output(),
              call.function(),
              args.stream().map(arg -> copies.inOne(arg, copy)).toList(),
              call.distinct()));
      if (flagged.flags().get(call.output()) instanceof Symbol flag) {
        flags.put(call.output(), copies.inOne(flag, copy));
      }
    }
    var repeated = new Node.Aggregate(copies.expand(node.input()), keys, calls, false);
    Node result = twoLevels(new DistinctFlags(repeated, flags), lower -> lower, ids);
    return new Node.Project(result, node.outputs(), List.copyOf(result.outputs()));
  }

  /** The columns of an Expand, each a value and the one copy, or all, that has it. */
  private static final class Copies {
    private static final int ALL = -1;

    private record Column(Expr value, int copy) {}

    private final Map<Column, Symbol> columns = new LinkedHashMap<>();
    private final int count;
    private final Ids ids;

    Copies(int count, Ids ids) {
      this.count = count;
      this.ids = ids;
    }

    Symbol inAll(Expr value) {
      return inOne(value, ALL);
    }

    Symbol inOne(Expr value, int copy) {
      return columns.computeIfAbsent(
          new Column(value, copy),
          _ -> ids.symbol(value instanceof Symbol named ? named.name() : "row", value.type()));
    }

    Node expand(Node input) {
      return new Node.Expand(
          input,
          List.copyOf(columns.values()),
          IntStream.range(0, count).mapToObj(this::projection).toList());
    }

    private List<Expr> projection(int copy) {
      return columns.keySet().stream()
          .map(
              column ->
                  column.copy() == ALL || column.copy() == copy
                      ? column.value()
                      : new Literal.Null(column.value().type()))
          .toList();
    }
  }
}
