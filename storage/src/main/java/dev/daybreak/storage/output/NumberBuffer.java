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

  /** With fewer values for each entry, a dictionary is larger than the plain values compressed. */
  private static final int INTEGERS_PER_ENTRY = 4;

  /** The digits of these compress less. */
  private static final int REALS_PER_ENTRY = 2;

  /**
   * The dictionaries of a wide table do not all fit the cache, so each is used for many values in a
   * row. It is no less than a batch.
   */
  private static final int CODED_AT_ONCE = 1 << 13;

  /** How values are written. */
  enum Form {
    PLAIN,
    /** Integers have the delta encoding. */
    DELTAS,
    /** Plain, unless few are distinct. */
    DICTIONARY
  }

  private final Type physical;
  private final boolean hasDays;
  private final Form form;
  private final NumberDictionary dictionary = new NumberDictionary();

  private final Codes codes = new Codes();

  /** Whether the dictionary is still in use. */
  private boolean coded;

  private int codeCount;

  /** Those after the codes. */
  private long[] values = new long[Byte.SIZE];

  private int count;

  /**
   * @param hasDays whether an interval's whole days are written as days, even where hours would fit
   */
  NumberBuffer(Type physical, boolean hasDays, Form form) {
    this.form = form;
    this.hasDays = hasDays;
    this.physical = physical;
    coded = mayBeCoded();
  }

  private boolean mayBeCoded() {
    return form == Form.DICTIONARY && (isInteger() || isReal());
  }

  @Override
  public void append(Column column, int from, int to) {
    makeRoom(count - codeCount + to - from);
    long[] source = ((LongColumn) column).values();
    long[] target = values;
    int end = count - codeCount;
    if (column.nulls() instanceof boolean[] nulls) {
      for (int row = from; row < to; row++) {
        target[end] = source[row];
        end += nulls[row] ? 0 : 1;
      }
    } else {
      System.arraycopy(source, from, target, end, to - from);
      end += to - from;
    }
    count = codeCount + end;
    if (coded && end >= CODED_AT_ONCE) {
      code(CODED_AT_ONCE);
    }
  }

  private void makeRoom(int needed) {
    if (needed > values.length) {
      values = Arrays.copyOf(values, Math.max(needed, values.length * 2));
    }
  }

  /** Turns so many of the waiting values into codes, or else gives up the dictionary. */
  private void code(int taken) {
    for (int i = 0; isReal() && i < taken; i++) {
      // All NaNs are one entry.
      values[i] = Double.doubleToLongBits(Double.longBitsToDouble(values[i]));
    }
    if (dictionary.code(values, taken, codes.withRoom(codeCount + taken), codeCount)) {
      codeCount += taken;
      System.arraycopy(values, taken, values, 0, count - codeCount);
    } else {
      decode();
    }
  }

  private void decode() {
    makeRoom(count);
    System.arraycopy(values, 0, values, codeCount, count - codeCount);
    long[] entries = dictionary.entries();
    for (int i = 0; i < codeCount; i++) {
      values[i] = entries[codes.get(i)];
    }
    codeCount = 0;
    coded = false;
  }

  @Override
  public long heldBytes() {
    return (long) Character.BYTES * codeCount + (long) Long.BYTES * (count - codeCount);
  }

  @Override
  public int encodeDictionary(ByteSink page) {
    if (coded) {
      code(count - codeCount);
    }
    int most = count / (isReal() ? REALS_PER_ENTRY : INTEGERS_PER_ENTRY);
    if (coded && (count == 0 || dictionary.size() > most)) {
      decode();
    }
    if (!coded) {
      return 0;
    }
    writePlain(dictionary.entries(), dictionary.size(), page);
    return dictionary.size();
  }

  @Override
  public int plainLongs() {
    return form == Form.DICTIONARY && physical == Type.INT64 && !coded ? count : 0;
  }

  @Override
  public Encoding encode(ByteSink page, Statistics statistics) {
    Encoding encoding = Encoding.PLAIN;
    if (coded) {
      setBounds(dictionary.entries(), dictionary.size(), statistics);
      codes.write(count, dictionary.size(), page);
      encoding = Encoding.RLE_DICTIONARY;
    } else if (physical == Type.BOOLEAN) {
      page.writePacked(values, 0, count, 1);
    } else if (physical == Type.FIXED_LEN_BYTE_ARRAY) {
      encodeIntervals(page);
    } else if (form == Form.DELTAS && isInteger()) {
      setBounds(values, count, statistics);
      new DeltaEncoder().encode(values, count, width() * Byte.SIZE, page);
      encoding = Encoding.DELTA_BINARY_PACKED;
    } else {
      setBounds(values, count, statistics);
      writePlain(values, count, page);
    }
    count = 0;
    codeCount = 0;
    dictionary.clear();
    coded = mayBeCoded();
    return encoding;
  }

  private boolean isInteger() {
    return physical == Type.INT32 || physical == Type.INT64;
  }

  private boolean isReal() {
    return physical == Type.FLOAT || physical == Type.DOUBLE;
  }

  private void writePlain(long[] numbers, int length, ByteSink page) {
    if (isInteger()) {
      page.writeFixed(numbers, length, width());
      return;
    }
    for (int i = 0; i < length; i++) {
      page.writeFixed(bitsOf(Double.longBitsToDouble(numbers[i])), width());
    }
  }

  private void setBounds(long[] numbers, int length, Statistics statistics) {
    if (isReal()) {
      setRealBounds(numbers, length, statistics);
      return;
    }
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = 0; i < length; i++) {
      min = Math.min(min, numbers[i]);
      max = Math.max(max, numbers[i]);
    }
    if (length > 0) {
      statistics.setMin_value(bytesOf(min)).setMax_value(bytesOf(max));
    }
  }

  private void setRealBounds(long[] numbers, int length, Statistics statistics) {
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    for (int i = 0; i < length; i++) {
      double value = Double.longBitsToDouble(numbers[i]);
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
