package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Dictionary;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.StringColumn;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Strings, written through a dictionary if few are distinct. Otherwise their lengths stand apart
 * from their bytes, and a start that is shared with the string before is left out if that pays.
 */
final class TextBuffer implements ValueBuffer {
  /** A dictionary of a table may outgrow the usual while it has this many strings for each. */
  private static final int STRINGS_PER_ENTRY = 4;

  /** Entries are numbered in a char. */
  private static final int MAX_ENTRIES = 1 << 15;

  /** A batch's dictionary is translated if it has at most so many entries for each row so far. */
  private static final int TRANSLATED_PER_ROW = 8;

  private final boolean deltas;
  private final boolean grows;

  /** The dictionary's entries while {@link #coded}, and after that every string. */
  private final Strings strings = new Strings();

  private final TextDictionary dictionary = new TextDictionary(strings);
  private final Codes codes = new Codes();

  /** Whether the strings so far have few enough distinct values for a dictionary. */
  private boolean coded = true;

  private int codeCount;
  private int mostEntries = Codes.PROBED;

  /** The dictionary of the latest batches, and how many of their rows have come. */
  private @Nullable Dictionary source;

  private long rowsOfSource;

  /** For each of the source's entries, 0 or one more than its code. */
  private char[] translation = {};

  /**
   * @param deltas whether to use the delta encodings, or else PLAIN
   * @param grows whether a dictionary may have more than a few entries
   */
  TextBuffer(boolean deltas, boolean grows) {
    this.grows = grows;
    this.deltas = deltas;
  }

  @Override
  public void append(Column column, int from, int to) {
    if (column instanceof DictionaryColumn(var entries, var places, var nulls)) {
      boolean translates = coded && translates(entries, to - from);
      int row = translates ? translate(entries.values(), places, nulls, from, to) : from;
      append(entries.values(), places, nulls, row, to);
    } else {
      append((StringColumn) column, Batch.ALL_ROWS, column.nulls(), from, to);
    }
  }

  private void append(
      StringColumn text, int[] places, boolean @Nullable [] nulls, int from, int to) {
    int first = coded ? code(text, places, nulls, from, to) : from;
    for (int row = first; row < to; row++) {
      if (nulls == null || !nulls[row]) {
        strings.add(text.bytes(), text.starts()[places[row]], text.lengths()[places[row]]);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean translates(Dictionary entries, int rows) {
    rowsOfSource = entries == source ? rowsOfSource : 0;
    source = entries;
    boolean already = entries.size() <= TRANSLATED_PER_ROW * rowsOfSource;
    rowsOfSource += rows;
    if (already || entries.size() > TRANSLATED_PER_ROW * rowsOfSource) {
      return already;
    }
    if (translation.length < entries.size()) {
      translation = new char[entries.size()];
    }
    Arrays.fill(translation, 0, entries.size(), (char) 0);
    return true;
  }

  /**
   * Gives the row after the last that it has taken, which is early if it gave up the dictionary.
   */
  private int code(StringColumn text, int[] places, boolean @Nullable [] nulls, int from, int to) {
    char[] out = codes.withRoom(codeCount + to - from);
    for (int row = from; row < to; row++) {
      if (nulls == null || !nulls[row]) {
        int code =
            dictionary.codeOf(
                text.bytes(), text.starts()[places[row]], text.lengths()[places[row]]);
        out[codeCount++] = (char) code;
        if (code >= mostEntries && !admitsEntries()) {
          return row + 1;
        }
      }
    }
    return to;
  }

  /** The same, but each of the source's entries is looked up once. */
  private int translate(
      StringColumn text, int[] places, boolean @Nullable [] nulls, int from, int to) {
    char[] out = codes.withRoom(codeCount + to - from);
    char[] known = translation;
    int count = codeCount;
    for (int row = from; row < to; row++) {
      int present = nulls != null && nulls[row] ? 0 : 1;
      int code = known[places[row]] - 1;
      if ((code & -present) < 0) {
        codeCount = count;
        code(text, places, null, row, row + 1);
        if (!coded) {
          return row + 1;
        }
        code = out[count];
        known[places[row]] = (char) (code + 1);
      }
      out[count] = (char) code;
      count += present;
    }
    codeCount = count;
    return to;
  }

  /** Called when there is one more than {@link #mostEntries}. It raises that, or gives up. */
  private boolean admitsEntries() {
    if (grows && codeCount - strings.count() >= Codes.LEAST_REPEATS) {
      mostEntries = Math.clamp(codeCount / STRINGS_PER_ENTRY, Codes.USUAL_ENTRIES, MAX_ENTRIES);
    }
    if (strings.count() > mostEntries) {
      decode();
    }
    return coded;
  }

  private void decode() {
    strings.decode(codes, codeCount);
    coded = false;
  }

  @Override
  public long heldBytes() {
    return coded
        ? (long) Character.BYTES * codeCount + (long) Long.BYTES * strings.count()
        : (long) Long.BYTES * strings.count();
  }

  @Override
  public int encodeDictionary(ByteSink page) {
    if (coded && (codeCount == 0 || strings.count() > codeCount / 2)) {
      decode();
    }
    if (!coded) {
      return 0;
    }
    strings.writePlain(page);
    return strings.count();
  }

  @Override
  public Encoding encode(ByteSink page, Statistics statistics) {
    strings.setBounds(statistics);
    Encoding encoding;
    if (coded) {
      codes.write(codeCount, strings.count(), page);
      statistics.setDistinct_count(strings.count());
      encoding = Encoding.RLE_DICTIONARY;
    } else if (!deltas || strings.count() == 0) {
      strings.writePlain(page);
      encoding = Encoding.PLAIN;
    } else if (strings.shareTheirStarts()) {
      strings.writeSuffixes(page);
      encoding = Encoding.DELTA_BYTE_ARRAY;
    } else {
      strings.writeWhole(page);
      encoding = Encoding.DELTA_LENGTH_BYTE_ARRAY;
    }
    strings.clear();
    dictionary.clear();
    coded = true;
    codeCount = 0;
    mostEntries = Codes.PROBED;
    source = null;
    return encoding;
  }
}
