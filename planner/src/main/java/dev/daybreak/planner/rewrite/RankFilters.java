package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowFunction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps only the first rows of each partition where a filter on ROW_NUMBER wants no others. */
public final class RankFilters {
  /** Beyond this many rows a group, sorting is no slower. */
  private static final int MAX_LIMIT = 1000;

  private RankFilters() {}

  public static Node rewrite(Node node) {
    if (!(node instanceof Node.Filter filter
        && filter.input() instanceof Node.Window window
        && window.calls().stream()
            .allMatch(call -> call.function() == WindowFunction.ROW_NUMBER))) {
      return node;
    }
    long limit = limit(filter, window.calls().getFirst().output());
    if (!isSmall(limit)) {
      return node;
    }
    Node top =
        new Node.TopPerGroup(
            window.input(), window.partition(), window.order(), (int) limit, false);
    if (limit > 1) {
      return Nodes.withInput(filter, Nodes.withInput(window, top));
    }
    Map<Symbol, Expr> ones = new LinkedHashMap<>();
    window.calls().forEach(call -> ones.put(call.output(), Literal.of(call.output().type(), 1)));
    List<Expr> rest =
        Exprs.substitute(
            filter.conjuncts(), List.copyOf(ones.keySet()), List.copyOf(ones.values()));
    return Nodes.select(
        Nodes.extend(Nodes.filter(top, Simplifier.conjuncts(rest)), ones), filter.outputs());
  }

  /** The greatest number that passes the filter, as far as plain comparisons show. */
  static long limit(Node.Filter filter, Symbol number) {
    return filter.conjuncts().stream()
        .mapToLong(conjunct -> limit(conjunct, number))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  static boolean isSmall(long limit) {
    return limit >= 1 && limit <= MAX_LIMIT;
  }

  private static long limit(Expr conjunct, Symbol number) {
    if (conjunct instanceof Call(var function, var args, _)
        // Spark's row numbers are cast to INTEGER.
        && List.of(number, Call.of(Function.CAST, Type.INTEGER, number)).contains(args.getFirst())
        && args.getLast() instanceof Literal.Exact(_, var value)
        && value.bitLength() < Integer.SIZE) {
      return switch (function) {
        case EQUAL, LESS_EQUAL -> value.longValue();
        case LESS -> value.longValue() - 1;
        default -> Long.MAX_VALUE;
      };
    }
    return Long.MAX_VALUE;
  }
}
