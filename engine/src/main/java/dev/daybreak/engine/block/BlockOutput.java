package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Bytes;

/** Bytes as they are being written, in an array that grows. */
final class BlockOutput {
  private byte[] bytes = {};
  private int size;

  byte[] bytes() {
    return bytes;
  }

  int size() {
    return size;
  }

  void clear() {
    size = 0;
  }

  void putUnsigned(long value, int width) {
    int at = extend(width);
    Bytes.putLong(bytes, at, value);
  }

  /** Seven bits a byte, lowest first, with the top bit set on all but the last. */
  void putVarint(long value) {
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      putUnsigned(rest | 0x80, 1);
    }
    putUnsigned(rest, 1);
  }

  void putBytes(byte[] source, int from, int length) {
    int at = extend(length);
    Bytes.copy(source, from, bytes, at, length);
  }

  /** Adds bytes for the caller to fill, with a word to spare, and returns where they start. */
  int extend(int length) {
    if (length > bytes.length - Bytes.COPY_SLACK - size) {
      bytes = Bytes.withRoom(bytes, (long) size + length);
    }
    size += length;
    return size - length;
  }

  void setInt(int at, int value) {
    Bytes.putLong(bytes, at, Bytes.getLong(bytes, at) & -1L << Integer.SIZE | value);
  }

  void truncate(int length) {
    size = length;
  }

  /** Writes other bytes after their number. */
  void putCounted(BlockOutput other) {
    putUnsigned(other.size, Integer.BYTES);
    putBytes(other.bytes, 0, other.size);
  }
}
