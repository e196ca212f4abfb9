package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/** Values that are held as one long each. */
final class NumberBuffer implements ValueBuffer {
  private static final long MILLIS_PER_DAY = 86_400_000;

  private final Type physical;
  private final boolean hasDays;
  private final boolean deltas;
  private long[] values = new long[0];
  private int count;

  /**
   * @param hasDays whether an interval's whole days are written as days, even where hours would fit
   * @param deltas whether integers have the delta encoding, or else PLAIN
   */
  NumberBuffer(Type physical, boolean hasDays, boolean deltas) {
    this.deltas = deltas;
    this.hasDays = hasDays;
    this.physical = physical;
  }

  @Override
  public void append(Column column, int from, int to) {
    if (count + to - from > values.length) {
      values = Arrays.copyOf(values, Math.max(count + to - from, values.length * 2));
    }
    long[] source = ((LongColumn) column).values();
    boolean[] nulls = column.nulls();
    if (nulls == null) {
      System.arraycopy(source, from, values, count, to - from);
      count += to - from;
      return;
    }
    for (int row = from; row < to; row++) {
      values[count] = source[row];
      count += nulls[row] ? 0 : 1;
    }
  }

  @Override
  public Encoding encode(ByteSink page, Statistics statistics) {
    Encoding encoding = Encoding.PLAIN;
    switch (physical) {
      case BOOLEAN -> page.writePacked(values, 0, count, 1);
      case FLOAT, DOUBLE -> encodeReals(page, statistics);
      case INT32, INT64 -> {
        encodeIntegers(page, statistics);
        encoding = deltas ? Encoding.DELTA_BINARY_PACKED : Encoding.PLAIN;
      }
      case FIXED_LEN_BYTE_ARRAY -> encodeIntervals(page);
      case INT96, BYTE_ARRAY -> throw new IllegalStateException("not a number: " + physical);
    }
    count = 0;
    return encoding;
  }

  private void encodeIntegers(ByteSink page, Statistics statistics) {
    if (deltas) {
      new DeltaEncoder().encode(values, count, width() * Byte.SIZE, page);
    }
    for (int i = 0; !deltas && i < count; i++) {
      page.writeFixed(values[i], width());
    }
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    if (count > 0) {
      statistics.setMin_value(bytesOf(min)).setMax_value(bytesOf(max));
    }
  }

  private void encodeReals(ByteSink page, Statistics statistics) {
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    for (int i = 0; i < count; i++) {
      double value = Double.longBitsToDouble(values[i]);
      page.writeFixed(bitsOf(value), width());
      min = Math.min(min, value);
      max = Math.max(max, value);
    }
    // Readers disagree on where NaN sorts, so a chunk that has one gets no bounds.
    if (min <= max) {
      statistics.setMin_value(bytesOf(bitsOf(min == 0 ? -0.0 : min)));
      statistics.setMax_value(bytesOf(bitsOf(max + 0.0)));
    }
  }

  /** Parquet's interval is unsigned months, days and milliseconds. */
  private void encodeIntervals(ByteSink page) {
    for (int i = 0; i < count; i++) {
      long micros = values[i];
      if (micros < 0 || micros % 1000 != 0) {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED,
            """
            Parquet cannot hold the interval of %d microseconds: it has only whole milliseconds, \
            and no sign. Cast the column to VARCHAR, or take its epoch()."""
                .formatted(micros));
      }
      page.writeFixed(0, Integer.BYTES);
      long millis = micros / 1000;
      long days = hasDays || millis >> Integer.SIZE != 0 ? millis / MILLIS_PER_DAY : 0;
      page.writeFixed(days, Integer.BYTES);
      page.writeFixed(millis - days * MILLIS_PER_DAY, Integer.BYTES);
    }
  }

  private long bitsOf(double value) {
    return physical == Type.FLOAT
        ? Float.floatToIntBits((float) value)
        : Double.doubleToLongBits(value);
  }

  private int width() {
    return physical == Type.INT32 || physical == Type.FLOAT ? Integer.BYTES : Long.BYTES;
  }

  private byte[] bytesOf(long bits) {
    ByteSink bytes = new ByteSink();
    bytes.writeFixed(bits, width());
    return bytes.toArray();
  }
}
