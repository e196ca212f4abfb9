package dev.daybreak.storage.output;

import dev.daybreak.storage.parquet.page.Levels;
import dev.daybreak.storage.source.LittleEndian;

/** The repetition and definition levels of a leaf of a nested column, a byte for each. */
final class NestedLevels implements LevelBuffer {
  /** The longest packed run whose header takes one byte, which is the longest that others write. */
  private static final int RUN = 504;

  private final Levels highest;
  private final ByteSink repetitions = new ByteSink();
  private final ByteSink definitions = new ByteSink();
  private int nulls;

  NestedLevels(Levels highest) {
    this.highest = highest;
  }

  void add(int repetition, int definition) {
    repetitions.write(repetition);
    definitions.write(definition);
    nulls += definition < highest.definition() ? 1 : 0;
  }

  @Override
  public int entries() {
    return definitions.size();
  }

  @Override
  public int nulls() {
    return nulls;
  }

  @Override
  public void encode(ByteSink page) {
    write(repetitions, highest.repetition(), page);
    write(definitions, highest.definition(), page);
    repetitions.resize(0);
    definitions.resize(0);
    nulls = 0;
  }

  private static void write(ByteSink levels, int highest, ByteSink page) {
    if (highest == 0) {
      return;
    }
    int start = page.size();
    page.writeFixed(0, Integer.BYTES);
    long[] run = new long[RUN];
    for (int from = 0; from < levels.size(); from += RUN) {
      int count = Math.min(RUN, levels.size() - from);
      for (int i = 0; i < count; i++) {
        run[i] = Byte.toUnsignedLong(levels.bytes()[from + i]);
      }
      page.writeHybrid(run, count, Levels.widthOf(highest));
    }
    LittleEndian.putInt(page.bytes(), start, page.size() - start - Integer.BYTES);
  }
}
