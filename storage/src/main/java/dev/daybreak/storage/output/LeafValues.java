package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Type;

/** Collects the values of one leaf of a nested column, and hands them on as short columns. */
final class LeafValues {
  private static final int CAPACITY = 256;

  private final boolean isText;
  private final boolean isWide;
  private final boolean isReal;
  private final ValueBuffer buffer;
  private final Int128 wide = new Int128();
  private final int[] starts;
  private final int[] lengths;
  private final long[] high;
  private final long[] low;

  private int count;

  LeafValues(Type type, ValueBuffer buffer) {
    this.buffer = buffer;
    isText = type.string();
    isWide = type.wide();
    isReal = type.floating();
    starts = new int[isText ? CAPACITY : 0];
    lengths = new int[starts.length];
    high = new long[isWide ? CAPACITY : 0];
    low = new long[isText ? 0 : CAPACITY];
  }

  /** Takes the reader's next part, which is not null. Its bytes are the same until the flush. */
  void addNext(NestedReader reader) {
    if (isText) {
      starts[count] = reader.position() + 1;
      lengths[count] = reader.skipPlainBytes();
      if (lengths[count] < 0) {
        addEscaped(reader);
        return;
      }
    } else if (isWide) {
      high[count] = reader.readWide(wide).high();
      low[count] = wide.low();
    } else {
      low[count] = isReal ? Reals.bits(reader.readReal()) : reader.readLong();
    }
    if (++count == CAPACITY) {
      flush(reader);
    }
  }

  private void addEscaped(NestedReader reader) {
    flush(reader);
    var plain = new TextWriter();
    reader.readBytes(plain);
    buffer.append(
        new StringColumn(plain.bytes(), new int[1], new int[] {plain.size()}, null), 0, 1);
  }

  void flush(NestedReader reader) {
    buffer.append(
        isText
            ? new StringColumn(reader.bytes(), starts, lengths, null)
            : isWide ? new WideColumn(high, low, null) : new LongColumn(low, null),
        0,
        count);
    count = 0;
  }
}
