package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.planner.cost.Estimator;
import dev.daybreak.planner.cost.Safety;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Reads a table once for all the aggregates that group it by the same columns, whatever their
 * filters. The subquery of an EXISTS or an IN counts as one. So the shipments that have departed,
 * and those that were delivered, come from one scan. See journal/reading-once.md.
 */
public final class SiblingTotals {
  /** A join with so small a share of the keys will filter the scan, and may prune most of it. */
  private static final double LEAST_JOINED_SHARE = 0.05;

  private static final double MOST_READ_SHARE = 0.75;

  /** The groups are stored and moved once more, so they must be far fewer than the rows read. */
  private static final double MOST_GROUPS_PER_ROW = 0.4;

  /** Less is not worth the stage that stores the groups. */
  private static final double LEAST_ROWS = 1 << 16;

  /** Each one's filter is tested on every row. */
  private static final int MOST_SIBLINGS = 16;

  private record Family(String table, Set<String> keys) {}

  private record Sibling(Node place, Grouping grouping) {}

  private final Estimator estimator;
  private final Map<Family, List<Sibling>> families = new LinkedHashMap<>();
  private final Map<Node, Node> uses = new IdentityHashMap<>();

  private SiblingTotals(Estimator estimator) {
    this.estimator = estimator;
  }

  /** The columns must have been pruned. The estimator learns the new definitions. */
  public static Node apply(Node root, Estimator estimator, Ids ids) {
    SiblingTotals totals = new SiblingTotals(estimator);
    totals.collect(root);
    List<MergedTotals> merged = new ArrayList<>();
    for (List<Sibling> siblings : totals.families.values()) {
      if (siblings.size() > 1 && siblings.size() <= MOST_SIBLINGS) {
        var all = new MergedTotals(siblings.stream().map(Sibling::grouping).toList(), ids);
        if (totals.pays(all, siblings)) {
          merged.add(all);
          for (int i = 0; i < siblings.size(); i++) {
            totals.uses.put(siblings.get(i).place, all.uses().get(i));
          }
        }
      }
    }
    Node node = merged.isEmpty() ? root : totals.replaced(root);
    for (MergedTotals each : merged) {
      node = each.over(node);
    }
    estimator.learn(node);
    return node;
  }

  private void collect(Node node) {
    switch (node) {
      case Node.Recursion _ -> {}
      case Node.Aggregate aggregate when add(aggregate, aggregate) -> {}
      case Node.Join join -> {
        collectRight(Joins.flipped(join));
        collectRight(join);
      }
      default -> Nodes.inputs(node).forEach(this::collect);
    }
  }

  private void collectRight(Node.Join join) {
    if (!join.keys().isEmpty()
        && !join.kind().keepsUnmatchedRight()
        && estimator.rows(join.left()) < LEAST_JOINED_SHARE * estimator.keyDomain(join)) {
      return;
    }
    List<Symbol> keys = join.rightKeys().stream().distinct().toList();
    boolean onlyKeysCount = !join.kind().emitsRight() && join.residual().isEmpty();
    if (!onlyKeysCount
        || keys.isEmpty()
        || !add(join.right(), new Node.Aggregate(join.right(), keys, List.of(), false))) {
      collect(join.right());
    }
  }

  private boolean add(Node place, Node.Aggregate aggregate) {
    Grouping grouping = Grouping.of(aggregate);
    if (aggregate.partial()
        || !(grouping.source() instanceof Node.Scan scan)
        || scan.judged() != null
        || !grouping.keys().stream().allMatch(Symbol.class::isInstance)
        || !aggregate.calls().stream().allMatch(SiblingTotals::skipsNulls)
        || grouping.allArgs().stream().anyMatch(Failures::mayReject)
        || !scan.filters().stream()
            .allMatch(filter -> Safety.cannotFail(filter, estimator.unfiltered(scan)))) {
      return false;
    }
    Set<String> keys =
        Exprs.symbols(grouping.keys()).stream().map(Symbol::name).collect(Collectors.toSet());
    families
        .computeIfAbsent(new Family(scan.table(), keys), _ -> new ArrayList<>())
        .add(new Sibling(place, grouping));
    return true;
  }

  /** The separator of a STRING_AGG must stay a constant. */
  private static boolean skipsNulls(AggregateCall call) {
    return !call.function().joinsStrings();
  }

  private boolean pays(MergedTotals all, List<Sibling> siblings) {
    double apart =
        siblings.stream().mapToDouble(each -> bytesRead((Node.Scan) each.grouping.source())).sum();
    double rows = estimator.rowsRead(all.scan());
    return rows >= LEAST_ROWS
        && bytesRead(all.scan()) <= MOST_READ_SHARE * apart
        && estimator.rows(all.definition()) <= MOST_GROUPS_PER_ROW * rows;
  }

  private double bytesRead(Node.Scan scan) {
    var columns = estimator.unfiltered(scan);
    return estimator.rowsRead(scan)
        * scan.columns().stream().mapToDouble(column -> columns.column(column).bytes()).sum();
  }

  private Node replaced(Node node) {
    return uses.get(node) instanceof Node use ? use : Nodes.mapInputs(node, this::replaced);
  }
}
