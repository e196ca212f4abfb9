package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cold partitions of a window in place for the operators above it. {@link HotWindows}
 * leaves a union of cold and hot buckets, which is spread by nothing. But no partition is in two of
 * its branches, so a second window or an aggregate by the same keys can be applied to each.
 */
final class ColdPartitions {
  /** Branches with equal columns, of which no two have rows that agree on the keys. */
  private record Parts(List<Symbol> keys, List<Node> cold, Node hot) {}

  /** Only the step that made a union knows this of it. */
  private final Map<Node, Parts> known = new IdentityHashMap<>();

  /** Notes what {@link HotWindows#apart} has made of a window. */
  void note(Node.Window window, Node apart) {
    if (window.partition().isEmpty() || !(apart instanceof Node.Union union)) {
      return;
    }
    List<Node> cold = new ArrayList<>();
    List<Node> hot = new ArrayList<>();
    for (Node branch : union.inputs()) {
      boolean inPlace =
          branch instanceof Node.Window own
              && Flow.belowRowWise(own.input()) instanceof Node.Read read
              && read.only() != null;
      (inPlace ? cold : hot).add(Nodes.select(branch, window.outputs()));
    }
    if (!cold.isEmpty() && !hot.isEmpty()) {
      known.put(union, new Parts(window.partition(), cold, new Node.Union(hot, window.outputs())));
    }
  }

  /** The operator, which groups this input by the keys, as a union; or null. */
  @Nullable Node over(Node.Unary node, Node input, List<Symbol> keys) {
    Parts parts = known.get(Flow.belowRowWise(input));
    if (parts == null || !keys.containsAll(parts.keys)) {
      return null;
    }
    List<Node> cold =
        parts.cold.stream().map(branch -> Nodes.withInput(node, rebased(input, branch))).toList();
    Node hot = Nodes.withInput(node, rebased(input, parts.hot));
    Node union = new Node.Union(Nodes.concat(cold, List.of(hot)), node.outputs());
    known.put(union, new Parts(parts.keys, cold, hot));
    return union;
  }

  /** The filters and projections of a union, over one of its branches. */
  private static Node rebased(Node node, Node branch) {
    return node instanceof Node.Unary step
        ? Nodes.withInput(step, rebased(step.input(), branch))
        : branch;
  }
}
