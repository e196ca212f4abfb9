package dev.daybreak.sql.syntax;

import dev.daybreak.sql.syntax.Expression.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a statement does to the rows of one table. */
public sealed interface Change {
  Name table();

  /** The values and queries in it, in written order. */
  List<Syntax> parts();

  /**
   * INSERT INTO or INSERT OVERWRITE.
   *
   * @param columns empty unless they are listed
   * @param replaced the condition of REPLACE WHERE
   * @param rows a bare VALUES is {@link Query.Values} in either dialect
   */
  record Insert(
      Name table,
      boolean overwrite,
      List<PartitionValue> partition,
      List<Name> columns,
      boolean byName,
      @Nullable Expression replaced,
      Query rows)
      implements Change {
    @Override
    public List<Syntax> parts() {
      return replaced == null ? List.of(rows) : List.of(replaced, rows);
    }
  }

  /** An entry of {@code PARTITION (day = '2026-01-31', hub)}. */
  record PartitionValue(Name column, @Nullable Expression value) {}

  record Update(
      Name table, @Nullable Name alias, List<Assignment> assignments, @Nullable Expression where)
      implements Change {
    @Override
    public List<Syntax> parts() {
      return Stream.<Syntax>concat(
              assignments.stream().map(Assignment::value), Stream.ofNullable(where))
          .toList();
    }
  }

  /** The name may go on into a struct. It is null if the column goes by position. */
  record Assignment(@Nullable Name column, Expression value) {}

  /**
   * DELETE, TRUNCATE or DROP PARTITION.
   *
   * @param partitions if there are any, the rows of these go
   */
  record Delete(
      Name table,
      @Nullable Name alias,
      @Nullable Expression where,
      List<List<PartitionValue>> partitions)
      implements Change {
    @Override
    public List<Syntax> parts() {
      return where == null ? List.of() : List.of(where);
    }
  }

  /**
   * MERGE, or DuckDB's UPDATE with FROM or DELETE with USING.
   *
   * @param evolves whether the table gains the source's columns that it assigns, and lacks
   */
  record Merge(
      Name table,
      @Nullable Name alias,
      Source source,
      Expression on,
      List<Rule> rules,
      boolean evolves)
      implements Change {
    @Override
    public List<Syntax> parts() {
      List<Syntax> parts = new ArrayList<>(List.of(source, on));
      for (Rule rule : rules) {
        Stream.ofNullable(rule.condition).forEach(parts::add);
        rule.assignments.forEach(each -> parts.add(each.value));
      }
      return parts;
    }
  }

  /**
   * One WHEN of a MERGE. Unless it deletes, it inserts a source row or updates a target row.
   *
   * @param assignments none if it deletes, or has a star
   */
  record Rule(
      Position at,
      Rows rows,
      @Nullable Expression condition,
      boolean deletes,
      List<Assignment> assignments) {}

  /** Which of a MERGE's rows a rule is for. */
  enum Rows {
    MATCHED,
    ONLY_IN_SOURCE,
    ONLY_IN_TARGET
  }
}
