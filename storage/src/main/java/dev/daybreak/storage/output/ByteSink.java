package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.storage.source.LittleEndian;
import java.io.OutputStream;
import java.util.Arrays;

/** A growing array of bytes, with the number formats of Parquet pages. */
final class ByteSink extends OutputStream {
  private byte[] bytes = new byte[256];
  private int size;

  byte[] bytes() {
    return bytes;
  }

  int size() {
    return size;
  }

  void resize(int newSize) {
    size = newSize;
  }

  byte[] toArray() {
    return Heap.copyOf(bytes, size);
  }

  /** Makes room for so many more bytes, and a few words beyond them. */
  void reserve(int more) {
    int needed = Math.addExact(size + Bytes.COPY_SLACK, more);
    if (needed > bytes.length) {
      bytes = Heap.copyOf(bytes, Math.max(needed, bytes.length * 2));
    }
  }

  @Override
  public void write(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  @Override
  public void write(byte[] source, int start, int length) {
    reserve(length);
    Bytes.copy(source, start, bytes, size, length);
    size += length;
  }

  /**
   * How many bytes are the same from two places on, up to a limit. The spare word after the end may
   * be read, and what it holds cannot change the result.
   */
  int matchLength(int a, int b, int limit) {
    for (int length = 0; length < limit; length += Long.BYTES) {
      long difference =
          LittleEndian.getLong(bytes, a + length) ^ LittleEndian.getLong(bytes, b + length);
      if (difference != 0) {
        return Math.min(limit, length + Long.numberOfTrailingZeros(difference) / Byte.SIZE);
      }
    }
    return limit;
  }

  /** The low {@code width} bytes of a value, lowest first. */
  void writeFixed(long value, int width) {
    reserve(width);
    LittleEndian.putLong(bytes, size, value);
    size += width;
  }

  void writeFixed(long[] values, int count, int width) {
    reserve(Math.multiplyExact(count, width));
    for (int i = 0; i < count; i++) {
      LittleEndian.putLong(bytes, size + i * width, values[i]);
    }
    size += count * width;
  }

  void writeVarint(long value) {
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      write((int) rest | 0x80);
    }
    write((int) rest);
  }

  void writeZigzag(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  /** Packs values that each fit {@code width} bits, lowest bit first, filling the last byte. */
  void writePacked(long[] values, int from, int count, int width) {
    int length = (int) (((long) count * width + 7) / 8);
    reserve(length);
    int at = size;
    long word = 0;
    int used = 0;
    for (int i = from; i < from + count; i++) {
      word |= values[i] << used;
      used += width;
      if (used >= Long.SIZE) {
        LittleEndian.putLong(bytes, at, word);
        at += Long.BYTES;
        used -= Long.SIZE;
        word = used == 0 ? 0 : values[i] >>> (width - used);
      }
    }
    LittleEndian.putLong(bytes, at, word);
    size += length;
  }

  /**
   * Writes values as one bit-packed run of Parquet's hybrid. It pads the array with zeros, to a
   * multiple of eight.
   */
  void writeHybrid(char[] values, int count, int width) {
    int groups = (count + 7) / 8;
    Arrays.fill(values, count, 8 * groups, (char) 0);
    writeVarint(groups << 1 | 1);
    reserve(groups * width);
    for (int group = 0; group < groups; group++) {
      long low = packFour(values, 8 * group, width);
      long high = packFour(values, 8 * group + 4, width);
      // Two shifts, since one of 64 bits would do nothing.
      LittleEndian.putLong(bytes, size + group * width, low | high << 2 * width << 2 * width);
      LittleEndian.putLong(bytes, size + group * width + 8, high >>> (Long.SIZE - 4 * width));
    }
    size += groups * width;
  }

  private static long packFour(char[] values, int at, int width) {
    long first = values[at] | (long) values[at + 1] << width;
    return first | (values[at + 2] | (long) values[at + 3] << width) << 2 * width;
  }

  static int bitsOf(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
