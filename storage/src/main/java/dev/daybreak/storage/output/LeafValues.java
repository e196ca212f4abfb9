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
  private static final int CAPACITY = 128;

  private final Type type;
  private final ValueBuffer buffer;
  private final TextWriter text = new TextWriter();
  private final Int128 wide = new Int128();
  private final int[] starts = new int[CAPACITY];
  private final int[] lengths = new int[CAPACITY];
  private final long[] high = new long[CAPACITY];
  private final long[] low = new long[CAPACITY];
  private int count;

  LeafValues(Type type, ValueBuffer buffer) {
    this.type = type;
    this.buffer = buffer;
  }

  /** Takes the reader's next part, which is not null. */
  void addNext(NestedReader reader) {
    if (type.string()) {
      starts[count] = text.size();
      reader.readBytes(text);
      lengths[count] = text.size() - starts[count];
    } else if (type.wide()) {
      high[count] = reader.readWide(wide).high();
      low[count] = wide.low();
    } else {
      low[count] = type.floating() ? Reals.bits(reader.readReal()) : reader.readLong();
    }
    if (++count == CAPACITY) {
      flush();
    }
  }

  void flush() {
    buffer.append(
        type.string()
            ? new StringColumn(text.bytes(), starts, lengths, null)
            : type.wide() ? new WideColumn(high, low, null) : new LongColumn(low, null),
        0,
        count);
    text.clear();
    count = 0;
  }
}
