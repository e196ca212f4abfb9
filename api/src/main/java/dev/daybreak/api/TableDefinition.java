package dev.daybreak.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A table: a file, folder or glob, and whatever is declared of it.
 *
 * @param columns SQL types by column name, in order
 * @param options how its text files are written
 */
public record TableDefinition(
    String path,
    @Nullable TableFormat format,
    Map<String, String> columns,
    Map<String, String> partitionColumns,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TextOptions options) {

  public TableDefinition(
      String path,
      @Nullable TableFormat format,
      Map<String, String> columns,
      Map<String, String> partitionColumns) {
    this(path, format, columns, partitionColumns, null);
  }

  public static TableDefinition of(String path) {
    return new TableDefinition(path, null, Map.of(), Map.of());
  }

  /** See {@link TableSpec#forSpark}. */
  public TableDefinition forSpark() {
    TextOptions declared = options == null ? TextOptions.NONE : options;
    return IcebergUrl.is(path)
        ? this
        : new TableDefinition(path, format, columns, partitionColumns, declared.forSpark());
  }

  /** The table as the planner takes it, given a reader of SQL type names. */
  public TableSpec toSpec(Function<String, Type> types) {
    return new TableSpec(
        path,
        format,
        fields(columns, types),
        fields(partitionColumns, types),
        options == null ? TextOptions.NONE : options.checked());
  }

  private static List<Field> fields(Map<String, String> declared, Function<String, Type> types) {
    return declared.entrySet().stream()
        .map(column -> new Field(column.getKey(), types.apply(column.getValue())))
        .toList();
  }
}
