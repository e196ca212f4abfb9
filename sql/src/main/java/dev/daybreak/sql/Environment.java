package dev.daybreak.sql;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;

/**
 * What a query sees besides its tables. It is pinned at submission.
 *
 * @param parameters the value of each {@code $name}, which is typed as a string literal would be
 */
public record Environment(Instant now, ZoneId zone, Map<String, String> parameters) {
  /** In UTC, without parameters. */
  public static Environment at(Instant now) {
    return new Environment(now, ZoneOffset.UTC, Map.of());
  }
}
