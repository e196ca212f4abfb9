package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Groups rows instead of sorting them, where an aggregate needs only one row of each partition of
 * the window below it. MODE has this form: the value with the greatest count of its like.
 */
public final class GroupedWindows {
  private GroupedWindows() {}

  public static Node rewrite(Node node, Ids ids) {
    if (!(node instanceof Node.Aggregate aggregate
        && withoutPicking(aggregate.input()) instanceof Node.Window window
        && !window.partition().isEmpty()
        && window.partition().containsAll(aggregate.keys())
        && window.calls().stream().allMatch(GroupedWindows::isTotal))) {
      return node;
    }
    List<Symbol> ofPartition =
        Nodes.concat(window.partition(), window.calls().stream().map(WindowCall::output).toList());
    List<AggregateCall> lower = new ArrayList<>();
    window.calls().forEach(call -> lower.add(asAggregate(call)));
    List<AggregateCall> upper = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      if (ignoresRepeats(call) && ofPartition.containsAll(call.args())) {
        upper.add(call);
      } else if (!call.distinct() && window.input().outputs().containsAll(call.args())) {
        AggregateSteps steps = AggregateSteps.of(List.of(call), ids);
        lower.addAll(steps.first());
        upper.addAll(steps.second());
      } else {
        return node;
      }
    }
    Node partitions = new Node.Aggregate(window.input(), window.partition(), lower, false);
    return new Node.Aggregate(partitions, aggregate.keys(), upper, false);
  }

  static Node withoutPicking(Node node) {
    return node instanceof Node.Project project && project.exprs().equals(project.outputs())
        ? project.input()
        : node;
  }

  private static boolean isTotal(WindowCall call) {
    return call.function() == WindowFunction.AGGREGATE
        && call.seesWholePartition()
        && call.args().stream().allMatch(Symbol.class::isInstance);
  }

  private static AggregateCall asAggregate(WindowCall call) {
    return AggregateCall.of(
        call.output(),
        Objects.requireNonNull(call.aggregate()),
        call.args().stream().map(Symbol.class::cast).toList(),
        false);
  }

  static boolean ignoresRepeats(AggregateCall call) {
    return switch (call.function()) {
      case MIN, MAX, ARG_MIN, ARG_MAX -> true;
      default -> false;
    };
  }
}
