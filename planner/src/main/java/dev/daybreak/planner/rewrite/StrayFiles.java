package dev.daybreak.planner.rewrite;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.storage.table.TableBuckets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Reads a table as the union of two, if most of its files lie in buckets and some do not. The most
 * can then be joined and grouped in place, while only the others move.
 */
public final class StrayFiles {
  private StrayFiles() {}

  public static Query setApart(Query query) {
    Select select = query.select();
    Ids ids = new Ids(select.nextId());
    Map<String, PinnedTable> tables = new TreeMap<>(query.tables());
    Node root = select.root();
    for (String name : new TreeMap<>(query.tables()).keySet()) {
      String strays = nameBeside(name);
      List<PinnedTable> parts = TableBuckets.apart(requireNonNull(tables.get(name)));
      if (!parts.isEmpty() && !tables.containsKey(strays)) {
        tables.put(name, parts.getFirst());
        tables.put(strays, parts.getLast());
        root =
            Nodes.rewrite(
                root,
                node ->
                    node instanceof Node.Scan scan && scan.table().equals(name)
                        ? new Node.Union(
                            List.of(copy(scan, name, ids), copy(scan, strays, ids)), scan.outputs())
                        : node);
      }
    }
    return new Query(
        new Select(root, select.columns(), select.names(), select.order(), ids.next()),
        tables,
        query.format(),
        query.output());
  }

  /** The name of a table's other files, in a query that has set them apart. */
  public static String nameBeside(String table) {
    return "other files of " + table;
  }

  private static Node copy(Node.Scan scan, String table, Ids ids) {
    List<Symbol> columns =
        scan.columns().stream().map(column -> ids.symbol(column.name(), column.type())).toList();
    return new Node.Scan(
        ids.fresh(),
        table,
        columns,
        Exprs.substitute(scan.filters(), scan.columns(), columns),
        Nodes.pick(columns, scan.columns(), scan.outputs()));
  }
}
