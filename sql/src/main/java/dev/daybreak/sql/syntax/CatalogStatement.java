package dev.daybreak.sql.syntax;

import dev.daybreak.plan.table.TableEdit;
import dev.daybreak.plan.table.Transform;
import dev.daybreak.sql.syntax.Expression.Name;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that changes or shows what a catalog holds. */
public sealed interface CatalogStatement extends Statement {
  String WRITING_DELTA =
      "Writing Delta (copy the table once, by CREATE TABLE t AS SELECT * FROM delta.`PATH`, and change that Iceberg table)";

  /** The queries and values in it, in written order. */
  default List<Syntax> parts() {
    return switch (this) {
      case CreateTable table when table.query != null -> List.of(table.query);
      case CreateView view -> List.of(view.query);
      case CreateFunction function -> List.of(function.definition);
      case DescribeQuery describe -> List.of(describe.query);
      case Call call -> List.copyOf(call.arguments);
      default -> List.of();
    };
  }

  /** What a name may stand for. */
  enum Kind {
    SCHEMA,
    TABLE,
    VIEW,
    FUNCTION
  }

  /** What a CREATE does if the name is taken. */
  enum IfTaken {
    FAIL,
    KEEP,
    REPLACE,
    /** Only for a table with a query, whose rows are then inserted by name. */
    APPEND
  }

  /**
   * Its columns are listed, those of another table, or those of its query.
   *
   * @param properties with any COMMENT, as {@code comment}
   * @param mustExist whether it is REPLACE TABLE, with no CREATE OR
   */
  record CreateTable(
      Position at,
      Name name,
      IfTaken ifTaken,
      List<ColumnDefinition> columns,
      @Nullable Name like,
      List<PartitionField> partitioning,
      Map<String, String> properties,
      @Nullable String location,
      @Nullable Query query,
      Format format,
      boolean mustExist)
      implements CatalogStatement {
    /** The property of an Iceberg table that was made as EXTERNAL. */
    public static final String EXTERNAL = "external";

    /** The option that asks for {@link IfTaken#APPEND}. */
    public static final String APPEND = "daybreak.append";
  }

  /**
   * How a table is to be stored.
   *
   * @param name after USING, or {@code hive} for STORED AS
   * @param options which are also among its properties
   * @param buckets the part of its partitioning that CLUSTERED BY gave
   */
  record Format(@Nullable String name, Map<String, String> options, List<PartitionField> buckets) {}

  /** The name has several parts if it is that of a struct's field. */
  record ColumnDefinition(
      Name name,
      TypeName type,
      boolean required,
      @Nullable String comment,
      @Nullable Expression otherwise,
      List<TableEdit.Part> parts) {}

  /** A column, or a function of one. */
  record PartitionField(Name column, Transform transform) {}

  /**
   * A stored view.
   *
   * @param alters whether it is ALTER VIEW, which needs one and keeps its properties
   * @param sql the text of its query
   */
  record CreateView(
      Position at,
      Name name,
      IfTaken ifTaken,
      boolean alters,
      List<ViewColumn> columns,
      Map<String, String> properties,
      Query query,
      String sql,
      Source.@Nullable Files external)
      implements CatalogStatement {
    /** The property of an external table that is CLUSTERED BY. */
    public static final String BUCKETS = "numBuckets";
  }

  record ViewColumn(Name name, @Nullable String comment) {}

  /**
   * A stored function.
   *
   * @param sql the text that follows its name
   */
  record CreateFunction(
      Position at, Name name, IfTaken ifTaken, Statement.Temporary definition, String sql)
      implements CatalogStatement {}

  record CreateSchema(Position at, Name name, IfTaken ifTaken, Map<String, String> properties)
      implements CatalogStatement {}

  record Drop(Position at, Kind kind, Name name, boolean ifExists, boolean cascade, boolean purge)
      implements CatalogStatement {}

  record Rename(Position at, Kind kind, Name name, Name to) implements CatalogStatement {}

  /** Its edits are made together. Only those of properties apply to a view or a schema. */
  record Alter(Position at, Kind kind, Name name, List<Edit> edits) implements CatalogStatement {}

  /** A {@link TableEdit}, or one whose type the dialect has yet to give a meaning. */
  sealed interface Edit {
    record Plain(TableEdit edit) implements Edit {}

    record AddColumn(ColumnDefinition column, boolean ifAbsent) implements Edit {}

    record SetDefault(Name column, Expression value) implements Edit {}

    record ChangeType(Name column, TypeName type) implements Edit {}
  }

  /**
   * A list of names, or of what one table has.
   *
   * @param in the schema or the table
   * @param pattern of the names, or the key of a property
   */
  record Show(Position at, Shown what, @Nullable Name in, @Nullable String pattern)
      implements CatalogStatement {}

  enum Shown {
    CATALOGS,
    CURRENT_SCHEMA,
    SCHEMAS,
    TABLES,
    TABLES_EXTENDED,
    VIEWS,
    FUNCTIONS,
    COLUMNS,
    PROPERTIES,
    PARTITIONS,
    CREATE_TABLE
  }

  /** A table's kind stands for a view's too. */
  record Describe(Position at, Kind kind, Name name, boolean extended, @Nullable Name column)
      implements CatalogStatement {}

  record DescribeQuery(Position at, Query query) implements CatalogStatement {}

  record Call(Position at, Name procedure, List<Expression> arguments)
      implements CatalogStatement {}
}
