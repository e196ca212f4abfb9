package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.StringCoder;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.StringTable;
import dev.daybreak.engine.pack.Fields;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The text of one column's waiting rows. While strings come with small dictionaries, the packed
 * rows hold codes into one merged dictionary. After that they hold lengths, and each bucket
 * collects its own text.
 */
final class WaitingStrings {
  private static final int FEW_ENTRIES = 64;

  private final int column;
  private final long maxDictionaryBytes;
  private StringTable merged = new StringTable();
  private final Gatherer gatherer = new Gatherer();
  private final BlockOutput dictionary = new BlockOutput();
  final TextCompressor compressor;
  private final TextPages text;
  private @Nullable StringCoder coder = StringCoder.inserting(merged);
  private @Nullable StringColumn source;
  private int[] codes = {};
  private boolean[] used = {};
  private int wholeDictionaryEntries;
  private long seenTextBytes;
  private int draining;

  /** Since the dictionary has had more than a few entries. */
  private long codedValues;

  WaitingStrings(int column, TextPages text, long maxDictionaryBytes, double byteNanos) {
    compressor = new TextCompressor(byteNanos, this::copyDraining, this::sample);
    this.maxDictionaryBytes = maxDictionaryBytes;
    this.column = column;
    this.text = text;
  }

  int form() {
    if (coded()) {
      return BlockFormat.DICTIONARY;
    }
    return compressor.mayPay() ? BlockFormat.ENCODED : BlockFormat.TEXT;
  }

  boolean coded() {
    return coder != null;
  }

  /** Sets the column's fields. Returns false if it cannot until {@link #stopCoding} is called. */
  boolean accept(Column strings, int rows, Fields fields) {
    if (coder == null) {
      source = gatherer.flatten(strings, rows);
      fields.setInts(column, source.lengths(), strings.nulls(), rows);
      seenTextBytes += compressor.mayPay() ? source.totalBytes(rows) : 0;
      return true;
    }
    if (strings instanceof StringColumn
        && merged.size() == 0
        && !Columns.isAllNull(strings, rows)) {
      return false;
    }
    boolean mayOverflow =
        merged.size() == 0
            && strings instanceof DictionaryColumn coded
            && coded.dictionary().size() > StringTable.MAX_DICTIONARY_SIZE;
    codes = codes.length < rows ? new int[Batch.capacity(rows)] : codes;
    coder.code(strings, rows, codes);
    fields.setInts(column, codes, strings.nulls(), rows);
    if (mayOverflow && merged.size() > StringTable.MAX_DICTIONARY_SIZE / 4) {
      // Giving up a few batches later would end a tiny block in every bucket.
      return false;
    }
    if (merged.size() > FEW_ENTRIES && isSparse(strings, rows)) {
      return false;
    }
    return merged.fitsDictionary() && merged.retainedBytes() <= maxDictionaryBytes;
  }

  /**
   * Whether the rows have few values, which hardly repeat. Each block would then list about as many
   * entries as it has values, and each reader would look them all up again.
   */
  private boolean isSparse(Column strings, int rows) {
    int values = Columns.values(strings, rows);
    codedValues += values;
    return values < rows / 4 && codedValues < 2L * (merged.size() - FEW_ENTRIES);
  }

  /** No rows are waiting. */
  void stopCoding() {
    coder = null;
    merged = new StringTable();
  }

  /** Copies the text of rows {@code from..to} of the accepted column to their buckets. */
  void add(int[] buckets, int from, int to) {
    if (source != null) {
      text.add(source, buckets, from, to);
    }
  }

  /** Lets go of the accepted column, whose arrays may be far larger than its rows. */
  void forgetSource() {
    source = null;
  }

  /**
   * Whether a block of this many rows needs their values: lengths to compress its text, or codes so
   * that it carries only the entries that it uses.
   */
  boolean needsValuesOf(int rows) {
    return coded() ? 16 * merged.size() > rows : compressor.mayPay();
  }

  /**
   * Writes and forgets a bucket's text.
   *
   * @param values the rows', if {@link #needsValuesOf} asked for them
   */
  void drainTo(int bucket, int @Nullable [] values, int rows, BlockOutput out) {
    if (coded()) {
      writeDictionary(values, rows, out);
      return;
    }

    draining = bucket;
    if (values == null) {
      copyDraining(out);
    } else {
      compressor.write(text.bytes(bucket), values, rows, seenTextBytes, out);
    }
    text.clear(bucket);
  }

  private void copyDraining(BlockOutput out) {
    text.copyTo(draining, Integer.MAX_VALUE, out);
  }

  /** Takes the text of other buckets first, so that a trial on this one is fair. */
  private BlockOutput sample(int bytes) {
    BlockOutput sample = new BlockOutput();
    for (int i = 1; i <= text.buckets() && sample.size() < bytes; i++) {
      text.copyTo((draining + i) % text.buckets(), bytes - sample.size(), sample);
    }
    return sample;
  }

  private void writeDictionary(int @Nullable [] blockCodes, int rows, BlockOutput out) {
    int entries = merged.size();
    if (blockCodes != null || wholeDictionaryEntries != entries) {
      used = used.length < entries ? new boolean[2 * entries] : used;
      Arrays.fill(used, 0, entries, blockCodes == null);
      for (int row = 0; blockCodes != null && row < rows; row++) {
        used[blockCodes[row]] = true;
      }
      encodeDictionary(entries);
      wholeDictionaryEntries = blockCodes == null ? entries : 0;
    }
    out.putCounted(dictionary);
  }

  private void encodeDictionary(int entries) {
    dictionary.clear();
    dictionary.putUnsigned(entries, 2);
    for (int first = 0; first < entries; first += Byte.SIZE) {
      int present = 0;
      for (int bit = 0; bit < Math.min(Byte.SIZE, entries - first); bit++) {
        present |= (used[first + bit] ? 1 : 0) << bit;
      }
      dictionary.putUnsigned(present, 1);
    }
    StringColumn strings = merged.strings();
    for (int entry = 0; entry < entries; entry++) {
      if (used[entry]) {
        dictionary.putVarint(strings.lengths()[entry]);
        dictionary.putBytes(strings.bytes(), strings.starts()[entry], strings.lengths()[entry]);
      }
    }
  }

  /** All the text so far, if it may be compressed. */
  long compressibleBytes() {
    return seenTextBytes;
  }

  int textBytes(int bucket) {
    return text.bytes(bucket);
  }

  long retainedBytes() {
    return text.retainedBytes() + merged.retainedBytes() + compressor.retainedBytes();
  }

  /** Lets go of the text, and of the room for it. */
  void trim() {
    text.release();
  }
}
