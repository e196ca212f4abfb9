package dev.daybreak.plan.table;

import dev.daybreak.plan.Type;
import java.util.List;
import java.util.Map;

/**
 * The columns of a table whose types came of a file's column that had no value, directly or by way
 * of another table. Nobody chose those types, so no value may be rounded to them.
 */
public record GuessedTypes(List<String> ids) {
  public static final GuessedTypes NONE = new GuessedTypes(List.of());

  /** The property that lists the ids of their fields, with commas between them. */
  public static final String KEY = "daybreak.guessed";

  /** Takes all of a table's properties. */
  public static GuessedTypes of(Map<String, String> properties) {
    return new GuessedTypes(List.of(properties.getOrDefault(KEY, "").split(",", -1)));
  }

  public boolean has(int field) {
    return ids.contains(Integer.toString(field));
  }

  /** The type that also holds the fractions, or the times of day, which this one would lose. */
  public static Type finer(Type type) {
    if (type.nested()) {
      return type.holding(type.children().stream().map(child -> finer(child.type())).toList());
    }
    return type.exact() ? Type.DOUBLE : type.equals(Type.DATE) ? Type.TIMESTAMP : type;
  }
}
