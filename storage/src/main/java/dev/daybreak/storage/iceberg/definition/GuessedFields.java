package dev.daybreak.storage.iceberg.definition;

import dev.daybreak.plan.table.GuessedTypes;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types.NestedField;

/** Records a table's {@link GuessedTypes}. */
public final class GuessedFields {
  private GuessedFields() {}

  /** The names of those fields of the table that have guessed types. */
  public static List<String> among(List<NestedField> fields, TableMetadata table) {
    var guessed = GuessedTypes.of(table.properties());
    return fields.stream()
        .filter(field -> guessed.has(field.fieldId()))
        .map(NestedField::name)
        .toList();
  }

  /** A table that has been made, or replaced, with guessed types for just these columns. */
  public static TableMetadata defined(TableMetadata table, List<String> columns) {
    String list =
        table.schema().columns().stream()
            .filter(column -> columns.contains(column.name()))
            .map(column -> Integer.toString(column.fieldId()))
            .collect(Collectors.joining(","));
    return list.equals(table.property(GuessedTypes.KEY, ""))
        ? table
        : TableMetadata.buildFrom(table).setProperties(Map.of(GuessedTypes.KEY, list)).build();
  }
}
