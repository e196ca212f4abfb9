package dev.daybreak.sql;

import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import java.util.stream.Collectors;

/** Writes the columns of plain files as a table declares them. */
public final class Declarations {
  private static final int MAX_SHOWN_CHARACTERS = 2_000;

  private Declarations() {}

  /** As {@link SqlCompiler#type} reads it back. */
  public static String spelling(Type type) {
    return switch (type.kind()) {
      case ARRAY -> spelling(type.element()) + "[]";
      case MAP -> "MAP(%s, %s)".formatted(spelling(type.key()), spelling(type.value()));
      case STRUCT ->
          type.children().stream()
              .map(
                  field ->
                      '"' + field.name().replace("\"", "\"\"") + "\" " + spelling(field.type()))
              .collect(Collectors.joining(", ", "STRUCT(", ")"));
      default -> type.toString();
    };
  }

  /** The declaration to paste, by which one column has another type and the rest keep theirs. */
  public static String with(TableSchema table, String column, Type type) {
    if (table.isPartition(column)) {
      return "\"partition_columns\": {%s}".formatted(entry(column, type));
    }
    String all =
        table.columns().stream()
            .limit(table.columns().size() - table.partitionColumnCount())
            .map(each -> entry(each.name(), each.name().equals(column) ? type : each.type()))
            .collect(Collectors.joining(", "));
    return "\"columns\": {%s}"
        .formatted(all.length() <= MAX_SHOWN_CHARACTERS ? all : entry(column, type) + ", ...");
  }

  private static String entry(String column, Type type) {
    return quoted(column) + ": " + quoted(spelling(type));
  }

  private static String quoted(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
