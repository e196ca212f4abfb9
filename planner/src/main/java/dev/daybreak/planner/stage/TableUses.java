package dev.daybreak.planner.stage;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.TableUse;
import dev.daybreak.plan.table.ColumnStats;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.RowPlace;
import dev.daybreak.planner.cost.Estimate;
import dev.daybreak.planner.cost.Estimator;
import dev.daybreak.planner.cost.Safety;
import dev.daybreak.storage.table.TableBuckets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the scans of a query that could read a shared exchange, and the keys that suit them. */
public final class TableUses {
  private static final int MIN_LANES = 16;

  /** A scan that skips more of its table than this is better off in the store. */
  private static final double MIN_READ_SHARE = 0.5;

  /** A scan that keeps less than this moves little by itself, and so asks for no key. */
  private static final double MIN_KEPT_SHARE = 0.25;

  /** A key with more rows than this is combined before it moves, which sharing would forgo. */
  private static final double MAX_ROWS_PER_KEY = 256;

  private static final double MAX_SPARE_BYTES = 32;
  private static final int MAX_SPARE_COLUMNS = 32;

  private final Estimator estimator;
  private final Sizing sizing;
  private final Map<Integer, TableUse> uses = new TreeMap<>();

  private TableUses(Estimator estimator, Sizing sizing) {
    this.estimator = estimator;
    this.sizing = sizing;
  }

  /** By the id of the scan. */
  public static Map<Integer, TableUse> of(Node root, Estimator estimator, Sizing sizing) {
    TableUses found = new TableUses(estimator, sizing);
    found.find(root, List.of());
    return found.uses;
  }

  private void find(Node node, List<Symbol> groupedBy) {
    switch (node) {
      case Node.Scan scan when suits(scan) && !liesBy(scan, groupedBy) ->
          uses.put(scan.id(), useOf(scan, groupedBy));
      case Node.Aggregate n -> find(n.input(), n.keys());
      case Node.Window n -> find(n.input(), n.partition());
      case Node.TopPerGroup n -> find(n.input(), n.partition());
      case Node.Join n -> {
        findInSide(n, n.left(), isCopied(n.right()) ? groupedBy : n.leftKeys());
        findInSide(n, n.right(), isCopied(n.left()) ? groupedBy : n.rightKeys());
      }
      default -> Nodes.inputs(node).forEach(input -> find(input, groupedBy));
    }
  }

  /** Such a table is read in place, which is better than any exchange. */
  private boolean liesBy(Node.Scan scan, List<Symbol> groupedBy) {
    return TableBuckets.of(estimator.table(scan)) instanceof TableBuckets buckets
        && names(groupedBy).containsAll(buckets.keys());
  }

  /** A join that drops most of a side's rows does so before they move, by a key filter. */
  private void findInSide(Node.Join join, Node side, List<Symbol> groupedBy) {
    boolean thinned = estimator.rows(join) < MIN_KEPT_SHARE * estimator.rows(side);
    find(side, thinned ? List.of() : groupedBy);
  }

  private boolean isCopied(Node side) {
    return estimator.rows(side) <= (double) sizing.alwaysCopiedRows();
  }

  /** Its filters will see the rows that pruning would have skipped, so they must not fail. */
  private boolean suits(Node.Scan scan) {
    double rows = (double) estimator.table(scan).rows();
    return scan.judged() == null
        && scan.columns().stream().noneMatch(column -> RowPlace.isUnlisted(column.name()))
        && rows >= (double) MIN_LANES * (double) sizing.laneRows()
        && estimator.rowsRead(scan) >= MIN_READ_SHARE * rows
        && scan.filters().stream()
            .allMatch(filter -> Safety.cannotFail(filter, estimator.unfiltered(scan)));
  }

  private TableUse useOf(Node.Scan scan, List<Symbol> groupedBy) {
    PinnedTable table = estimator.table(scan);
    Estimate all = estimator.unfiltered(scan);
    List<Symbol> keys =
        scan.outputs().stream()
            .filter(groupedBy::contains)
            .filter(key -> all.column(key).domain() * MAX_ROWS_PER_KEY >= all.rows())
            .filter(_ -> estimator.rows(scan) >= MIN_KEPT_SHARE * all.rows())
            .toList();
    return new TableUse(identity(table), names(scan.columns()), spare(table), names(keys));
  }

  /** Only a hint. Stages are shared by a digest of all that they do. */
  private static String identity(PinnedTable table) {
    return "%s %x %x"
        .formatted(
            table.schema().url(), table.files().hashCode(), table.schema().toString().hashCode());
  }

  private static List<String> spare(PinnedTable table) {
    List<String> narrow =
        table.schema().columns().stream()
            .map(Field::name)
            .filter(
                name ->
                    !table.schema().unusable().containsKey(name)
                        && !table.schema().valueless().contains(name))
            .filter(
                name ->
                    table.stats().get(name) instanceof ColumnStats stats
                        && stats.averageBytes() <= MAX_SPARE_BYTES)
            .toList();
    return narrow.size() <= MAX_SPARE_COLUMNS ? narrow : List.of();
  }

  private static List<String> names(List<Symbol> columns) {
    return columns.stream().map(Symbol::name).toList();
  }
}
