package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Column;
import dev.daybreak.storage.source.LittleEndian;
import java.util.Arrays;
import java.util.BitSet;

/** The levels of a column that is not nested. */
final class NullMarks implements LevelBuffer {
  private final BitSet nulls = new BitSet();
  private int rows;

  void append(Column column, int from, int to) {
    boolean[] isNull = column.nulls();
    for (int row = from; isNull != null && row < to; row++) {
      if (isNull[row]) {
        nulls.set(rows + row - from);
      }
    }
    rows += to - from;
  }

  @Override
  public int entries() {
    return rows;
  }

  @Override
  public int nulls() {
    return nulls.cardinality();
  }

  @Override
  public void encode(ByteSink page) {
    page.writeFixed(0, Integer.BYTES);
    if (nulls.isEmpty()) {
      page.writeVarint((long) rows << 1);
      page.write(1);
    } else {
      int groups = (rows + 7) / 8;
      page.writeVarint(groups << 1 | 1);
      nulls.flip(0, rows);
      byte[] present = Arrays.copyOf(nulls.toByteArray(), groups);
      page.write(present, 0, groups);
    }
    LittleEndian.putInt(page.bytes(), 0, page.size() - Integer.BYTES);
    nulls.clear();
    rows = 0;
  }
}
