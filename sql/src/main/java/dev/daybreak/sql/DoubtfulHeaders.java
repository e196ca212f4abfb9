package dev.daybreak.sql;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.SyntaxTrees;
import dev.daybreak.sql.syntax.TableNames;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Refuses a query of a CSV file whose first line may be a record, which would be lost. That line is
 * a header if the query, or another table, has one of its words for a name.
 */
final class DoubtfulHeaders {
  private DoubtfulHeaders() {}

  static void check(Script script, Map<String, TableSchema> tables) {
    if (tables.values().stream().allMatch(table -> table.text().headerDoubt() == null)) {
      return;
    }
    Set<String> used = TableNames.usedBy(script, tables.keySet(), false);
    tables.forEach(
        (name, table) -> {
          if (used.contains(name) && table.text().headerDoubt() instanceof String doubt) {
            Set<String> names = namesIn(script);
            tables.values().stream()
                .filter(other -> !other.url().equals(table.url()))
                .forEach(other -> other.columns().forEach(column -> names.add(column.name())));
            if (table.columns().stream()
                .filter(column -> !table.isPartition(column.name()))
                .noneMatch(column -> names.contains(column.name()))) {
              throw new JobException(ErrorCode.BAD_DATA, doubt);
            }
          }
        });
  }

  private static Set<String> namesIn(Script script) {
    Set<String> names = new TreeSet<>(NameCase.ORDER);
    SyntaxTrees.find(script, Name.class).forEach(name -> names.addAll(name.parts()));
    return names;
  }
}
