package dev.daybreak.plan.table;

import dev.daybreak.plan.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table as a user gives it: a file, folder or glob, with whatever they declare of it. */
public record TableSpec(
    String url,
    @Nullable TableFormat format,
    List<Field> columns,
    List<Field> partitionColumns,
    TextOptions options) {
  public TableSpec(
      String url, @Nullable TableFormat format, List<Field> columns, List<Field> partitionColumns) {
    this(url, format, columns, partitionColumns, TextOptions.NONE);
  }

  /** The table as a job in Spark's dialect reads it. */
  public TableSpec forSpark() {
    return IcebergUrl.is(url)
        ? this
        : new TableSpec(url, format, columns, partitionColumns, options.forSpark());
  }

  public static TableSpec of(String url) {
    return new TableSpec(url, null, List.of(), List.of());
  }
}
