package dev.daybreak.sql;

import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema.Origin;
import dev.daybreak.sql.syntax.Expression.Star;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.Syntax;
import dev.daybreak.sql.syntax.SyntaxTrees;
import java.util.Map;
import java.util.TreeMap;

/**
 * A scan of all of a table's columns fails when it meets one that the sample missed. A star with
 * EXCLUDE or REPLACE scans fewer, and would drop that column in silence. A NATURAL join would not
 * match on it.
 */
public final class PartialStars {
  private PartialStars() {}

  /** The tables, marked so that they are read as strictly as the query needs. */
  public static Map<String, PinnedTable> guard(
      Script script, Map<String, PinnedTable> tables, Environment environment) {
    if (tables.values().stream().noneMatch(PartialStars::isSampled)) {
      return tables;
    }
    if (SyntaxTrees.find(script, Syntax.class).noneMatch(PartialStars::isPartial)) {
      return CapturedNames.guard(script, tables, environment);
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

  private static boolean isPartial(Syntax node) {
    return switch (node) {
      case Star star -> !star.excluded().isEmpty() || !star.replaced().isEmpty();
      case Source.Join join -> join.natural();
      default -> false;
    };
  }
}
