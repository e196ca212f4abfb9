package dev.daybreak.sql;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.table.Doubt;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TextSchema;
import java.util.Map;
import java.util.TreeMap;

/**
 * Values such as 00001 are in order as text while all have one shape. A scan checks that beyond the
 * sample, but only for a query that would be refused if the sample had several.
 */
public final class OrderedShapes {
  private OrderedShapes() {}

  /** The tables, without the shapes on which the answer does not depend. */
  public static Map<String, PinnedTable> guard(Select select, Map<String, PinnedTable> tables) {
    Map<String, PinnedTable> marked = new TreeMap<>(tables);
    tables.forEach(
        (name, table) -> {
          TextSchema text = table.schema().text();
          Map<String, String> shapes = new TreeMap<>(text.assumed().shapes());
          if (shapes.keySet().removeIf(column -> !isOrdered(select, tables, name, column))) {
            TextSchema laxer = text.assuming(text.assumed().withShapes(shapes));
            marked.put(name, table.with(table.schema().withText(laxer)));
          }
        });
    return marked;
  }

  private static boolean isOrdered(
      Select select, Map<String, PinnedTable> tables, String table, String column) {
    Map<String, Doubt> doubt = Map.of(column, new Doubt(Doubt.Extent.ORDER, column));
    Map<String, TableSchema> supposed = new TreeMap<>();
    tables.forEach(
        (name, each) -> {
          TextSchema text = each.schema().text().withDoubts(name.equals(table) ? doubt : Map.of());
          supposed.put(name, each.schema().withText(text));
        });
    try {
      DoubtfulColumns.check(select, supposed);
      return false;
    } catch (JobException _) {
      return true;
    }
  }
}
