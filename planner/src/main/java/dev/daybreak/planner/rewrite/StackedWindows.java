package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.WindowCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes one window of two that have the same keys and only projections between them, as a DataFrame
 * has after two {@code withColumn} calls. The upper one must need no result of the lower.
 */
public final class StackedWindows {
  /** From the top down. */
  private final List<Node.Project> between;

  private final Node.Window lower;

  private StackedWindows(List<Node.Project> between, Node.Window lower) {
    this.between = between;
    this.lower = lower;
  }

  public static Node rewrite(Node node, Ids ids) {
    if (!(node instanceof Node.Window upper)) {
      return node;
    }
    List<Node.Project> between = projectionsAt(upper.input());
    return (between.isEmpty() ? upper.input() : between.getLast().input())
                instanceof Node.Window lower
            && new StackedWindows(between, lower).merged(upper, ids) instanceof Node merged
        ? merged
        : node;
  }

  private static List<Node.Project> projectionsAt(Node top) {
    List<Node.Project> chain = new ArrayList<>();
    for (Node node = top; node instanceof Node.Project project; node = project.input()) {
      chain.add(project);
    }
    return chain;
  }

  private @Nullable Node merged(Node.Window upper, Ids ids) {
    if (!hasSameKeys(upper)) {
      return null;
    }
    Map<Symbol, Expr> added = new LinkedHashMap<>();
    List<WindowCall> calls = new ArrayList<>(lower.calls());
    for (WindowCall call : upper.calls()) {
      List<Expr> args = new ArrayList<>();
      for (Expr written : call.args()) {
        Expr arg = written instanceof Symbol column ? below(column) : written;
        if (arg == null) {
          return null;
        }
        if (written instanceof Symbol column && !(arg instanceof Symbol)) {
          Symbol early = ids.symbol(column.name(), column.type());
          added.put(early, arg);
          arg = early;
        }
        args.add(arg);
      }
      calls.add(
          new WindowCall(
              call.output(),
              call.function(),
              call.aggregate(),
              args,
              call.frame(),
              call.ignoreNulls()));
    }
    List<Symbol> results = upper.calls().stream().map(WindowCall::output).toList();
    Node rows =
        new Node.Window(
            Nodes.extend(lower.input(), added), lower.partition(), lower.order(), calls);
    for (Node.Project step : between.reversed()) {
      rows =
          new Node.Project(
              rows,
              Nodes.concat(step.outputs(), results),
              Nodes.<Expr>concat(step.exprs(), results));
    }
    return rows;
  }

  private boolean hasSameKeys(Node.Window upper) {
    List<SortKey> order = new ArrayList<>();
    for (SortKey key : upper.order()) {
      if (!(below(key.symbol()) instanceof Symbol own)) {
        return false;
      }
      order.add(key.on(own));
    }
    return order.equals(lower.order())
        && upper.partition().stream()
            .map(key -> Objects.requireNonNullElse(below(key), key))
            .collect(Collectors.toSet())
            .equals(Set.copyOf(lower.partition()));
  }

  /** A column's value in terms of the lower window's input, if it takes one projection at most. */
  private @Nullable Expr below(Symbol column) {
    Expr value = column;
    for (Node.Project step : between) {
      Expr next = Exprs.substitute(List.of(value), step.outputs(), step.exprs()).getFirst();
      if (value instanceof Call
          && !Nodes.pick(step.exprs(), step.outputs(), List.copyOf(Exprs.symbols(value))).stream()
              .allMatch(Symbol.class::isInstance)) {
        return null;
      }
      value = next;
    }
    if (!Exprs.within(value, lower.input())) {
      return null;
    }
    for (Node.Project step : projectionsAt(lower.input())) {
      int at = value instanceof Call ? step.exprs().indexOf(value) : -1;
      if (at >= 0 && Exprs.within(step.outputs().get(at), lower.input())) {
        return step.outputs().get(at);
      }
    }
    return value;
  }
}
