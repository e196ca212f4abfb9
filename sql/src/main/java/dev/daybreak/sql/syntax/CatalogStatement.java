package dev.daybreak.sql.syntax;

import dev.daybreak.sql.syntax.Expression.Name;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that changes or shows what a catalog holds. */
public sealed interface CatalogStatement extends Statement {
  /** The queries and values in it, in written order. */
  default List<Syntax> parts() {
    return List.of();
  }

  /** What a CREATE does if the name is taken. */
  enum IfTaken {
    FAIL,
    KEEP,
    REPLACE
  }

  /** Its columns are listed, those of another table, or those of its query. */
  record CreateTable(
      Position at,
      Name name,
      IfTaken ifTaken,
      List<ColumnDefinition> columns,
      @Nullable Name like,
      List<PartitionField> partitioning,
      Map<String, String> properties,
      @Nullable String location,
      @Nullable Query query)
      implements CatalogStatement {
    @Override
    public List<Syntax> parts() {
      return query == null ? List.of() : List.of(query);
    }
  }

  /** The name has several parts if it is that of a struct's field. */
  record ColumnDefinition(Name name, TypeName type, boolean required, @Nullable String comment) {}

  /**
   * A column, or a function of one.
   *
   * @param transform as Iceberg spells it, such as {@code identity}, {@code day} or {@code
   *     bucket[16]}
   */
  record PartitionField(Name column, String transform) {}
}
