package dev.daybreak.engine.column;

import org.jspecify.annotations.Nullable;

/** Signed 128-bit values, of a decimal with more than 18 digits. */
@SuppressWarnings("ArrayRecordComponent")
public record WideColumn(long[] high, long[] low, boolean @Nullable [] nulls) implements Column {}
