package dev.daybreak.storage.source;

import dev.daybreak.plan.Literal;
import org.jspecify.annotations.Nullable;

/**
 * What is certain of one column in some rows.
 *
 * @param min no value is below it; null if that is unknown
 * @param max no value is above it; null if that is unknown
 */
public record Bounds(
    @Nullable Literal min, @Nullable Literal max, boolean mayHaveNulls, boolean mayHaveValues) {
  public static final Bounds UNKNOWN = new Bounds(null, null, true, true);
  public static final Bounds ALL_NULL = new Bounds(null, null, true, false);
}
