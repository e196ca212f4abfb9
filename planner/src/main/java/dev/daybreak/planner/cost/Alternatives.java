package dev.daybreak.planner.cost;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.List;

/**
 * Prices a nest of joins and aggregates, to compare it with another form of itself. Unlike {@link
 * Costs} it counts the moves that the stager has yet to add, and leaves out the scans.
 */
public final class Alternatives {
  private static final double CACHED_ROWS = 1 << 16;
  private static final double COPIED_ROWS = 1 << 19;

  /** Strings with more values than this do not stay codes of a dictionary. */
  private static final double CODED_VALUES = 1 << 12;

  // Nanoseconds for a row, and for each of its values.
  private static final double CACHED_LOOKUP = 3;
  private static final double UNCACHED_LOOKUP = 10;
  private static final double MOVE = 15;
  private static final double VALUE_IN_PLACE = 1;
  private static final double VALUE_MOVED = 3;

  /** A string that is not a code counts as this many values. */
  private static final double VALUES_PER_STRING = 10;

  private final Estimator estimator;

  public Alternatives(Estimator estimator) {
    this.estimator = estimator;
  }

  public double nanos(Node node) {
    double own =
        switch (node) {
          case Node.Aggregate n -> aggregate(n);
          case Node.Join n -> join(n);
          default -> 0;
        };
    return own + Nodes.inputs(node).stream().mapToDouble(this::nanos).sum();
  }

  private double aggregate(Node.Aggregate node) {
    double keys = values(node.input(), node.keys());
    double rows = estimator.rows(node.input());
    double groups = estimator.rows(node);
    double all = values(node, node.outputs());
    double combining = rows * (CACHED_LOOKUP + (2 * keys + node.calls().size()) * VALUE_IN_PLACE);
    // A task's table removes few rows once it outgrows the cache.
    double moved = Math.min(rows, groups * Math.max(1, rows / (2 * CACHED_ROWS)));
    return combining + moved * (MOVE + all * VALUE_MOVED);
  }

  private double join(Node.Join join) {
    boolean buildsRight = estimator.bytes(join.right()) <= estimator.bytes(join.left());
    Node build = buildsRight ? join.right() : join.left();
    Node probe = buildsRight ? join.left() : join.right();
    double built = estimator.rows(build);
    double probing =
        built <= CACHED_ROWS
            ? estimator.rows(probe) * CACHED_LOOKUP
            : built <= COPIED_ROWS ? estimator.rows(probe) * UNCACHED_LOOKUP : moving(probe);
    return moving(build) + probing + estimator.rows(join) * join.outputs().size() * VALUE_IN_PLACE;
  }

  private double moving(Node node) {
    return estimator.rows(node) * (MOVE + values(node, node.outputs()) * VALUE_MOVED);
  }

  private double values(Node node, List<Symbol> columns) {
    Estimate estimate = estimator.of(node);
    return columns.stream()
        .mapToDouble(
            column ->
                column.type().bytes() && estimate.column(column).values() > CODED_VALUES
                    ? VALUES_PER_STRING
                    : 1)
        .sum();
  }
}
