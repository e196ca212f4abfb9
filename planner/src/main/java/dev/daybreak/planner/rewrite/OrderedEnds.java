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
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowFunction;
import dev.daybreak.planner.cost.Estimate;
import dev.daybreak.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the ordered FIRST and LAST of few groups without a sort. They pick by a row's number, so
 * they can as well pick by the columns that would have decided that number.
 */
public final class OrderedEnds {
  // Each row that leads its group within a batch is copied for each call. Few rows do, if there are
  // few groups, and few ties in the leading key.
  private static final double MAX_GROUPS = 256;
  private static final double MIN_LEADING_VALUES = 100;
  private static final int MAX_COPIED_VALUES = 100;

  private OrderedEnds() {}

  public static Node rewrite(Node node, Estimator estimator, Ids ids) {
    if (!(node instanceof Node.Aggregate aggregate
        && aggregate.input() instanceof Node.Project project
        && project.input() instanceof Node.Window window
        && window.calls().size() == 1
        && window.calls().getFirst().function() == WindowFunction.ROW_NUMBER
        && canAscend(window.order()))) {
      return node;
    }
    Symbol number = window.calls().getFirst().output();
    List<Symbol> others = project.outputs().stream().filter(each -> !each.equals(number)).toList();
    List<Expr> values = Nodes.pick(project.exprs(), project.outputs(), others);
    List<Symbol> args = aggregate.calls().stream().flatMap(call -> call.args().stream()).toList();
    long picks = aggregate.calls().stream().filter(call -> picksBy(call, number)).count();
    Estimate rows = estimator.of(window.input());
    if (aggregate.keys().contains(number)
        || Exprs.symbols(values).contains(number)
        || args.stream().filter(number::equals).count() != picks
        || !aggregate.keys().containsAll(window.partition())
        || picks * window.outputs().size() > MAX_COPIED_VALUES
        || estimator.of(project).groups(aggregate.keys()) > MAX_GROUPS
        || rows.groups(List.of(window.order().getFirst().symbol())) < MIN_LEADING_VALUES) {
      return node;
    }
    List<Expr> order = ascending(window);
    List<Symbol> keys = order.stream().map(key -> ids.symbol("order", key.type())).toList();
    return new Node.Aggregate(
        new Node.Project(window.input(), Nodes.concat(others, keys), Nodes.concat(values, order)),
        aggregate.keys(),
        aggregate.calls().stream()
            .map(call -> picksBy(call, number) ? pickingBy(call, keys) : call)
            .toList(),
        false);
  }

  private static boolean picksBy(AggregateCall call, Symbol number) {
    return (call.function() == AggregateFunction.ARG_MIN
            || call.function() == AggregateFunction.ARG_MAX)
        && call.step() == AggregateCall.Step.VALUES_TO_RESULT
        && call.args().get(1).equals(number);
  }

  private static AggregateCall pickingBy(AggregateCall call, List<Symbol> keys) {
    return AggregateCall.of(
        call.output(), call.function(), Nodes.concat(call.args().subList(0, 1), keys), false);
  }

  private static boolean canAscend(List<SortKey> order) {
    return !order.isEmpty()
        && isLong(order.getFirst())
        && order.stream().allMatch(key -> !key.descending() || isLong(key));
  }

  private static boolean isLong(SortKey key) {
    Type type = key.symbol().type();
    return !type.bytes() && !type.floating() && !type.wide();
  }

  /** Values that ascend, with nulls last, as the window's rows do. The first is never null. */
  private static List<Expr> ascending(Node.Window window) {
    SortKey leading = window.order().getFirst();
    Literal ofNull =
        Literal.of(Type.BIGINT, leading.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE);
    List<Expr> values = new ArrayList<>();
    values.add(Call.of(Function.COALESCE, Type.BIGINT, ascendingLong(leading), ofNull));
    List<Symbol> remaining = new ArrayList<>(window.input().outputs());
    for (SortKey key : window.order()) {
      if (key.nullsFirst()) {
        values.add(Exprs.test(Function.IS_NOT_NULL, key.symbol()));
      }
      values.add(key.descending() ? ascendingLong(key) : key.symbol());
      remaining.remove(key.symbol());
    }
    remaining.removeAll(window.partition());
    return Nodes.concat(values, remaining);
  }

  private static Expr ascendingLong(SortKey key) {
    Expr value = Call.of(Function.REINTERPRET, Type.BIGINT, key.symbol());
    return key.descending()
        ? Call.of(Function.BIT_XOR, Type.BIGINT, value, Literal.of(Type.BIGINT, -1))
        : value;
  }
}
