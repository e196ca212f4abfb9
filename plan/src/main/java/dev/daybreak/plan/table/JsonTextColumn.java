package dev.daybreak.plan.table;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;

/**
 * A hidden column that holds the text of a nested JSON column. A table has it only for a query that
 * needs both, as {@code SELECT p.n, p ->> 'n'} does.
 */
public final class JsonTextColumn {
  private static final String SUFFIX = "\0 as text";

  private JsonTextColumn() {}

  public static Field of(String nested) {
    return new Field(nested + SUFFIX, Type.VARCHAR);
  }

  public static boolean isOne(String column) {
    return column.endsWith(SUFFIX);
  }

  /** The key in the files that a column is read from, hidden or not. */
  public static String sourceOf(String column) {
    return isOne(column) ? column.substring(0, column.length() - SUFFIX.length()) : column;
  }
}
