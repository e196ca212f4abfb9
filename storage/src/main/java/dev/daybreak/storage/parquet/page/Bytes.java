package dev.daybreak.storage.parquet.page;

import dev.daybreak.storage.source.LittleEndian;
import dev.daybreak.storage.source.MalformedException;
import java.util.Arrays;

/** A range of an array that has {@link Buffer#PADDING} bytes or more after the range. */
@SuppressWarnings("ArrayRecordComponent")
public record Bytes(byte[] array, int start, int end) {
  static final Bytes EMPTY = new Bytes(new byte[Buffer.PADDING], 0, 0);
  static final String TRUNCATED = "a page ends before its values do";

  public int length() {
    return end - start;
  }

  Bytes copy() {
    return new Bytes(Arrays.copyOfRange(array, start, end + Buffer.PADDING), 0, length());
  }

  /** The first so many bytes. */
  Bytes first(long length) {
    MalformedException.require(length >= 0 && length <= length(), TRUNCATED);
    return new Bytes(array, start, start + (int) length);
  }

  /** All but the first so many bytes. */
  Bytes after(long length) {
    return new Bytes(array, first(length).end, end);
  }

  /** The bytes that a leading four-byte length counts. */
  Bytes lengthPrefixed() {
    return after(Integer.BYTES).first(LittleEndian.getInt(array, start));
  }
}
