package dev.daybreak.sql;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.table.Assumptions;
import dev.daybreak.plan.table.Doubt;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TextSchema;
import java.util.Map;
import java.util.TreeMap;

/**
 * Values such as 00001 are in order as text while all have one shape. A scan checks that beyond the
 * sample, but only for a query that would be refused if the sample had several. It looks for a late
 * N/A on the same terms.
 */
public final class OrderedShapes {
  private OrderedShapes() {}

  /** The tables, without the assumptions on which the answer does not depend. */
  public static Map<String, PinnedTable> guard(Select select, Map<String, PinnedTable> tables) {
    Map<String, PinnedTable> marked = new TreeMap<>(tables);
    tables.forEach(
        (name, table) -> {
          TextSchema text = table.schema().text();
          Assumptions needed =
              text.assumed()
                  .needed(
                      column -> dependsOn(Doubt.Extent.ORDER, select, tables, name, column),
                      column -> dependsOn(Doubt.Extent.NULLS, select, tables, name, column),
                      column -> dependsOn(Doubt.Extent.NESTING, select, tables, name, column));
          if (!needed.equals(text.assumed())) {
            marked.put(name, table.with(table.schema().withText(text.assuming(needed))));
          }
        });
    return marked;
  }

  private static boolean dependsOn(
      Doubt.Extent extent,
      Select select,
      Map<String, PinnedTable> tables,
      String table,
      String column) {
    Map<String, Doubt> doubt = Map.of(column, new Doubt(extent, column));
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
