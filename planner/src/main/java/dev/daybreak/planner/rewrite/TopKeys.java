package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.planner.cost.Estimator;
import dev.daybreak.storage.table.Splits;
import java.util.List;

/**
 * Finds a limit's first rows in two passes where they are wide, or are joined to others. The first
 * reads only the leading key, and a semi join with its best values then filters the whole scan.
 * Where the table is stored in about the key's order, its row groups' bounds give a filter at once.
 */
public final class TopKeys {
  /** With fewer values than this for each wanted row, too many rows would tie or be wanted. */
  private static final double MIN_VALUES_PER_ROW = 200;

  /** The first pass must read under this share of the second's columns. */
  private static final double MAX_COLUMN_SHARE = 0.3;

  /** Bounds must leave under this share of the rows, to serve in place of the first pass. */
  private static final double MAX_ROW_SHARE = 0.2;

  private final SortKey leading;
  private final long wanted;
  private final Estimator estimator;
  private final Ids ids;

  private TopKeys(Node.Sort sort, Estimator estimator, Ids ids) {
    // Without an order, all rows tie, and ties break on the first column first.
    this.leading =
        sort.order().isEmpty()
            ? SortKey.ascending(sort.outputs().getFirst())
            : sort.order().getFirst();
    this.wanted = sort.offset() + sort.limit();
    this.estimator = estimator;
    this.ids = ids;
  }

  public static Node rewrite(Node node, Estimator estimator, Ids ids) {
    if (!(node instanceof Node.Sort sort)
        || sort.outputs().isEmpty()
        || Math.max(sort.offset(), sort.limit()) > Integer.MAX_VALUE) {
      return node;
    }
    TopKeys top = new TopKeys(sort, estimator, ids);
    return Nodes.withInput(sort, top.thinned(sort.input(), top.leading.symbol(), false));
  }

  /** Follows the key down through operators that give each row at least once. */
  private Node thinned(Node node, Symbol key, boolean joined) {
    return switch (node) {
      case Node.Project n when n.exprs().get(n.outputs().indexOf(key)) instanceof Symbol source ->
          Nodes.withInput(n, thinned(n.input(), source, joined));
      case Node.Join n when n.kind() == JoinKind.LEFT && n.left().outputs().contains(key) ->
          Nodes.withInputs(n, List.of(thinned(n.left(), key, true), n.right()));
      case Node.Scan n -> {
        Node.Scan near = withinReach(n, key);
        yield near.equals(n) && pays(n, key, joined) ? amongBest(n, key) : near;
      }
      default -> node;
    };
  }

  /** The scan with a filter that skips most row groups, if their bounds allow one. */
  private Node.Scan withinReach(Node.Scan scan, Symbol key) {
    if (leading.nullsFirst()) {
      return scan;
    }
    Function within = leading.descending() ? Function.GREATER_EQUAL : Function.LESS_EQUAL;
    return Splits.reach(estimator.table(scan), scan, orderOf(key), wanted)
        .map(end -> Nodes.concat(scan.filters(), List.of(Exprs.test(within, key, end))))
        .map(all -> scan.with(scan.id(), scan.columns(), all, scan.outputs()))
        .filter(near -> estimator.rowsRead(near) < MAX_ROW_SHARE * estimator.rowsRead(scan))
        .orElse(scan);
  }

  private SortKey orderOf(Symbol key) {
    return leading.on(key);
  }

  private boolean pays(Node.Scan scan, Symbol key, boolean joined) {
    return estimator.of(scan).groups(List.of(key)) > MIN_VALUES_PER_ROW * (double) wanted
        && (joined || readFirst(scan, key).size() < MAX_COLUMN_SHARE * scan.columns().size());
  }

  private static List<Symbol> readFirst(Node.Scan scan, Symbol key) {
    return List.copyOf(Exprs.symbols(Nodes.concat(List.of(key), scan.filters())));
  }

  private Node amongBest(Node.Scan scan, Symbol key) {
    List<Symbol> read = readFirst(scan, key);
    List<Symbol> copies =
        read.stream().map(column -> ids.symbol(column.name(), column.type())).toList();
    Symbol copy = copies.getFirst();
    Node keys =
        scan.with(
            ids.fresh(), copies, Exprs.substitute(scan.filters(), read, copies), List.of(copy));
    return new Node.Join(
        JoinKind.SEMI,
        scan,
        new Node.Sort(keys, List.of(orderOf(copy)), 0, wanted),
        List.of(new Node.Join.Key(key, copy, true)),
        List.of(),
        scan.outputs());
  }
}
