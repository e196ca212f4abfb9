package dev.daybreak.sql.syntax;

import dev.daybreak.plan.table.StoredRows;
import java.util.List;

/**
 * The rows of a cached view, which stand in for its query.
 *
 * @param stored has the named columns, and then one for each key of the order
 */
public record ViewRows(StoredRows stored, List<String> names, List<Direction> order) {
  /** Of one key. */
  public record Direction(boolean descending, boolean nullsFirst) {}
}
