package dev.daybreak.sql.bind;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.RowPlace;
import dev.daybreak.plan.table.StoredRows;
import dev.daybreak.sql.bind.names.Table;
import dev.daybreak.sql.tree.Trees;
import java.util.List;

/** Orders rows that come straight from a table as its files have them. */
record RowsAsStored(Context context) {

  /** The table as it is, if it has an order or does more than filter and compute columns. */
  Table of(Table table) {
    List<Symbol> keys =
        List.of(
            context.ids.symbol(RowPlace.TURN, Type.VARCHAR),
            context.ids.symbol(RowPlace.PLACE, Type.BIGINT));
    // The files of stored rows depend on how their job ran.
    return table.order().isEmpty()
            && RowPlace.addTo(
                    unshared(table.node()), keys, scan -> !StoredRows.isTable(scan.table()))
                instanceof Node rows
        ? new Table(rows, table.columns(), keys.stream().map(SortKey::ascending).toList())
        : table;
  }

  /** With any view that the rows pass straight through scanned anew for this use. */
  private Node unshared(Node node) {
    Node source = node;
    while (source instanceof Node.Project
        || source instanceof Node.Filter
        || source instanceof Node.Shared) {
      source = ((Node.Unary) source).input();
    }
    return !(source instanceof Node.Scan)
        ? node
        : Nodes.rewrite(
            node,
            each -> {
              if (!(each instanceof Node.Shared use)) {
                return each;
              }
              Node copy = Trees.copy(use.input(), context);
              return new Node.Project(copy, use.outputs(), List.copyOf(copy.outputs()));
            });
  }
}
