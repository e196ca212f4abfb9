package dev.daybreak.sql.syntax;

import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.sql.syntax.Expression.Name;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A statement, or a part of one, that gives rows. */
public sealed interface Query extends Statement {
  /** A SELECT with no other clause. */
  static Query selecting(Position at, List<Expression> items, @Nullable Source from) {
    return new Block(at, false, List.of(), items, from, null, null, null, List.of(), null);
  }

  /** One SELECT with its clauses, up to QUALIFY. */
  record Block(
      Position at,
      boolean distinct,
      List<Expression> distinctOn,
      List<Expression> items,
      @Nullable Source from,
      @Nullable Expression where,
      @Nullable GroupBy groupBy,
      @Nullable Expression having,
      List<Window.Declaration> windows,
      @Nullable Expression qualify)
      implements Query {}

  /**
   * The keys of a SELECT.
   *
   * @param listed the keys before Spark's GROUPING SETS, which give grouping_id its order
   * @param distinct whether a grouping set that is repeated counts once
   * @param needsRows whether no rows make no group, not even a grand total, as in Spark
   */
  record GroupBy(
      List<Expression> listed,
      List<? extends GroupingItem> items,
      boolean distinct,
      boolean needsRows) {}

  /**
   * Rows that are written out.
   *
   * @param written the same, before Spark's dialect takes apart a row that is one struct
   */
  record Values(Position at, List<List<Expression>> rows, List<List<Expression>> written)
      implements Query {}

  record SetOperation(
      Position at, SetOperator operator, boolean all, boolean byName, Query left, Query right)
      implements Query {}

  /**
   * A DataFrame.
   *
   * @param parts its tables, queries and values, for those who look for names. They are not bound
   * @param steps binds all but its last step, and gives that
   */
  record Frame(Position at, List<Syntax> parts, Function<Frames, Query> steps) implements Query {}

  enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }

  /** A query with at least one of ORDER BY, OFFSET and LIMIT. */
  record Ordered(
      Position at,
      Query query,
      List<OrderItem> order,
      @Nullable Expression offset,
      @Nullable Expression limit)
      implements Query {}

  record With(Position at, boolean recursive, List<Definition> definitions, Query body)
      implements Query {}

  /**
   * The rows that a change writes to its table, and those that it removes.
   *
   * @param olderFiles whether it overwrites partitions, whose rows may also lie in files of an
   *     earlier partitioning. Only those files are then its {@link RowEdit#ROWS}
   */
  record Changed(Change change, TargetTable table, WriteSettings settings, boolean olderFiles)
      implements Query {
    public Changed withOlderFiles() {
      return new Changed(change, table, settings, true);
    }

    @Override
    public Position at() {
      return change.table().at();
    }

    /** What becomes of the table's rows, apart from those that the query removes. */
    public TableWrite.Mode mode() {
      return switch (change) {
        case Change.Insert insert when insert.overwrite() && settings.dynamic() ->
            TableWrite.Mode.OVERWRITE_PARTITIONS;
        case Change.Insert insert
            when insert.overwrite()
                && insert.partition().stream().allMatch(each -> each.value() == null) ->
            TableWrite.Mode.OVERWRITE;
        case Change.Delete delete when delete.where() == null && delete.partitions().isEmpty() ->
            TableWrite.Mode.OVERWRITE;
        default -> TableWrite.Mode.APPEND;
      };
    }

    /** Whether it needs the table as {@link RowEdit#ROWS}. */
    public boolean readsRows() {
      return olderFiles
          || (mode() == TableWrite.Mode.APPEND
              && !(change instanceof Change.Insert insert
                  && !insert.overwrite()
                  && insert.replaced() == null));
    }
  }

  /**
   * A query that WITH names.
   *
   * @param mostLevels if it reads itself
   */
  record Definition(Position at, String name, List<Name> columns, Query query, int mostLevels)
      implements Syntax {
    /** As in Spark. */
    static final int USUAL_LEVELS = 100;

    public Definition(Position at, String name, List<Name> columns, Query query) {
      this(at, name, columns, query, USUAL_LEVELS);
    }
  }
}
