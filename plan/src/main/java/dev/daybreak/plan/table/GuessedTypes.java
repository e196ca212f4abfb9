package dev.daybreak.plan.table;

import java.util.List;
import java.util.Map;

/**
 * The columns of a table whose types of number came of a file's column that had no value. Nobody
 * chose those types, so no value may be rounded to them.
 */
public record GuessedTypes(List<String> ids) {
  public static final GuessedTypes NONE = new GuessedTypes(List.of());

  /** The property that lists the ids of their fields, with commas between them. */
  public static final String KEY = "daybreak.guessed";

  /** Takes all of a table's properties. */
  public static GuessedTypes of(Map<String, String> properties) {
    return new GuessedTypes(List.of(properties.getOrDefault(KEY, "").split(",", -1)));
  }

  public boolean has(TargetTable.Column column) {
    return ids.contains(Integer.toString(column.id()));
  }
}
