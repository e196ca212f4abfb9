package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a hot key from pinning an operator that needs whole groups. The hot buckets are set apart
 * and combined or spread again more finely, while the others stay where they are.
 */
final class HotGroups {
  /** More hot buckets than this are already spread over as many splits. */
  private static final int MAX_HOT = 256;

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
    if (read == null || !read.except().isEmpty() || input.isSingle() || input.isPart()) {
      return null;
    }
    boolean combines = node instanceof Node.Aggregate || node instanceof Node.TopPerGroup;
    if (input.hashedOn().size() >= keys.size() && !combines) {
      return null;
    }
    Node inPlace = Nodes.withInput(node, input.node());
    double micros = cutter.costs().micros(inPlace);
    // The union is spread by nothing, which may cost the next operator a move. So a bucket must
    // take long enough to notice.
    double leastRows =
        Math.max(
            SplitLayout.hotRows(cutter, inPlace),
            cutter.estimator().rows(read) * cutter.sizing().minHotMicros() / micros);
    List<Node.Read.Buckets> hot =
        new Lanes(cutter, read, false, SplitLayout.targetRows(cutter, inPlace, micros))
            .hotBuckets(leastRows);
    if (hot.isEmpty() || hot.size() > MAX_HOT) {
      return null;
    }
    return apart(node, read, hot, rows -> Nodes.rewrite(move.apply(rows), this::asPart));
  }

  /** The same, for these hot buckets of the input's one read. */
  Node apart(
      Node.Unary node,
      Node.Read read,
      List<Node.Read.Buckets> hot,
      java.util.function.Function<Flow, Node> move) {
    List<Node> branches = new ArrayList<>();
    int next = 0;
    for (Node.Read.Buckets buckets : hot) {
      addCold(branches, node, next, buckets.from());
      next = buckets.to();
    }
    addCold(branches, node, next, cutter.buckets(read).to());
    branches.add(move.apply(rowsOf(hot)));
    return new Node.Union(branches, node.outputs());
  }

  /** The input's rows in these buckets of its one read. */
  Flow rowsOf(List<Node.Read.Buckets> hot) {
    return Flow.spread(
        new Node.Union(hot.stream().map(this::only).toList(), input.node().outputs()));
  }

  /** Rows that are still hot after their move are not set apart again. */
  private Node asPart(Node node) {
    return node instanceof Node.Read read ? cutter.only(read, 0, cutter.buckets(read).to()) : node;
  }

  private void addCold(List<Node> branches, Node.Unary node, int from, int to) {
    if (from < to) {
      branches.add(Nodes.withInput(node, only(new Node.Read.Buckets(from, to))));
    }
  }

  private Node only(Node.Read.Buckets buckets) {
    return cutter.only(input.node(), buckets.from(), buckets.to());
  }
}
