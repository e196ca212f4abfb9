package dev.daybreak.storage.parquet.page;

import static dev.daybreak.storage.source.LittleEndian.getInt;
import static dev.daybreak.storage.source.LittleEndian.getLong;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.storage.source.MalformedException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** PLAIN values of a fixed width that become one long each. */
final class NumberDecoder implements PlainDecoder {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
  private static final long MICROS_PER_DAY = 86_400_000_000L;

  private final Storage storage;
  private final int width;
  private final long[] out;
  private final LongColumn column;
  private Bytes page = Bytes.EMPTY;
  private long capacity;
  private int next;

  NumberDecoder(FileColumn source, int capacity) {
    storage = source.storage();
    width = source.width();
    out = new long[capacity];
    column = new LongColumn(out, null);
  }

  @Override
  public void start(Bytes values, boolean checked) {
    page = values;
    next = 0;
    capacity =
        storage == Storage.BOOLEAN ? (long) values.length() * Byte.SIZE : values.length() / width;
  }

  @Override
  public void skip(int count) {
    MalformedException.require(count <= capacity - next, Bytes.TRUNCATED);
    next += count;
  }

  @Override
  public Column read(int consumed, int @Nullable [] positions, int count) {
    int first = next;
    skip(consumed);
    byte[] bytes = page.array();
    int start = page.start() + first * width;
    switch (storage) {
      case BOOLEAN -> readBits(first, positions, count);
      case INT32, UINT32, MILLIS32, FLOAT -> readInts(bytes, start, positions, count);
      case INT64, MILLIS64, NANOS64, DOUBLE -> readLongs(bytes, start, positions, count);
      default -> {
        for (int i = 0; i < count; i++) {
          out[i] = unusual(bytes, start + (positions == null ? i : positions[i]) * width);
        }
      }
    }
    if (storage != Storage.INT32 && storage != Storage.INT64) {
      convert(count);
    }
    return column;
  }

  private void readBits(int first, int @Nullable [] positions, int count) {
    for (int i = 0; i < count; i++) {
      int bit = first + (positions == null ? i : positions[i]);
      out[i] = page.array()[page.start() + (bit >>> 3)] >> (bit & 7) & 1;
    }
  }

  private void readInts(byte[] bytes, int start, int @Nullable [] positions, int count) {
    long[] values = out;
    if (positions == null) {
      for (int i = 0; i < count; i++) {
        values[i] = getInt(bytes, start + i * Integer.BYTES);
      }
    } else {
      for (int i = 0; i < count; i++) {
        values[i] = getInt(bytes, start + positions[i] * Integer.BYTES);
      }
    }
  }

  private void readLongs(byte[] bytes, int start, int @Nullable [] positions, int count) {
    long[] values = out;
    if (positions == null) {
      ByteBuffer.wrap(bytes, start, count * Long.BYTES)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .get(values, 0, count);
    } else {
      for (int i = 0; i < count; i++) {
        values[i] = getLong(bytes, start + positions[i] * Long.BYTES);
      }
    }
  }

  private void convert(int count) {
    long[] values = out;
    switch (storage) {
      case UINT32 -> {
        for (int i = 0; i < count; i++) {
          values[i] &= 0xFFFFFFFFL;
        }
      }
      case MILLIS32, MILLIS64 -> {
        for (int i = 0; i < count; i++) {
          values[i] = micros(values[i], 1000, 0);
        }
      }
      case NANOS64 -> {
        for (int i = 0; i < count; i++) {
          values[i] = Math.floorDiv(values[i], 1000);
        }
      }
      case FLOAT -> {
        for (int i = 0; i < count; i++) {
          values[i] = Reals.bits(Float.intBitsToFloat((int) values[i]));
        }
      }
      case DOUBLE -> {
        for (int i = 0; i < count; i++) {
          values[i] = Reals.bits(Double.longBitsToDouble(values[i]));
        }
      }
      default -> {}
    }
  }

  private long unusual(byte[] bytes, int at) {
    return switch (storage) {
      case INT96 ->
          micros(
              getInt(bytes, at + Long.BYTES) - JULIAN_DAY_OF_EPOCH,
              MICROS_PER_DAY,
              Math.floorDiv(getLong(bytes, at), 1000));
      case INTERVAL -> {
        if (getInt(bytes, at) != 0) {
          throw new MalformedException(
              ErrorCode.NOT_SUPPORTED, "an interval has months, which have no fixed length");
        }
        long millis = Integer.toUnsignedLong(getInt(bytes, at + Long.BYTES));
        yield micros(getInt(bytes, at + Integer.BYTES), MICROS_PER_DAY, millis * 1000);
      }
      case FLOAT16 -> Reals.bits(Float.float16ToFloat((short) getInt(bytes, at)));
      default -> throw new IllegalStateException("not a number: " + storage);
    };
  }

  private static long micros(long units, long microsPerUnit, long more) {
    try {
      return Math.addExact(Math.multiplyExact(units, microsPerUnit), more);
    } catch (ArithmeticException e) {
      throw new MalformedException("a time is more than 290,000 years from 1970");
    }
  }
}
