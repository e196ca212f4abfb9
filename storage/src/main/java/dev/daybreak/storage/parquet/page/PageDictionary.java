package dev.daybreak.storage.parquet.page;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Dictionary;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.storage.source.MalformedException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A decoded dictionary page, which shares no array with anything that changes.
 *
 * @param strings the same values, if they are strings
 */
record PageDictionary(Column values, int size, @Nullable Dictionary strings, long retainedBytes) {
  static PageDictionary decode(FileColumn column, Bytes plain, int size) {
    long leastBytes = column.width() == FileColumn.VARIABLE ? Integer.BYTES : column.width();
    MalformedException.require(
        size > 0 && size * leastBytes <= plain.length(), "a dictionary page is damaged");
    Bytes kept = plain;
    if (column.type().bytes()) {
      byte[] copy = Arrays.copyOfRange(plain.array(), plain.start(), plain.end() + Buffer.PADDING);
      kept = new Bytes(copy, 0, plain.length());
    }
    PlainDecoder decoder = PlainDecoder.of(column, size);
    decoder.start(kept, false);
    Column values = decoder.read(size, null, size);
    Dictionary strings = values instanceof StringColumn text ? new Dictionary(text, size) : null;
    return new PageDictionary(values, size, strings, plain.length() + (long) size * Long.BYTES);
  }
}
