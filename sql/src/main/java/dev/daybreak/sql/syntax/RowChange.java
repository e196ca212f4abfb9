package dev.daybreak.sql.syntax;

import dev.daybreak.plan.Nodes;
import java.util.List;

/**
 * A statement that changes rows: INSERT, MERGE, UPDATE, DELETE or TRUNCATE.
 *
 * @param with the queries that a WITH before it names
 * @param changes several only in Hive's {@code FROM t INSERT ... INSERT ...}
 */
public record RowChange(
    Position at, boolean recursive, List<Query.Definition> with, List<Change> changes)
    implements Statement {
  /** The values and queries in it, in written order. */
  public List<Syntax> parts() {
    return Nodes.concat(with, changes.stream().flatMap(change -> change.parts().stream()).toList());
  }

  /** The query of one of its changes, or of a part of one. */
  public Query queryOf(Query change) {
    return with.isEmpty() ? change : new Query.With(at, recursive, with, change);
  }
}
