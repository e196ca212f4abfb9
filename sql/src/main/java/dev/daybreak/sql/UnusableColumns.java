package dev.daybreak.sql;

import com.google.common.collect.Maps;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.Unusable;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.SyntaxTrees;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the real cause when a query that names an unusable column cannot be bound. Such a column
 * has a stand-in type and no fields, so the binder would blame the query. If the query can be
 * bound, the planner refuses it, unless it turns out not to need the column. Likewise for a column
 * whose numbers or dates an odd value has made text.
 */
final class UnusableColumns {
  private UnusableColumns() {}

  /** Throws why a column that the query names is unusable, if that may explain the failure. */
  static void blame(SqlException failure, Script script, Collection<TableSchema> tables) {
    Map<String, Unusable> unusable = new TreeMap<>(NameCase.ORDER);
    tables.forEach(table -> unusable.putAll(table.unusable()));
    if (failure.code() == ErrorCode.TYPE_MISMATCH
        && String.valueOf(failure.getMessage()).contains(Type.VARCHAR.toString())) {
      for (TableSchema table : tables) {
        Maps.filterValues(table.text().doubts(), DoubtfulColumns::mayBeNoText)
            .forEach(
                (name, doubt) ->
                    unusable.putIfAbsent(name, new Unusable(failure.code(), doubt.reason())));
      }
    }
    SqlText text = script.text();
    for (Name name : SyntaxTrees.find(script, Name.class).toList()) {
      for (String part : suspects(name, failure, text)) {
        if (unusable.get(part) instanceof Unusable why) {
          throw text.error(why.code(), name, why.reason());
        }
      }
    }
    if (failure.code() == ErrorCode.TYPE_MISMATCH) {
      tables.forEach(table -> advise(failure, script, table));
    }
  }

  /** Adds the declaration under which a nested column is text, or folders of digits are numbers. */
  private static void advise(SqlException failure, Script script, TableSchema table) {
    Set<String> used = new TreeSet<>(NameCase.ORDER);
    SyntaxTrees.find(script, Name.class).forEach(name -> used.addAll(name.parts()));
    String problem = String.valueOf(failure.getMessage());
    for (Field column : table.columns()) {
      boolean digits = table.digits().contains(column.name());
      boolean json = column.type().nested() && table.text().written().containsKey(column.name());
      if ((digits || json)
          && used.contains(column.name())
          && problem.lines().findFirst().orElse("").contains(column.type().toString())) {
        throw failure.advising(
            "Column \"%s\" of %s is inferred as %s. To read it as %s, declare the table with %s."
                .formatted(
                    column.name(),
                    table.url(),
                    column.type(),
                    digits ? "a number" : "text",
                    Declarations.with(table, column.name(), digits ? Type.BIGINT : Type.VARCHAR)));
      }
    }
  }

  /** The parts of a name that would explain the failure if they were unusable columns. */
  private static List<String> suspects(Name name, SqlException failure, SqlText text) {
    if (failure.code() == ErrorCode.UNKNOWN_NAME) {
      return text.pointsAt(failure, name)
          ? name.parts().subList(0, name.parts().size() - 1)
          : List.of();
    }
    return failure.code() == ErrorCode.SYNTAX_ERROR || failure.code() == ErrorCode.LIMIT_EXCEEDED
        ? List.of()
        : name.parts();
  }
}
