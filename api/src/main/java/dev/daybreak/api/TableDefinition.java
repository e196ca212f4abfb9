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
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A table: a file, folder or glob, and whatever is declared of it.
 *
 * @param columns SQL types by column name, in order
 * @param options how its text files are written
 * @param grants set by the pool if a team's token has named the table. They hold for it in an
 *     operator's job too
 */
public record TableDefinition(
    String path,
    @Nullable TableFormat format,
    Map<String, String> columns,
    Map<String, String> partitionColumns,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TextOptions options,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Grants grants) {

  public TableDefinition(
      String path,
      @Nullable TableFormat format,
      Map<String, String> columns,
      Map<String, String> partitionColumns,
      @Nullable TextOptions options) {
    this(path, format, columns, partitionColumns, options, null);
  }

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
        : new TableDefinition(path, format, columns, partitionColumns, declared.forSpark(), grants);
  }

  public TableDefinition confinedTo(@Nullable Grants others) {
    return new TableDefinition(path, format, columns, partitionColumns, options, others);
  }

  /** Those under which a job uses it. An operator's job has none of its own. */
  public @Nullable Grants grantsIn(@Nullable Grants ofJob) {
    return ofJob == null ? grants : ofJob;
  }

  /** The table as the planner takes it, given a reader of SQL type names. */
  public TableSpec toSpec(BiFunction<String, TextOptions, Type> reader) {
    TextOptions declared = options == null ? TextOptions.NONE : options.checked();
    Function<String, Type> types = name -> reader.apply(name, declared);
    return new TableSpec(
        path, format, fields(columns, types), fields(partitionColumns, types), declared);
  }

  private static List<Field> fields(Map<String, String> declared, Function<String, Type> types) {
    return declared.entrySet().stream()
        .map(column -> new Field(column.getKey(), types.apply(column.getValue())))
        .toList();
  }
}
