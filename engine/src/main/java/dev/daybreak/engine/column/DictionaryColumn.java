package dev.daybreak.engine.column;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Strings as positions in a dictionary. A null row's code is still a valid position. */
@SuppressWarnings("ArrayRecordComponent")
public record DictionaryColumn(Dictionary dictionary, int[] codes, boolean @Nullable [] nulls)
    implements Column {
  /** Strings as codes into themselves, so that rows picked from them stay encoded. */
  public static DictionaryColumn of(StringColumn text, int size) {
    int[] codes = new int[size];
    Arrays.setAll(codes, code -> code);
    StringColumn values = new StringColumn(text.bytes(), text.starts(), text.lengths(), null);
    return new DictionaryColumn(new Dictionary(values, size), codes, text.nulls());
  }
}
