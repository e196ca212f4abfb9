package dev.daybreak.planner.rewrite;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ColumnPruning;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.planner.cost.Costs;
import dev.daybreak.planner.cost.Estimator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds out a little about a window's input from a second scan, which may spare it a move. */
final class Rescans {
  /** Every worker gets a copy of the result, and should find it in a cache. */
  private static final double MAX_ROWS = 1 << 18;

  /** Above the limit of {@link JoinedTotals}, which turns a join into a window. */
  private static final double MIN_REDUCTION = 100;

  private final Estimator estimator;
  private final Ids ids;

  Rescans(Estimator estimator, Ids ids) {
    this.estimator = estimator;
    this.ids = ids;
  }

  /** Whether so many rows for each group of the window's input are few enough to be copied. */
  boolean areFew(Node.Window window, List<Symbol> keys, long rowsOfGroup) {
    return estimator.of(window.input()).groups(keys) * (double) rowsOfGroup
        <= Math.min(MAX_ROWS, estimator.rows(window) / MIN_REDUCTION);
  }

  /** The window over another scan, with new symbols for all but its results. Or else null. */
  Node.@Nullable Window again(Node.Window window) {
    Map<Symbol, Symbol> names = new HashMap<>();
    List<Expr> args = window.calls().stream().flatMap(call -> call.args().stream()).toList();
    if (!(again(window.input(), names) instanceof Node rows)
        || !areAmong(names, Nodes.concat(PeerTotals.peers(window), args))) {
      return null;
    }
    return new Node.Window(
        rows,
        columns(window.partition(), names),
        window.order().stream()
            .map(key -> key.on(requireNonNull(names.get(key.symbol()))))
            .toList(),
        window.calls().stream()
            .map(
                call ->
                    new WindowCall(
                        call.output(),
                        call.function(),
                        call.aggregate(),
                        renamed(call.args(), names),
                        call.frame(),
                        call.ignoreNulls()))
            .toList());
  }

  /** An operator over such a scan, without the columns that it does not need; null if too dear. */
  @Nullable Node ifCheaper(Node operator, Node.Window window) {
    Node pruned = ColumnPruning.apply(operator, operator.outputs());
    Costs costs = new Costs(estimator);
    return costs.micros(pruned) < costs.micros(window) - costs.micros(window.input())
        ? pruned
        : null;
  }

  /** The same rows from another scan, without the columns that windows give. Notes new names. */
  private @Nullable Node again(Node node, Map<Symbol, Symbol> names) {
    if (node instanceof Node.Scan scan) {
      scan.columns().forEach(column -> names.put(column, ids.symbol(column.name(), column.type())));
      // Text files have no statistics, and parsing them again costs more than a sort.
      return estimator.table(scan).stats().isEmpty()
          ? null
          : scan.with(
              ids.fresh(),
              columns(scan.columns(), names),
              renamed(scan.filters(), names),
              columns(scan.outputs(), names));
    }
    if (!(node instanceof Node.Project
            || node instanceof Node.Filter
            || node instanceof Node.Window)
        || !(again(((Node.Unary) node).input(), names) instanceof Node input)) {
      return null;
    }
    return switch (node) {
      case Node.Project project -> {
        Map<Symbol, Expr> kept = new LinkedHashMap<>();
        for (int i = 0; i < project.exprs().size(); i++) {
          List<Expr> value = project.exprs().subList(i, i + 1);
          if (areAmong(names, value)) {
            Expr copy = renamed(value, names).getFirst();
            kept.put(
                names.computeIfAbsent(
                    project.outputs().get(i), own -> ids.symbol(own.name(), own.type())),
                copy);
          }
        }
        yield new Node.Project(input, List.copyOf(kept.keySet()), List.copyOf(kept.values()));
      }
      case Node.Filter filter ->
          areAmong(names, filter.conjuncts())
              ? Nodes.filter(input, renamed(filter.conjuncts(), names))
              : null;
      default -> input;
    };
  }

  private static boolean areAmong(Map<Symbol, Symbol> names, List<? extends Expr> exprs) {
    return names.keySet().containsAll(Exprs.symbols(exprs));
  }

  private static List<Symbol> columns(List<Symbol> columns, Map<Symbol, Symbol> names) {
    return columns.stream().map(column -> requireNonNull(names.get(column))).toList();
  }

  private static List<Expr> renamed(List<Expr> exprs, Map<Symbol, Symbol> names) {
    List<Symbol> read = List.copyOf(Exprs.symbols(exprs));
    return Exprs.substitute(exprs, read, columns(read, names));
  }
}
