package dev.daybreak.sql;

import com.google.common.collect.Maps;
import dev.daybreak.plan.ErrorCode;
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
import java.util.TreeMap;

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
    if (unusable.isEmpty()) {
      return;
    }
    SqlText text = script.text();
    for (Name name : SyntaxTrees.find(script, Name.class).toList()) {
      for (String part : suspects(name, failure, text)) {
        if (unusable.get(part) instanceof Unusable why) {
          throw text.error(why.code(), name, why.reason());
        }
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
