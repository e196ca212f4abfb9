package dev.daybreak.sql.syntax;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.table.StoredRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a cached view, which stand in for its query.
 *
 * @param stored has the named columns, and then one for each key of the order
 */
public record ViewRows(
    StoredRows stored,
    List<String> names,
    List<Direction> order,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Naming naming) {
  /**
   * What a seeded draw needs, to give these rows what it gave them before they were stored.
   *
   * @param fleeting the places of the columns that were made of the clock, or of a draw with no
   *     seed
   * @param draws how many they had passed through, one after another
   */
  public record Naming(List<Integer> fleeting, int draws) {}

  /** Of one key. */
  public record Direction(boolean descending, boolean nullsFirst) {}
}
