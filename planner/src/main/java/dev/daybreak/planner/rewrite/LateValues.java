package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Computes a value that may fail, such as {@code 10 / n}, only after what guards it in an outer
 * query. Spark's optimizer does so, and queries that were written for it rely on that.
 */
public final class LateValues {
  private LateValues() {}

  /** Takes a tree whose columns are pruned. */
  public static Node rewrite(Node node) {
    return switch (node) {
      case Node.Project outer when outer.input() instanceof Node.Project inner && mayFail(inner) ->
          merged(outer, inner);
      case Node.Join join when onlyFilters(join) -> lowered(join);
      default -> node;
    };
  }

  /** As the join of IN or EXISTS does, or that of a comparison with a subquery's total. */
  private static boolean onlyFilters(Node.Join join) {
    return switch (join.kind()) {
      case SEMI, ANTI -> true;
      case INNER -> isTotal(join.right()) && join.left().outputs().containsAll(join.outputs());
      default -> false;
    };
  }

  private static boolean isTotal(Node node) {
    return node instanceof Node.Project above
        ? isTotal(above.input())
        : node instanceof Node.Aggregate total && total.keys().isEmpty();
  }

  /** Whether the projections and generators at the top of a tree have such a value. */
  private static boolean mayFail(Node node) {
    return switch (node) {
      case Node.Project n -> n.exprs().stream().anyMatch(Failures::mayReject) || mayFail(n.input());
      case Node.Unnest n -> mayFail(n.input());
      case Node.Filter n -> mayFail(n.input());
      default -> false;
    };
  }

  /** Writes a subquery's columns out in the outer CASE, unless one would be computed twice. */
  private static Node merged(Node.Project outer, Node.Project inner) {
    Map<Symbol, Integer> uses = new HashMap<>();
    outer.exprs().forEach(value -> count(value, uses));
    if (IntStream.range(0, inner.exprs().size())
        .anyMatch(
            i ->
                inner.exprs().get(i) instanceof Call
                    && uses.getOrDefault(inner.outputs().get(i), 0) > 1)) {
      return outer;
    }
    List<Expr> values = outer.exprs().stream().map(value -> writtenOut(value, inner)).toList();
    return IntStream.range(0, values.size())
            .allMatch(i -> Pushdown.mayGrow(outer.exprs().get(i), values.get(i)))
        ? rewrite(new Node.Project(inner.input(), outer.outputs(), values))
        : outer;
  }

  private static Expr writtenOut(Expr value, Node.Project inner) {
    return switch (value) {
      case Call call when call.function() == Function.TRY ->
          before(
              call, Exprs.symbols(call).stream().filter(inner.outputs()::contains).toList(), inner);
      case Call call ->
          new Call(
              call.function(),
              call.args().stream().map(arg -> writtenOut(arg, inner)).toList(),
              call.type());
      default -> Exprs.substitute(value, inner.outputs(), inner.exprs());
    };
  }

  /** Computes these columns just outside the TRY, which would hide their own failures. */
  private static Expr before(Expr attempt, List<Symbol> columns, Node.Project inner) {
    return columns.isEmpty()
        ? attempt
        : Lambdas.let(
            writtenOut(columns.getFirst(), inner),
            known ->
                before(
                    Exprs.substitute(attempt, columns.subList(0, 1), List.of(known)),
                    columns.subList(1, columns.size()),
                    inner));
  }

  private static void count(Expr value, Map<Symbol, Integer> uses) {
    if (value instanceof Symbol column) {
      uses.merge(column, 1, Integer::sum);
    } else if (value instanceof Call call) {
      call.args().forEach(arg -> count(arg, uses));
    }
  }

  /** Makes such a join before the values that it does not need. */
  private static Node lowered(Node.Join join) {
    if (!mayFail(join.left()) || !(join.left() instanceof Node.Unary step)) {
      return join;
    }
    List<Symbol> below = step.input().outputs();
    List<Expr> tests = Joins.conditions(join);
    if (step instanceof Node.Project view) {
      // A view gives new names to the columns that it passes on.
      List<Expr> sources =
          IntStream.range(0, view.exprs().size())
              .<Expr>mapToObj(
                  i ->
                      view.exprs().get(i) instanceof Symbol source ? source : view.outputs().get(i))
              .toList();
      tests = Exprs.substitute(tests, view.outputs(), sources);
    }
    if (!Nodes.concat(below, join.right().outputs()).containsAll(Exprs.symbols(tests))
        // The step may guard the test in turn.
        || (!(step instanceof Node.Project) && tests.stream().anyMatch(Failures::mayReject))) {
      return join;
    }
    Node kept =
        lowered(new Node.Join(join.kind(), step.input(), join.right(), List.of(), tests, below));
    return Nodes.select(Nodes.withInput(step, kept), join.outputs());
  }
}
