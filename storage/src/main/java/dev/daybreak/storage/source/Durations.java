package dev.daybreak.storage.source;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.table.Unusable;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The units of one column's durations, which are read as counts and so must all be the same. */
public final class Durations {
  private final String column;
  private @Nullable ChronoUnit unit;

  /** The first file that has values; null while the unit is that of a file of nulls. */
  private @Nullable String from;

  private @Nullable Unusable objection;

  public Durations(String column) {
    this.column = column;
  }

  public void add(ChronoUnit other, boolean hasValues, String url) {
    if (unit == null || (from == null && hasValues)) {
      unit = other;
      from = hasValues ? url : null;
    } else if (from != null && hasValues && other != unit && objection == null) {
      objection = mixed(column, unit, from, other, url);
    }
  }

  /** Null if no file holds the column as a duration. */
  public @Nullable ChronoUnit unit() {
    return unit;
  }

  public @Nullable Unusable objection() {
    return objection;
  }

  public static Unusable mixed(
      String column, ChronoUnit one, String oneFrom, ChronoUnit other, String otherFrom) {
    return new Unusable(
        ErrorCode.TYPE_MISMATCH,
        """
        Column "%s" is a duration that counts %s in %s, but %s in %s. Write them all in one \
        unit, or read them as two tables."""
            .formatted(column, nameOf(one), oneFrom, nameOf(other), otherFrom));
  }

  private static String nameOf(ChronoUnit unit) {
    return unit == ChronoUnit.SECONDS ? "seconds" : unit.name().toLowerCase(Locale.ROOT) + "econds";
  }
}
