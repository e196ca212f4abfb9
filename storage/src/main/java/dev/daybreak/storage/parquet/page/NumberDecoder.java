package dev.daybreak.storage.parquet.page;

import static dev.daybreak.storage.source.LittleEndian.getInt;
import static dev.daybreak.storage.source.LittleEndian.getLong;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.engine.text.Nanos;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.source.MalformedException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneRules;
import org.jspecify.annotations.Nullable;

/** PLAIN values of a fixed width that become one number each. */
final class NumberDecoder implements PlainDecoder {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
  private static final long MICROS_PER_DAY = 86_400_000_000L;

  private final Type type;
  private final @Nullable LegacyCalendar calendar;
  private final @Nullable ZoneRules zone;
  private final boolean infinities;
  private final boolean missingTimes;
  private final Storage storage;
  private final int width;

  /** What the type holds, if that is less than its storage does. */
  private final @Nullable Range range;

  private final long[] out;
  private final long[] high;
  private final Int128 nanos = new Int128();
  private final LongColumn column;
  private Bytes page = Bytes.EMPTY;
  private long capacity;
  private int next;

  private record Range(long min, long max) {}

  NumberDecoder(FileColumn source, int capacity) {
    type = source.type();
    calendar = source.calendar();
    zone = source.zone() == null ? null : rulesOf(source.zone());
    infinities = source.infinities();
    missingTimes = source.missingTimes();
    range = rangeOf(source);
    high = new long[type.nanos() ? capacity : 0];
    storage = source.storage();
    width = source.width();
    out = new long[capacity];
    column = new LongColumn(out, null);
  }

  private static @Nullable Range rangeOf(FileColumn source) {
    if (source.storage() == Storage.UINT8 || source.storage() == Storage.UINT16) {
      long values = source.storage() == Storage.UINT8 ? 1 << Byte.SIZE : 1 << Short.SIZE;
      return new Range(-values / 2, values - 1);
    }
    Type type = source.type();
    return switch (type.kind()) {
      case TINYINT -> new Range(Byte.MIN_VALUE, Byte.MAX_VALUE);
      case SMALLINT -> new Range(Short.MIN_VALUE, Short.MAX_VALUE);
      case DECIMAL ->
          type.wide()
              ? null
              : new Range(
                  1 - Math.powExact(10L, type.precision()),
                  Math.powExact(10L, type.precision()) - 1);
      default -> null;
    };
  }

  @Override
  public void start(Bytes values) {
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
    if (missingTimes) {
      refuseMissingTimes(bytes, start, positions, count);
    }
    if (type.nanos()) {
      return readNanos(bytes, start, positions, count);
    }
    switch (storage) {
      case BOOLEAN -> readBits(first, positions, count);
      case INT32, UINT8, UINT16, UINT32, MILLIS32, FLOAT ->
          readInts(bytes, start, positions, count);
      case INT64, MILLIS64, NANOS64, DOUBLE -> readLongs(bytes, start, positions, count);
      default -> {
        for (int i = 0; i < count; i++) {
          out[i] = unusual(bytes, start + (positions == null ? i : positions[i]) * width);
        }
      }
    }
    if (range != null) {
      requireWithin(range, count);
    }
    if (storage != Storage.INT32 && storage != Storage.INT64) {
      convert(count);
    }
    for (int i = 0; calendar != null && i < count; i++) {
      out[i] = calendar.toGregorian(type, out[i]);
    }
    return column;
  }

  private void refuseMissingTimes(byte[] bytes, int start, int @Nullable [] positions, int count) {
    for (int i = 0; i < count; i++) {
      int at = start + (positions == null ? i : positions[i]) * width;
      if (storage == Storage.INT96
          ? int96Micros(bytes, at) * Nanos.PER_MICRO
                  + Math.floorMod(getLong(bytes, at), Nanos.PER_MICRO)
              == Long.MIN_VALUE
          : getLong(bytes, at) == Long.MIN_VALUE) {
        throw new MalformedException(
            ErrorCode.NOT_SUPPORTED,
            "fastparquet stored a missing time, NaT, as a value. Write the file with has_nulls=True");
      }
    }
  }

  private void requireWithin(Range range, int count) {
    for (int i = 0; i < count; i++) {
      if (out[i] < range.min || out[i] > range.max) {
        throw new MalformedException(
            "the stored value %d does not fit the type that the file gives it".formatted(out[i]));
      }
    }
  }

  private long inWritersZone(long micros) {
    if (zone == null) {
      return micros;
    }
    ZoneOffset offset = zone.getOffset(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
    return micros(offset.getTotalSeconds(), Civil.MICROS_PER_SECOND, micros);
  }

  private static ZoneRules rulesOf(String zone) {
    try {
      return ZoneId.of(zone, ZoneId.SHORT_IDS).getRules();
    } catch (DateTimeException _) {
      throw new MalformedException("its writer's time zone, '%s', is unknown".formatted(zone));
    }
  }

  private Column readNanos(byte[] bytes, int start, int @Nullable [] positions, int count) {
    long beyondLong = 0;
    for (int i = 0; i < count; i++) {
      int at = start + (positions == null ? i : positions[i]) * width;
      long stored = getLong(bytes, at);
      if (storage == Storage.INT96) {
        Nanos.join(
            inWritersZone(int96Micros(bytes, at)), Math.floorMod(stored, Nanos.PER_MICRO), nanos);
      } else if (infinities && Civil.isInfinite(type.kind(), stored)) {
        Nanos.join(stored, 0, nanos);
      } else {
        nanos.set(stored);
      }
      high[i] = nanos.high();
      out[i] = nanos.low();
      beyondLong |= high[i] ^ (out[i] >> 63);
    }
    return beyondLong == 0 ? column : new WideColumn(high, out, null);
  }

  private static long int96Micros(byte[] bytes, int at) {
    long day = getInt(bytes, at + Long.BYTES);
    long time = Math.floorDiv(getLong(bytes, at), Nanos.PER_MICRO);
    // Spark counts from the Julian epoch in 64 bits, which wrap in its last few thousand years.
    // Subtracting that epoch wraps them back.
    return day < 0
        ? micros(day, MICROS_PER_DAY, time) - JULIAN_DAY_OF_EPOCH * MICROS_PER_DAY
        : micros(day - JULIAN_DAY_OF_EPOCH, MICROS_PER_DAY, time);
  }

  private void requireWholeMicros(long nanoseconds) {
    if (nanoseconds % Nanos.PER_MICRO != 0) {
      throw new MalformedException(
          ErrorCode.NOT_SUPPORTED,
          "a value has nanoseconds, which a %s cannot keep. Write the file in microseconds"
              .formatted(type));
    }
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
      case UINT8, UINT16, UINT32 -> {
        long mask = range == null ? 0xFFFFFFFFL : range.max;
        for (int i = 0; i < count; i++) {
          values[i] &= mask;
        }
      }
      case MILLIS32, MILLIS64 -> {
        for (int i = 0; i < count; i++) {
          values[i] = micros(values[i], 1000, 0);
        }
      }
      case NANOS64 -> {
        for (int i = 0; i < count; i++) {
          requireWholeMicros(values[i]);
          values[i] /= Nanos.PER_MICRO;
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
      case INT96 -> {
        requireWholeMicros(getLong(bytes, at));
        yield int96Micros(bytes, at);
      }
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
