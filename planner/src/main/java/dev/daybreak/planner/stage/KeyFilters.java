package dev.daybreak.planner.stage;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.planner.cost.Estimate;
import dev.daybreak.planner.rewrite.Joins;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Lets the scans under a join's left side skip rows whose keys its stored right side lacks. */
final class KeyFilters {
  /** A right side with more than this share of the keys is not worth waiting for. */
  private static final double MAX_SHARE = 0.5;

  private static final double MIN_SCANNED_PER_KEY = 4;
  private static final int BITS_PER_KEY = 12;
  private static final int MAX_BITS = 1 << 28;

  /** A scan, and its columns that become the join's left keys. */
  private record Target(Node.Scan scan, List<Symbol> keys, boolean adjacent) {}

  private final Cutter cutter;
  private final Node.Join join;
  private final List<Target> targets = new ArrayList<>();

  KeyFilters(Cutter cutter, Node.Join join) {
    this.cutter = cutter;
    this.join = join;
    if (!join.keys().isEmpty()
        && !join.kind().keepsUnmatchedLeft()
        && join.keys().stream().noneMatch(Node.Join.Key::nullsMatch)) {
      find(join.left(), join.leftKeys(), true);
    }
  }

  boolean promising() {
    Estimate right = cutter.estimator().of(join.right());
    double domain =
        Math.min(
            right.domain(join.rightKeys()),
            cutter.estimator().of(join.left()).domain(join.leftKeys()));
    return !targets.isEmpty()
        && right.rows() <= MAX_SHARE * domain
        && right.rows() * BITS_PER_KEY <= MAX_BITS;
  }

  /**
   * The left side with the filters in it.
   *
   * @param copied whether the right side will be copied to the left, when a scan just below the
   *     join gains nothing from a Bloom filter
   */
  Node place(Flow right, Node.Read stored, boolean copied) {
    Predicate<Target> wantsBloom = target -> !(copied && target.adjacent());
    Node bloom = targets.stream().anyMatch(wantsBloom) ? build(right) : null;
    return Nodes.rewrite(
        join.left(),
        node -> {
          for (Target target : targets) {
            if (node instanceof Node.Scan scan && scan.id() == target.scan().id()) {
              Node bounded = bounded(scan, target.keys(), stored);
              return bloom != null && wantsBloom.test(target)
                  ? new Node.KeyFilter(bounded, target.keys(), bloom)
                  : bounded;
            }
          }
          return node;
        });
  }

  /** A small filter is made by each worker that uses it, and a large one by a stage of its own. */
  private Node build(Flow right) {
    double rows = cutter.estimator().rows(right.node());
    int bits = Integer.highestOneBit((int) Math.clamp(2 * rows * BITS_PER_KEY, 1024, MAX_BITS));
    boolean inline = rows <= 2.0 * (double) cutter.sizing().laneRows();
    Node keys =
        Nodes.rewrite(
            right.node(),
            each -> each instanceof Node.Read read ? cutter.again(read).withWhole(inline) : each);
    Node filter =
        new Node.BuildKeyFilter(
            keys, join.rightKeys(), bits, cutter.ids().symbol("filter", Type.BINARY));
    return inline
        ? filter
        : cutter.cut(Flow.single(filter), cutter.sinkBy(List.of(), 0)).withWhole(true);
  }

  /**
   * The scan, told the range of the right side's keys where that lets it skip parts of the table.
   */
  private Node.Scan bounded(Node.Scan scan, List<Symbol> keys, Node.Read stored) {
    List<StageSummary.Bounds> bounds = cutter.summary(stored).bounds();
    Set<Expr> filters = new LinkedHashSet<>(scan.filters());
    for (int i = 0; i < keys.size(); i++) {
      Symbol key = keys.get(i);
      int column = stored.outputs().indexOf(join.rightKeys().get(i));
      if (column >= 0
          && column < bounds.size()
          && !bounds.get(column).equals(StageSummary.Bounds.UNKNOWN)
          && bounds.get(column).min() <= bounds.get(column).max()
          && key.type().equals(join.rightKeys().get(i).type())) {
        filters.add(
            Exprs.test(
                Function.GREATER_EQUAL, key, Literal.of(key.type(), bounds.get(column).min())));
        filters.add(
            Exprs.test(Function.LESS_EQUAL, key, Literal.of(key.type(), bounds.get(column).max())));
      }
    }
    Node.Scan narrowed =
        new Node.Scan(
            scan.id(), scan.table(), scan.columns(), List.copyOf(filters), scan.outputs());
    return cutter.estimator().rowsRead(narrowed) < cutter.estimator().rowsRead(scan)
        ? narrowed
        : scan;
  }

  /** Follows the keys down through operators where dropping a row drops only rows with its key. */
  private void find(Node node, List<Symbol> keys, boolean adjacent) {
    switch (node) {
      case Node.Scan scan -> {
        double scanned = cutter.estimator().rows(scan);
        if (scanned > (double) cutter.sizing().laneRows()
            && scanned > MIN_SCANNED_PER_KEY * cutter.estimator().rows(join.right())) {
          targets.add(new Target(scan, keys, adjacent));
        }
      }
      case Node.Filter n -> find(n.input(), keys, adjacent);
      case Node.KeyFilter n when !n.keys().equals(keys) -> find(n.input(), keys, adjacent);
      case Node.Project n -> {
        List<Expr> sources = Nodes.pick(n.exprs(), n.outputs(), keys);
        if (sources.stream().allMatch(Symbol.class::isInstance)) {
          find(n.input(), sources.stream().map(Symbol.class::cast).toList(), adjacent);
        }
      }
      case Node.Union n ->
          n.inputs()
              .forEach(
                  input -> find(input, Nodes.pick(input.outputs(), n.outputs(), keys), adjacent));
      case Node.Aggregate n when n.keys().containsAll(keys) -> find(n.input(), keys, false);
      case Node.Window n when n.partition().containsAll(keys) -> find(n.input(), keys, false);
      case Node.TopPerGroup n when n.partition().containsAll(keys) -> find(n.input(), keys, false);
      case Node.Join n -> {
        findInLeft(n, keys);
        findInLeft(Joins.flipped(n), keys);
      }
      default -> {}
    }
  }

  /**
   * Any kind of join will do: a right row that loses its match is then given with a null key, or
   * with one that the filter lacks, and the filter's own join drops both.
   */
  private void findInLeft(Node.Join below, List<Symbol> keys) {
    List<Symbol> onLeft = new ArrayList<>();
    for (Symbol key : keys) {
      int position = below.rightKeys().indexOf(key);
      if (below.left().outputs().contains(key)) {
        onLeft.add(key);
      } else if (position >= 0) {
        onLeft.add(below.leftKeys().get(position));
      }
    }
    if (onLeft.size() == keys.size()) {
      find(below.left(), onLeft, false);
    }
  }
}
