package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * All that decides which files a job writes to an Iceberg table, and how they are committed.
 *
 * @param base the table before the job's input was pinned; null if there was none
 * @param columns one for each of the query's, which has its type
 * @param partition the positions of the columns that the table is partitioned by
 * @param keys the positions of the columns whose hash decides a row's file
 */
public record TableOutput(
    TableWrite.Mode mode,
    TargetTable.@Nullable Version base,
    List<Column> columns,
    List<Integer> partition,
    List<Integer> keys) {
  /**
   * A column that is written, or a part of a nested one.
   *
   * @param children one for each of its type's
   */
  public record Column(
      int id,
      String name,
      Type type,
      boolean required,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Column> children) {
    public Column {
      children = Objects.requireNonNullElse(children, List.of());
    }

    public Column(int id, String name, Type type, boolean required) {
      this(id, name, type, required, List.of());
    }
  }

  /**
   * The columns of a new table, in which only the keys of maps are required. They are numbered as
   * Iceberg does it: a level's fields first, and then what lies within each.
   */
  public static List<Column> numbered(List<Field> fields) {
    return numbered(fields, false, new AtomicInteger(1));
  }

  private static List<Column> numbered(List<Field> fields, boolean ofMap, AtomicInteger nextId) {
    int first = nextId.getAndAdd(fields.size());
    List<Column> columns = new ArrayList<>();
    for (Field field : fields) {
      Type type = field.type();
      List<Column> children = numbered(type.children(), type.kind() == Type.Kind.MAP, nextId);
      columns.add(
          new Column(
              first + columns.size(), field.name(), type, ofMap && columns.isEmpty(), children));
    }
    return columns;
  }

  /** The folder of a job's data files. No other job ever uses it. */
  public static String dataFolder(String tableUrl, String job) {
    return IcebergUrl.place(tableUrl) + "/data/" + job;
  }
}
