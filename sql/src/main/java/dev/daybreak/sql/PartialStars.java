package dev.daybreak.sql;

import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema.Origin;
import dev.daybreak.sql.syntax.Parser;
import dev.daybreak.sql.syntax.SqlText;
import java.util.Map;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlStarExclude;
import org.apache.calcite.sql.SqlStarReplace;
import org.jspecify.annotations.Nullable;

/**
 * A scan of all of a table's columns fails when it meets one that the sample missed. A star with
 * EXCLUDE or REPLACE scans fewer, and would drop that column in silence. A NATURAL join would not
 * match on it.
 */
public final class PartialStars {
  private PartialStars() {}

  /** The tables, marked so that they are read as strictly as the query needs. */
  public static Map<String, PinnedTable> guard(
      String sql, Map<String, PinnedTable> tables, Environment environment) {
    if (tables.values().stream().noneMatch(PartialStars::isSampled)) {
      return tables;
    }
    SqlText text = new SqlText(sql);
    SqlNode query = Parser.parse(text, environment.parameters());
    if (!holdsOne(query)) {
      return CapturedNames.guard(query, text, tables, environment);
    }
    Map<String, PinnedTable> marked = new TreeMap<>(tables);
    marked.replaceAll(
        (_, table) ->
            isSampled(table)
                ? new PinnedTable(
                    table.schema().withOrigin(Origin.SAMPLED_FOR_STAR),
                    table.files(),
                    table.rows(),
                    table.stats(),
                    table.layout())
                : table);
    return marked;
  }

  private static boolean isSampled(PinnedTable table) {
    return table.schema().origin() == Origin.SAMPLED;
  }

  private static boolean holdsOne(@Nullable SqlNode node) {
    return switch (node) {
      case SqlStarExclude _, SqlStarReplace _ -> true;
      case SqlJoin join when join.isNatural() -> true;
      case SqlCall call -> call.getOperandList().stream().anyMatch(PartialStars::holdsOne);
      case SqlNodeList list -> list.stream().anyMatch(PartialStars::holdsOne);
      case null, default -> false;
    };
  }
}
