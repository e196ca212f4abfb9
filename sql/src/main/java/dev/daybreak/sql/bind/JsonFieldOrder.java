package dev.daybreak.sql.bind;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import java.util.List;
import java.util.Set;

/**
 * Spark puts the fields of JSON in order of their names, and matches structs by position. A table
 * or a view of 0.4.0 has the files' order, so {@code {to, from}} would meet {@code {from, to}}.
 */
final class JsonFieldOrder {
  private JsonFieldOrder() {}

  /** Refuses to match two values by position if they have a reordered struct in two orders. */
  static void requireAlike(Type first, Type second, Context context) {
    if (!first.nested() || !NestedExprs.alike(first, second)) {
      return;
    }
    List<String> own = namesOf(first);
    List<String> others = namesOf(second);
    Set<String> names = Set.copyOf(own);
    if (!own.equals(others)
        && names.equals(Set.copyOf(others))
        && context.tables.values().stream()
            .filter(table -> table.text().options().readBySpark())
            .flatMap(table -> table.text().quotedTimes().values().stream())
            .anyMatch(column -> holds(column, names))) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          """
          A struct of the fields %s is matched by position with one that has them in another order, \
          since JSON's fields are in order of their names. Declare the JSON column, or use named_struct."""
              .formatted(own));
    }
    for (int i = 0; i < own.size(); i++) {
      requireAlike(first.child(i), second.child(i), context);
    }
  }

  private static boolean holds(Type type, Set<String> names) {
    return names.equals(Set.copyOf(namesOf(type)))
        || type.children().stream().anyMatch(child -> holds(child.type(), names));
  }

  private static List<String> namesOf(Type type) {
    return type.children().stream().map(Field::name).toList();
  }
}
