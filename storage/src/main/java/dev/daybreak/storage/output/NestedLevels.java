package dev.daybreak.storage.output;

import dev.daybreak.storage.parquet.page.Levels;
import dev.daybreak.storage.source.LittleEndian;
import java.util.Arrays;

/** The repetition and definition levels of a leaf of a nested column. */
final class NestedLevels implements LevelBuffer {
  /** The longest packed run whose header takes one byte, which is the longest that others write. */
  private static final int RUN = 504;

  private final Levels highest;
  private final boolean repeats;

  /** Each entry's repetition level is in the high byte. */
  private char[] levels = new char[Byte.SIZE];

  private int count;
  private int nulls;

  /**
   * @param repeats whether the definition level of a chunk without nulls is written only once
   */
  NestedLevels(Levels highest, boolean repeats) {
    this.highest = highest;
    this.repeats = repeats;
  }

  void addAbsent(int repetition, int definition) {
    add(repetition, definition);
    nulls++;
  }

  void add(int repetition, int definition) {
    if (count == levels.length) {
      levels = Arrays.copyOf(levels, 2 * count);
    }
    levels[count++] = (char) (repetition << Byte.SIZE | definition);
  }

  @Override
  public int entries() {
    return count;
  }

  @Override
  public int nulls() {
    return nulls;
  }

  @Override
  public void encode(ByteSink page) {
    write(Byte.SIZE, highest.repetition(), false, page);
    write(0, highest.definition(), repeats && nulls == 0, page);
    count = 0;
    nulls = 0;
  }

  private void write(int shift, int most, boolean allAreMost, ByteSink page) {
    if (most == 0) {
      return;
    }
    int start = page.size();
    page.writeFixed(0, Integer.BYTES);
    if (allAreMost) {
      page.writeVarint((long) count << 1);
      page.write(most);
    } else {
      char[] run = new char[RUN];
      for (int from = 0; from < count; from += RUN) {
        int length = Math.min(RUN, count - from);
        for (int i = 0; i < length; i++) {
          run[i] = (char) (levels[from + i] >>> shift & 0xFF);
        }
        page.writeHybrid(run, length, Levels.widthOf(most));
      }
    }
    LittleEndian.putInt(page.bytes(), start, page.size() - start - Integer.BYTES);
  }
}
