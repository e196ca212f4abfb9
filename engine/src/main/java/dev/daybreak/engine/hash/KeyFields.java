package dev.daybreak.engine.hash;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.StringCoder;
import dev.daybreak.engine.column.StringTable;
import dev.daybreak.engine.pack.Fields;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes key columns apart into {@link Fields}, with each string as its id in a table. */
final class KeyFields {
  final Fields fields;

  private final @Nullable StringCoder[] coders;
  private int[] stringIds = {};

  /** There is a table for each column of strings, and null for the others. */
  KeyFields(@Nullable StringTable[] strings, boolean inserts) {
    fields = new Fields(strings.length);
    coders = new StringCoder[strings.length];
    for (int column = 0; column < coders.length; column++) {
      StringTable table = strings[column];
      if (table != null) {
        coders[column] = inserts ? StringCoder.inserting(table) : StringCoder.finding(table);
      }
    }
  }

  /** The fields last until the next call. */
  Fields load(Column[] keys, int count) {
    for (int column = 0; column < coders.length; column++) {
      if (coders[column] == null) {
        fields.setNumbers(column, keys[column], count);
      } else {
        stringIds = stringIds.length < count ? new int[Batch.capacity(count)] : stringIds;
        coder(column).code(keys[column], count, stringIds);
        fields.setInts(column, stringIds, keys[column].nulls(), count);
      }
    }
    return fields;
  }

  StringCoder coder(int column) {
    return Objects.requireNonNull(coders[column]);
  }
}
