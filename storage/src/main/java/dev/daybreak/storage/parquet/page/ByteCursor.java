package dev.daybreak.storage.parquet.page;

import dev.daybreak.storage.source.LittleEndian;
import dev.daybreak.storage.source.MalformedException;

/** Reads the headers inside a page, and never passes the page's end. */
final class ByteCursor {
  private final byte[] array;
  private final int end;
  private int at;

  ByteCursor(Bytes bytes) {
    array = bytes.array();
    at = bytes.start();
    end = bytes.end();
  }

  byte[] array() {
    return array;
  }

  int remaining() {
    return end - at;
  }

  Bytes rest() {
    return new Bytes(array, at, end);
  }

  /** Steps over some bytes, and returns where they start. */
  int take(long length) {
    MalformedException.require(length >= 0 && length <= end - at, Bytes.TRUNCATED);
    at += (int) length;
    return at - (int) length;
  }

  /** An unsigned number of up to four bytes. */
  int fixed(int width) {
    return (int) (LittleEndian.getLong(array, take(width)) & ((1L << (width * Byte.SIZE)) - 1));
  }

  long varint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = array[take(1)];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedException("a number in a page is too long");
  }

  long zigzag() {
    long value = varint();
    return (value >>> 1) ^ -(value & 1);
  }
}
