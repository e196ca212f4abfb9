package dev.daybreak.sql.syntax;

import java.time.Instant;
import java.util.Map;

/**
 * The time in the rows of a cached view.
 *
 * @param within by folded name, the times of the views in it that were cached before it
 */
public record ViewClock(Instant now, Map<String, Instant> within) {
  /** The clock of a view that this one reads. */
  public ViewClock in(String view) {
    return new ViewClock(within.getOrDefault(Names.fold(view), now), within);
  }
}
