package dev.daybreak.storage.parquet.page;

import static dev.daybreak.storage.source.MalformedException.require;
import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.column.Column;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the chunks of one leaf of a nested column, a block of entries at a time. An entry is a
 * value, or stands for a null or an empty list above it. A row may go on in the next block.
 */
public final class LeafReader {
  private final ColumnReader values;
  private final int[] definitions;
  private final int[] repetitions;

  private Levels highest = Levels.ROOT;
  private @Nullable Pages pages;
  private @Nullable HybridDecoder definitionRuns;
  private @Nullable HybridDecoder repetitionRuns;
  private long leftInChunk;
  private int leftInPage;
  private int undecoded;

  /** A reader of up to so many entries at once. */
  public LeafReader(FileColumn column, int blockEntries) {
    values = new ColumnReader(column, blockEntries);
    definitions = new int[blockEntries];
    repetitions = new int[blockEntries];
  }

  public FileColumn column() {
    return values.column();
  }

  public void start(Pages chunk, Levels levels, long entries) {
    values.start(chunk);
    pages = chunk;
    highest = levels;
    leftInChunk = entries;
    leftInPage = 0;
  }

  /** Reads the levels of the next block, and says how many they are: 0 at the chunk's end. */
  public int next() {
    if (leftInChunk == 0) {
      return 0;
    }
    if (leftInPage == 0) {
      loadPage(requireNonNull(pages));
    } else if (undecoded > 0) {
      values.skipValues(undecoded);
    }
    int count = Math.min(leftInPage, definitions.length);
    leftInPage -= count;
    leftInChunk -= count;
    read(repetitionRuns, repetitions, count);
    read(definitionRuns, definitions, count);
    undecoded = countOf(highest.definition(), definitions, count);
    return count;
  }

  /** The block's definition levels. It is always the same array. */
  public int[] definitions() {
    return definitions;
  }

  /** The block's repetition levels. It is always the same array. */
  public int[] repetitions() {
    return repetitions;
  }

  /** How many values the block has, until they are read. */
  public int valueCount() {
    return undecoded;
  }

  /** The block's values, with no nulls between them. It is called at most once for a block. */
  public Column readValues() {
    int count = undecoded;
    undecoded = 0;
    return values.readValues(count, null, count);
  }

  private void loadPage(Pages chunk) {
    leftInPage = chunk.advance();
    require(leftInPage <= leftInChunk, "a page has more values than its footer says");
    Page page = chunk.load();
    repetitionRuns = runsOf(page.repetitions(), highest.repetition());
    definitionRuns = runsOf(page.levels(), highest.definition());
    values.startValues(page);
  }

  private static @Nullable HybridDecoder runsOf(Bytes stored, int highest) {
    return highest == 0 ? null : new HybridDecoder(stored, Levels.widthOf(highest));
  }

  private static void read(@Nullable HybridDecoder runs, int[] levels, int count) {
    if (runs == null) {
      Arrays.fill(levels, 0, count, 0);
    } else {
      runs.read(levels, count);
    }
  }

  private static int countOf(int level, int[] levels, int count) {
    int found = 0;
    for (int i = 0; i < count; i++) {
      found += levels[i] == level ? 1 : 0;
    }
    return found;
  }
}
