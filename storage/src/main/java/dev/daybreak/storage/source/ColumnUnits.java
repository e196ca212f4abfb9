package dev.daybreak.storage.source;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.table.CountUnit;
import dev.daybreak.plan.table.Unusable;
import org.jspecify.annotations.Nullable;

/** The units that a table's files declare for one column of counts, which must all be the same. */
public final class ColumnUnits {
  private final String column;
  private @Nullable CountUnit unit;

  /** The first file that has values; null while the unit is that of a file of nulls. */
  private @Nullable String from;

  private @Nullable Unusable objection;

  public ColumnUnits(String column) {
    this.column = column;
  }

  public void add(CountUnit other, boolean hasValues, String url) {
    if (unit == null || (from == null && hasValues)) {
      unit = other;
      from = hasValues ? url : null;
    } else if (from != null && hasValues && !other.equals(unit) && objection == null) {
      objection = mixed(column, unit, from, other, url);
    }
  }

  /** Null if no file holds the column as a duration. */
  public @Nullable CountUnit unit() {
    return unit;
  }

  public @Nullable Unusable objection() {
    return objection;
  }

  public static Unusable mixed(
      String column, CountUnit one, String oneFrom, CountUnit other, String otherFrom) {
    return new Unusable(
        ErrorCode.TYPE_MISMATCH,
        """
        Column "%s" counts %s in %s, but %s in %s. Write them all in one \
        unit, or read them as two tables."""
            .formatted(column, one, oneFrom, other, otherFrom));
  }
}
