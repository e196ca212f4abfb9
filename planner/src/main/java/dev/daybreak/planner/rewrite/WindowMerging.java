package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowCall.Bound;
import dev.daybreak.plan.WindowCall.Frame;
import dev.daybreak.plan.WindowCall.Side;
import dev.daybreak.plan.WindowFunction;
import java.util.Set;

/** Lets aggregates over whole partitions share the sort of another window over those partitions. */
public final class WindowMerging {
  private static final Frame WHOLE =
      new Frame(
          true,
          new Bound(Side.UNBOUNDED_PRECEDING, null),
          new Bound(Side.UNBOUNDED_FOLLOWING, null));

  private WindowMerging() {}

  public static Node rewrite(Node node) {
    if (!(node instanceof Node.Window written)) {
      return node;
    }
    Node.Window outer = written.order().isEmpty() ? withWholeFrames(written) : written;
    if (outer.input() instanceof Node.Window inner
        && Set.copyOf(inner.partition()).equals(Set.copyOf(outer.partition()))
        && (ignoresOrder(inner) || ignoresOrder(outer))
        && outer.order().stream().allMatch(key -> Exprs.within(key.symbol(), inner.input()))
        && outer.calls().stream()
            .flatMap(call -> call.args().stream())
            .allMatch(arg -> Exprs.within(arg, inner.input()))) {
      return new Node.Window(
          inner.input(),
          inner.partition(),
          ignoresOrder(inner) ? outer.order() : inner.order(),
          Nodes.concat(inner.calls(), outer.calls()));
    }
    return outer;
  }

  /** Without an order all rows are peers, so every RANGE frame is the whole partition. */
  private static Node.Window withWholeFrames(Node.Window window) {
    return new Node.Window(
        window.input(),
        window.partition(),
        window.order(),
        window.calls().stream().map(c -> c.frame().rows() ? c : withWholeFrame(c)).toList());
  }

  private static WindowCall withWholeFrame(WindowCall call) {
    return new WindowCall(
        call.output(), call.function(), call.aggregate(), call.args(), WHOLE, call.ignoreNulls());
  }

  private static boolean ignoresOrder(Node.Window window) {
    return window.calls().stream()
        .allMatch(call -> call.function() == WindowFunction.AGGREGATE && call.seesWholePartition());
  }
}
