package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a hot key from pinning an operator that needs whole groups. The hot buckets are set apart
 * and spread again more finely, while the others stay where they are.
 */
final class HotGroups {
  /** More hot buckets than this are already spread over as many splits. */
  private static final int MAX_HOT = 8;

  private final Cutter cutter;
  private final Flow input;

  HotGroups(Cutter cutter, Flow input) {
    this.cutter = cutter;
    this.input = input;
  }

  /**
   * The operator as a union over its input's cold and hot buckets, or null if nothing is gained.
   *
   * @param move spreads some of the input by all the keys, and gives the operator over that
   */
  @Nullable Node apart(
      Node.Unary node, List<Symbol> keys, java.util.function.Function<Flow, Node> move) {
    Node.Read read = input.stored();
    if (read == null
        || input.isSingle()
        || input.isPart()
        || input.hashedOn().size() >= keys.size()) {
      return null;
    }
    Node inPlace = Nodes.withInput(node, input.node());
    double micros = cutter.costs().micros(inPlace);
    // The union is spread by nothing, which may cost the next operator a move. So a bucket must
    // take longer than the whole pool would need for all of them, and long enough to notice.
    double worthMicros = Math.max(micros / cutter.pool().slots(), cutter.sizing().minHotMicros());
    double targetRows = cutter.estimator().rows(read) * worthMicros / micros;
    List<Node.Read.Buckets> hot = new Lanes(cutter, read, false, targetRows).hotBuckets();
    if (hot.isEmpty() || hot.size() > MAX_HOT) {
      return null;
    }
    List<Node> branches = new ArrayList<>();
    int next = 0;
    for (Node.Read.Buckets buckets : hot) {
      addCold(branches, node, next, buckets.from());
      branches.add(move.apply(Flow.spread(only(buckets))));
      next = buckets.to();
    }
    addCold(branches, node, next, cutter.buckets(read).to());
    return new Node.Union(branches, node.outputs());
  }

  private void addCold(List<Node> branches, Node.Unary node, int from, int to) {
    if (from < to) {
      branches.add(Nodes.withInput(node, only(new Node.Read.Buckets(from, to))));
    }
  }

  private Node only(Node.Read.Buckets buckets) {
    return Nodes.rewrite(
        input.node(),
        each ->
            each instanceof Node.Read read
                ? cutter.only(read, buckets.from(), buckets.to())
                : each);
  }
}
