package dev.daybreak.storage.parquet.page;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Dictionary;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.storage.source.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * A decoded dictionary page, which shares no array with anything that changes.
 *
 * @param strings the same values, if they are strings
 */
record PageDictionary(Column values, int size, @Nullable Dictionary strings, long retainedBytes) {
  /**
   * Strings stay in the array of {@code plain}, so nothing may overwrite that.
   *
   * @param memory counts the arrays that it makes
   */
  static PageDictionary decode(FileColumn column, Bytes plain, int size, Buffer memory) {
    long leastBytes = column.width() == FileColumn.VARIABLE ? Integer.BYTES : column.width();
    MalformedException.require(
        size > 0 && size * leastBytes <= plain.length(), "a dictionary page is damaged");
    memory.countDecoded((long) size * bytesPerEntry(column));
    PlainDecoder decoder = PlainDecoder.of(column, size);
    decoder.start(plain);
    Column values = decoder.read(size, null, size);
    Dictionary strings = values instanceof StringColumn text ? new Dictionary(text, size) : null;
    return new PageDictionary(values, size, strings, plain.length() + (long) size * Long.BYTES);
  }

  private static int bytesPerEntry(FileColumn column) {
    return switch (column.storage()) {
      case UUID -> Long.BYTES + BinaryDecoder.UUID_CHARACTERS;
      case DECIMAL_BYTES, UINT64 -> 3 * Long.BYTES;
      default -> (column.type().nanos() ? 2 : 1) * Long.BYTES;
    };
  }
}
