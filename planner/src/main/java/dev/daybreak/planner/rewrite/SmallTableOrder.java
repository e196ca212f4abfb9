package dev.daybreak.planner.rewrite;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.RowPlace;
import java.util.List;
import java.util.Map;

/**
 * Has all rows of a small Iceberg table tie in their {@link RowPlace}, so that they are sorted by
 * their columns. Its files are named after the jobs that wrote them, so {@code show} would
 * otherwise print the same rows in another order each night.
 */
public final class SmallTableOrder {
  private static final long MAX_BYTES = 8 << 20;

  private SmallTableOrder() {}

  public static Node rewrite(Node node, Map<String, PinnedTable> tables) {
    if (!(node instanceof Node.Scan scan)
        || scan.columns().stream().noneMatch(column -> column.name().equals(RowPlace.TURN))) {
      return node;
    }
    PinnedTable table = requireNonNull(tables.get(scan.table()));
    if (table.schema().fieldIds() == null || table.wholeBytes() > MAX_BYTES) {
      return node;
    }
    return new Node.Project(
        scan.with(scan.id(), own(scan.columns()), scan.filters(), own(scan.outputs())),
        scan.outputs(),
        scan.outputs().stream()
            .<Expr>map(column -> isKey(column) ? new Literal.Null(column.type()) : column)
            .toList());
  }

  private static List<Symbol> own(List<Symbol> columns) {
    return columns.stream().filter(column -> !isKey(column)).toList();
  }

  private static boolean isKey(Symbol column) {
    return column.name().equals(RowPlace.TURN) || column.name().equals(RowPlace.PLACE);
  }
}
