package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.engine.text.Nanos;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/** Timestamps of nanoseconds, for which Parquet has only 64 bits. */
final class NanosBuffer implements ValueBuffer {
  private final Field field;
  private final NumberBuffer longs = new NumberBuffer(Type.INT64, false, NumberBuffer.Form.DELTAS);
  private final Int128 value = new Int128();
  private long[] narrow = {};

  // Whether the chunk has infinities, and whether it has the times that are stored as those are.
  private boolean infinite;
  private boolean outermost;

  NanosBuffer(Field field) {
    this.field = field;
  }

  @Override
  public void append(Column column, int from, int to) {
    if (narrow.length < to) {
      narrow = new long[to];
    }
    for (int row = from; row < to; row++) {
      narrow[row] = column.isNull(row) ? 0 : stored(column, row);
    }
    longs.append(new LongColumn(narrow, column.nulls()), from, to);
  }

  @Override
  public long heldBytes() {
    return longs.heldBytes();
  }

  private long stored(Column column, int row) {
    if (value.set(column, row).fitsLong()) {
      outermost |= Civil.isInfinite(field.type().kind(), value.low());
      return value.low();
    }
    Nanos.split(value);
    if (Civil.isInfinite(field.type().kind(), value.low())) {
      infinite = true;
      return value.low();
    }
    throw new JobException(
        ErrorCode.NOT_SUPPORTED,
        """
        Parquet cannot hold %s in nanoseconds, which reach from 1677 to 2262. Cast the column \
        "%s" to %s, which has microseconds."""
            .formatted(
                TextWriter.show(field.type(), column, row), field.name(), field.type().inMicros()));
  }

  @Override
  public Encoding encode(ByteSink page, Statistics statistics) {
    if (outermost && infinite) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          """
          Parquet stores infinity as it does the last nanosecond that it can hold, and the column \
          "%s" has both. Cast it to %s, which has microseconds."""
              .formatted(field.name(), field.type().inMicros()));
    }
    if (outermost) {
      statistics.setIs_max_value_exact(true); // So that it is not read as infinity.
    }
    outermost = false;
    infinite = false;
    return longs.encode(page, statistics);
  }
}
