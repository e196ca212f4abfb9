package dev.daybreak.engine.column;

import org.jspecify.annotations.Nullable;

/**
 * Values of any fixed-width type. A wide decimal comes in this form whenever all its values fit.
 */
@SuppressWarnings("ArrayRecordComponent")
public record LongColumn(long[] values, boolean @Nullable [] nulls) implements Column {}
