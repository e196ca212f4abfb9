package dev.daybreak.sql.syntax;

import dev.daybreak.sql.syntax.Expression.Name;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement, or a part of one, that gives rows. */
public sealed interface Query extends Statement {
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

  record Values(Position at, List<List<Expression>> rows) implements Query {}

  record SetOperation(
      Position at, SetOperator operator, boolean all, boolean byName, Query left, Query right)
      implements Query {}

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

  /** A query that WITH names. */
  record Definition(Position at, String name, List<Name> columns, Query query) implements Syntax {}
}
