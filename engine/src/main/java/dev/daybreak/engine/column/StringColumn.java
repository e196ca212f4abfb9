package dev.daybreak.engine.column;

import org.jspecify.annotations.Nullable;

/**
 * Views into one array of bytes. They may overlap and lie in any order, so choosing rows copies no
 * text.
 */
@SuppressWarnings("ArrayRecordComponent")
public record StringColumn(byte[] bytes, int[] starts, int[] lengths, boolean @Nullable [] nulls)
    implements Column {}
