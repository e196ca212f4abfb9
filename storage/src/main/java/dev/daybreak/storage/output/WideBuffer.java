package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.WideColumn;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/** Decimals of more than 18 digits, as 16 big-endian bytes each. */
final class WideBuffer implements ValueBuffer {
  static final int BYTES = 16;

  private final ByteSink plain = new ByteSink();

  @Override
  public void append(Column column, int from, int to) {
    for (int row = from; row < to; row++) {
      if (column.isNull(row)) {
        continue;
      }
      if (column instanceof WideColumn wide) {
        add(wide.high()[row], wide.low()[row]);
      } else {
        long value = ((LongColumn) column).values()[row];
        add(value >> 63, value);
      }
    }
  }

  @Override
  public long heldBytes() {
    return plain.size();
  }

  private void add(long high, long low) {
    plain.writeFixed(Long.reverseBytes(high), Long.BYTES);
    plain.writeFixed(Long.reverseBytes(low), Long.BYTES);
  }

  @Override
  public Encoding encode(ByteSink page, Statistics statistics) {
    page.write(plain.bytes(), 0, plain.size());
    plain.resize(0);
    return Encoding.PLAIN;
  }
}
