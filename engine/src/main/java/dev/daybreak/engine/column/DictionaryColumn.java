package dev.daybreak.engine.column;

import org.jspecify.annotations.Nullable;

/** Strings as positions in a dictionary. A null row's code is still a valid position. */
@SuppressWarnings("ArrayRecordComponent")
public record DictionaryColumn(Dictionary dictionary, int[] codes, boolean @Nullable [] nulls)
    implements Column {}
