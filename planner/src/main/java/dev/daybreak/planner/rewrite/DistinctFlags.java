package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Lets DISTINCT aggregates of one column under different conditions share its distinct values. In
 * {@code count(DISTINCT CASE WHEN paid THEN user END), count(DISTINCT user)}, each user then moves
 * once, with a flag for {@code paid}.
 *
 * @param flags by a call's output, the column that must be true in some row of a value that counts
 */
record DistinctFlags(Node.Aggregate aggregate, Map<Symbol, Symbol> flags) {
  /** A column in the rows where a condition holds. */
  private record Use(Expr condition, Symbol column) {}

  static DistinctFlags of(Node.Aggregate node, Ids ids) {
    if (!(node.input() instanceof Node.Project project)) {
      return new DistinctFlags(node, Map.of());
    }
    Map<AggregateCall, Use> uses = usesOf(node, project);
    Map<Symbol, Set<Expr>> conditions = new LinkedHashMap<>();
    uses.values()
        .forEach(
            use ->
                conditions
                    .computeIfAbsent(use.column, _ -> new LinkedHashSet<>())
                    .add(use.condition));
    conditions.values().removeIf(all -> all.size() < 2);
    if (conditions.isEmpty()) {
      return new DistinctFlags(node, Map.of());
    }

    Map<Expr, Symbol> computed = new LinkedHashMap<>();
    Map<Symbol, Expr> values = new LinkedHashMap<>();
    Map<Symbol, Symbol> valueOfColumn = new LinkedHashMap<>();
    conditions.forEach(
        (column, all) -> {
          Symbol copy = computed.computeIfAbsent(column, _ -> like(column, ids));
          List<Expr> any = new ArrayList<>();
          all.forEach(
              test ->
                  any.add(computed.computeIfAbsent(test, _ -> ids.symbol("flag", Type.BOOLEAN))));
          // Values that no call wants become one null.
          Symbol value = like(column, ids);
          values.put(
              value,
              all.contains(Exprs.TRUE) ? copy : onlyIf(Exprs.connect(Function.OR, any), copy));
          valueOfColumn.put(column, value);
        });

    List<AggregateCall> calls = new ArrayList<>();
    Map<Symbol, Symbol> flags = new LinkedHashMap<>();
    for (AggregateCall call : node.calls()) {
      if (uses.get(call) instanceof Use(var test, var column)
          && valueOfColumn.get(column) instanceof Symbol value) {
        calls.add(AggregateCall.of(call.output(), call.function(), List.of(value), true));
        if (!test.equals(Exprs.TRUE)) {
          flags.put(call.output(), Objects.requireNonNull(computed.get(test)));
        }
      } else {
        calls.add(call);
      }
    }
    Node rows =
        new Node.Project(
            project.input(),
            Nodes.concat(project.outputs(), computed.values()),
            Nodes.concat(project.exprs(), computed.keySet()));
    return new DistinctFlags(
        new Node.Aggregate(Nodes.extend(rows, values), node.keys(), calls, false), flags);
  }

  static Expr onlyIf(Expr condition, Expr value) {
    return Call.of(Function.CASE, value.type(), condition, value, new Literal.Null(value.type()));
  }

  private static Map<AggregateCall, Use> usesOf(Node.Aggregate node, Node.Project project) {
    Map<AggregateCall, Use> uses = new LinkedHashMap<>();
    for (AggregateCall call : node.calls()) {
      if (!call.distinct() || call.args().size() != 1) {
        continue;
      }
      Expr arg = Nodes.pick(project.exprs(), project.outputs(), call.args()).getFirst();
      if (arg instanceof Symbol column) {
        uses.put(call, new Use(Exprs.TRUE, column));
      } else if (arg instanceof Call(var function, var args, _)
          && function == Function.CASE
          && args.size() == 3
          && args.get(1) instanceof Symbol column
          && args.getLast() instanceof Literal.Null) {
        uses.put(call, new Use(args.getFirst(), column));
      }
    }
    return uses;
  }

  private static Symbol like(Symbol column, Ids ids) {
    return ids.symbol(column.name(), column.type());
  }
}
