package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Column;
import dev.daybreak.storage.source.LittleEndian;
import java.util.Arrays;

/** The levels of a column that is not nested. */
final class NullMarks implements LevelBuffer {
  /** A bit for each row, as far as the last batch with nulls. */
  private long[] marks = {};

  private int rows;
  private int nulls;

  void append(Column column, int from, int to) {
    if (column.nulls() instanceof boolean[] isNull) {
      makeRoom(rows + to - from);
      for (int row = from; row < to; ) {
        int at = rows + row - from;
        int count = Math.min(to - row, Long.SIZE - at % Long.SIZE);
        long word = 0;
        for (int i = count - 1; i >= 0; i--) {
          word = word << 1 | (isNull[row + i] ? 1 : 0);
        }
        marks[at / Long.SIZE] |= word << at;
        nulls += Long.bitCount(word);
        row += count;
      }
    }
    rows += to - from;
  }

  private void makeRoom(int total) {
    int words = Math.ceilDiv(total, Long.SIZE);
    marks = words <= marks.length ? marks : Arrays.copyOf(marks, 2 * words);
  }

  @Override
  public int entries() {
    return rows;
  }

  @Override
  public int nulls() {
    return nulls;
  }

  @Override
  public void encode(ByteSink page) {
    page.writeFixed(0, Integer.BYTES);
    if (nulls == 0) {
      page.writeVarint((long) rows << 1);
      page.write(1);
    } else {
      int groups = (rows + 7) / 8;
      page.writeVarint(groups << 1 | 1);
      int end = page.size() + groups;
      makeRoom(rows);
      for (int row = 0; row < rows; row += Long.SIZE) {
        long used = -1L >>> Math.max(0, row + Long.SIZE - rows);
        page.writeFixed(~marks[row / Long.SIZE] & used, Long.BYTES);
      }
      page.resize(end);
      Arrays.fill(marks, 0);
    }
    LittleEndian.putInt(page.bytes(), 0, page.size() - Integer.BYTES);
    rows = 0;
    nulls = 0;
  }
}
