package dev.daybreak.planner.stage;

import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.planner.cost.Estimate;
import dev.daybreak.planner.rewrite.AggregateSteps;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the rows of {@code count(DISTINCT id)} by the id alone, if the groups are few. Its bucket
 * then gives back some of its bits, a block has it once for all its rows, and a large group pins no
 * slot. A hot id is seen to by {@link HotGroups}.
 */
final class LoneKeys {
  /** A key with so many lanes of values has bits to spare. */
  private static final int MIN_LANES = 8;

  /** The groups that all slots write must be so many times fewer than the rows that they read. */
  private static final int MIN_REDUCTION = 20;

  /** A join that keeps less than this share of the rows is better done before they move. */
  private static final double MIN_KEPT = 0.8;

  private LoneKeys() {}

  /** What the aggregate below this one should be spread by, if not by this one's keys. */
  static Optional<List<Symbol>> below(Node.Aggregate upper, Cutter cutter) {
    double groups = cutter.estimator().rows(upper);
    return upper.input() instanceof Node.Aggregate lower
            && groups <= (double) cutter.sizing().laneRows()
            && groups * cutter.pool().slots() * MIN_REDUCTION <= cutter.estimator().rows(lower)
        ? of(lower, cutter)
        : Optional.empty();
  }

  /** Rows that were repeated for several DISTINCT columns would send their nulls to one bucket. */
  private static Optional<List<Symbol>> of(Node.Aggregate node, Cutter cutter) {
    Estimate rows = cutter.estimator().of(node);
    double least = (double) MIN_LANES * (double) cutter.sizing().laneRows();
    return node.keys().stream()
        .filter(key -> key.type().integral() && !key.type().wide())
        .map(List::of)
        .filter(key -> rows.groups(key) >= least)
        .max(Comparator.comparingDouble(rows::groups))
        .filter(_ -> Nodes.find(node, Node.Expand.class).isEmpty());
  }

  /**
   * The aggregate after a move of its rows, with the copied join below it put off until then. So
   * the join's key moves, and not the names that it looks up. Null if there is no such join.
   */
  static @Nullable Node joinedLater(
      Node.Aggregate node, Flow input, List<Symbol> by, AggregateSteps steps, Cutter cutter) {
    if (!(input.node() instanceof Node.Join join
        && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT)
        && join.residual().isEmpty()
        && Flow.spread(join.right()).stored() instanceof Node.Read copy
        && copy.whole()
        && input.hashedAmong(node.keys()).isEmpty()
        && of(node, cutter).equals(Optional.of(by)))) {
      return null;
    }
    List<Symbol> own = join.left().outputs();
    List<Symbol> found = node.keys().stream().filter(key -> !own.contains(key)).toList();
    if (!own.containsAll(by)
        || !node.calls().stream().allMatch(call -> own.containsAll(call.args()))
        || found.stream().noneMatch(key -> key.type().bytes())
        || cutter.estimator().rows(join) < MIN_KEPT * cutter.estimator().rows(join.left())) {
      return null;
    }
    List<Symbol> keys =
        Nodes.concat(node.keys(), join.leftKeys()).stream()
            .filter(own::contains)
            .distinct()
            .toList();
    Node partial = new Node.Aggregate(join.left(), keys, steps.first(), true);
    Node moved = cutter.cut(Flow.spread(partial), cutter.sinkBy(by, partial));
    List<Symbol> columns = Nodes.concat(moved.outputs(), found);
    Node joined = new Node.Join(join.kind(), moved, join.right(), join.keys(), List.of(), columns);
    return new Node.Aggregate(joined, node.keys(), steps.second(), false);
  }
}
