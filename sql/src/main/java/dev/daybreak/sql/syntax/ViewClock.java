package dev.daybreak.sql.syntax;

import java.time.Instant;
import java.util.Map;

/**
 * The moment at which a cached view's rows were computed: its time, and its versions of tables.
 *
 * @param id equal only for equal moments
 * @param tables by a table's name, the name that this version has if it is no longer the current
 * @param within by folded name, the moments of the views in it that were cached before it
 */
public record ViewClock(
    String id, Instant now, Map<String, String> tables, Map<String, ViewClock> within) {
  /** The moment of a view that this one reads. */
  public ViewClock in(String view) {
    return within.getOrDefault(Names.fold(view), this);
  }
}
