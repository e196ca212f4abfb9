package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One block as it is being written, in {@link BlockFormat}. */
final class BlockOutput {
  private byte[] bytes = {};
  private int size;
  private long least;
  private long greatest;

  void begin(int rows, int columns) {
    size = 0;
    putUnsigned(BlockFormat.VERSION, 1);
    putUnsigned(rows, 2);
    putUnsigned(columns, 2);
  }

  void end(int bucket, int rows, BlockSink sink) {
    putUnsigned(0, BlockFormat.PADDING);
    sink.append(bucket, rows, bytes, 0, size);
  }

  long retainedBytes() {
    return bytes.length;
  }

  /** The bounds of what {@link #putIntegers} last wrote. */
  long least() {
    return least;
  }

  long greatest() {
    return greatest;
  }

  byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  void putUnsigned(long value, int width) {
    bytes = Bytes.withRoom(bytes, (long) size + Long.BYTES);
    Bytes.putLong(bytes, size, value);
    size += width;
  }

  void putBytes(byte[] source, int from, int length) {
    bytes = Bytes.withRoom(bytes, (long) size + length);
    Bytes.copy(source, from, bytes, size, length);
    size += length;
  }

  /** Starts a column. */
  void putForm(int form, boolean @Nullable [] nulls, int from, int count) {
    int formAt = size;
    putUnsigned(form, 1);
    if (nulls == null) {
      return;
    }
    long any = 0;
    for (int done = 0; done < count; done += Long.SIZE) {
      int bits = Math.min(Long.SIZE, count - done);
      long word = 0;
      for (int bit = 0; bit < bits; bit++) {
        word |= (nulls[from + done + bit] ? 1L : 0L) << bit;
      }
      putUnsigned(word, Math.ceilDiv(bits, Byte.SIZE));
      any |= word;
    }
    if (any == 0) {
      size = formAt + 1;
    } else {
      bytes[formAt] = (byte) (form | BlockFormat.HAS_NULLS);
    }
  }

  void putIntegers(long[] values, int from, int count) {
    int to = from + count;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    least = min;
    greatest = max;
    int bits = Long.SIZE - Long.numberOfLeadingZeros(max - min);
    bits = bits > BlockFormat.MAX_PACKED_BITS ? Long.SIZE : bits;
    putUnsigned(bits, 1);
    putUnsigned(min, Long.BYTES);
    int packedBytes = Math.ceilDiv(count * bits, Byte.SIZE);
    bytes = Bytes.withRoom(bytes, (long) size + packedBytes);
    if (bits > 0) {
      pack(values, from, to, min, bits, bytes, size);
    }
    size += packedBytes;
  }

  private static void pack(
      long[] values, int from, int to, long min, int bits, byte[] target, int start) {
    int at = start;
    long word = 0;
    int used = 0;
    for (int i = from; i < to; i++) {
      long value = values[i] - min;
      word |= value << used;
      used += bits;
      if (used >= Long.SIZE) {
        Bytes.putLong(target, at, word);
        at += Long.BYTES;
        used -= Long.SIZE;
        word = (value >>> 1) >>> (bits - used - 1);
      }
    }
    Bytes.putLong(target, at, word);
  }
}
