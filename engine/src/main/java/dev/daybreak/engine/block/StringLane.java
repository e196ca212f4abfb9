package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.StringCoder;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.StringTable;
import dev.daybreak.plan.Type;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A lane of strings. While they come with small dictionaries its cells hold codes into one merged
 * dictionary. After that they hold lengths, and each bucket collects its own text.
 */
final class StringLane extends Lane {
  private static final byte[] NO_TEXT = {};

  /** Room for a whole block is made at once, but no more than this for each row. */
  private static final int TYPICAL_BYTES = 24;

  private final StringTable merged = new StringTable();
  private final Gatherer gatherer = new Gatherer();
  private final byte[][] text;
  private final int[] textBytes;
  private @Nullable StringCoder coder = StringCoder.inserting(merged);
  private int[] codes = {};
  private long[] lengths = {};
  private byte[] encodedDictionary = {};
  private int encodedEntries;
  private long retainedTextBytes;
  private Column source = Columns.nulls(Type.VARCHAR);

  StringLane(int buckets) {
    text = new byte[buckets][];
    textBytes = new int[buckets];
    Arrays.fill(text, NO_TEXT);
  }

  @Override
  boolean accept(Column column, int rows) {
    if (coder == null) {
      source = gatherer.flatten(column, rows);
      return true;
    }
    source = column;
    if (!(column instanceof DictionaryColumn) && merged.size() == 0) {
      return false;
    }
    codes = codes.length < rows ? new int[Batch.MAX_ROWS] : codes;
    coder.code(column, rows, codes);
    return merged.fitsDictionary();
  }

  @Override
  void changeForm() {
    coder = null;
  }

  @Override
  void scatter(int from, int to, int[] buckets, int[] cellOfRow) {
    scatterNulls(source.nulls(), from, to, cellOfRow);
    long[] target = cells;
    if (coder != null) {
      for (int row = from; row < to; row++) {
        target[cellOfRow[row]] = codes[row];
      }
      return;
    }
    StringColumn strings = (StringColumn) source;
    byte[] bytes = strings.bytes();
    int[] starts = strings.starts();
    int[] sourceLengths = strings.lengths();
    for (int row = from; row < to; row++) {
      int bucket = buckets[row];
      int length = sourceLengths[row];
      int used = textBytes[bucket];
      byte[] own = text[bucket];
      if (length > own.length - Bytes.COPY_SLACK - used) {
        own = growText(bucket, (long) used + length, Math.min(length, TYPICAL_BYTES));
      }
      Bytes.copy(bytes, starts[row], own, used, length);
      textBytes[bucket] = used + length;
      target[cellOfRow[row]] = length;
    }
  }

  private byte[] growText(int bucket, long bytes, int bytesPerRow) {
    long wholeBlock = (long) bytesPerRow * (cells.length / text.length);
    byte[] grown = Bytes.withRoom(text[bucket], Math.max(bytes, wholeBlock));
    retainedTextBytes += grown.length - text[bucket].length;
    text[bucket] = grown;
    return grown;
  }

  @Override
  void encode(int bucket, int cell, int count, BlockOutput out) {
    if (coder == null) {
      putForm(BlockFormat.TEXT, cell, count, out);
      out.putIntegers(cells, cell, count);
      out.putBytes(text[bucket], 0, textBytes[bucket]);
      textBytes[bucket] = 0;
    } else if (merged.size() <= count) {
      putForm(BlockFormat.DICTIONARY, cell, count, out);
      putDictionary(out);
      out.putIntegers(cells, cell, count);
    } else {
      putForm(BlockFormat.TEXT, cell, count, out);
      putDecoded(cell, count, out);
    }
    forgetNulls(cell, count);
  }

  private void putDictionary(BlockOutput out) {
    if (encodedEntries != merged.size()) {
      encodedEntries = merged.size();
      StringColumn entries = merged.strings();
      long[] entryLengths = new long[encodedEntries];
      Arrays.setAll(entryLengths, entry -> entries.lengths()[entry]);
      BlockOutput encoded = new BlockOutput();
      encoded.putIntegers(entryLengths, 0, encodedEntries);
      for (int entry = 0; entry < encodedEntries; entry++) {
        encoded.putBytes(entries.bytes(), entries.starts()[entry], entries.lengths()[entry]);
      }
      encodedDictionary = encoded.toArray();
    }
    out.putUnsigned(encodedEntries, 2);
    out.putUnsigned(encodedDictionary.length, 4);
    out.putBytes(encodedDictionary, 0, encodedDictionary.length);
  }

  /** Writes a block's strings in full, because that is shorter than the dictionary. */
  private void putDecoded(int cell, int count, BlockOutput out) {
    StringColumn entries = merged.strings();
    lengths = lengths.length < count ? new long[Batch.MAX_ROWS] : lengths;
    for (int i = 0; i < count; i++) {
      lengths[i] = isNull(cell + i) ? 0 : entries.lengths()[(int) cells[cell + i]];
    }
    out.putIntegers(lengths, 0, count);
    for (int i = 0; i < count; i++) {
      out.putBytes(entries.bytes(), entries.starts()[(int) cells[cell + i]], (int) lengths[i]);
    }
  }

  @Override
  int textBytes(int bucket) {
    return textBytes[bucket];
  }

  @Override
  long retainedBytes() {
    return super.retainedBytes() + retainedTextBytes + merged.retainedBytes();
  }

  @Override
  void trim() {
    Arrays.fill(text, NO_TEXT);
    retainedTextBytes = 0;
  }
}
