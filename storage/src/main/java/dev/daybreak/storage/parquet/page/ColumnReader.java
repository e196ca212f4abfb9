package dev.daybreak.storage.parquet.page;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Dictionary;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.plan.Literal;
import dev.daybreak.storage.source.ConstantColumns;
import dev.daybreak.storage.source.MalformedException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes column chunks of one type. A batch never crosses a page, and a page is decompressed only
 * when one of its rows is wanted.
 */
public final class ColumnReader {
  /** Unpacking a code by itself costs as much as unpacking this many in a row. */
  private static final int CODES_PER_PICK = 3;

  private final FileColumn column;
  private final PlainDecoder plain;
  private final Gatherer lookup = new Gatherer();
  private final LongColumn numbers;
  private final int[] scratch;
  private final Presence presence;
  private final int[] pickedCodes;
  private @Nullable Column allNull;

  private @Nullable Pages pages;
  private int leftInPage;
  private int skippedInPage;
  private boolean loaded;
  private @Nullable HybridDecoder levels;
  private @Nullable HybridDecoder codes;

  /** A reader of up to so many rows at once. */
  public ColumnReader(FileColumn column, int batchRows) {
    numbers = new LongColumn(new long[batchRows], null);
    scratch = new int[batchRows];
    presence = new Presence(batchRows);
    pickedCodes = new int[batchRows];
    this.column = column;
    this.plain = PlainDecoder.of(column, batchRows);
  }

  public FileColumn column() {
    return column;
  }

  public void start(Pages chunk) {
    pages = chunk;
    leftInPage = 0;
  }

  /** How many rows can be read or skipped at once, which is at least one. */
  public int available() {
    if (leftInPage == 0) {
      leftInPage = Objects.requireNonNull(pages).advance();
      skippedInPage = 0;
      loaded = false;
    }
    return leftInPage;
  }

  public void skip(int rows) {
    leftInPage -= rows;
    skippedInPage += rows;
  }

  /**
   * Consumes {@code rows} rows and returns {@code count} of them.
   *
   * @param wanted which to return, ascending, or null for all
   */
  public Column read(int rows, int @Nullable [] wanted, int count) {
    if (!loaded) {
      loadPage();
    }
    while (skippedInPage > 0) {
      int step = Math.min(skippedInPage, scratch.length);
      skipValues(readLevels(step));
      skippedInPage -= step;
    }
    leftInPage -= rows;
    int present = readLevels(rows);
    if (present == rows) {
      return readValues(rows, wanted, count);
    }
    if (present == 0) {
      if (allNull == null) {
        allNull = ConstantColumns.of(new Literal.Null(column.type()));
      }
      return allNull;
    }
    presence.locate(wanted, count);
    return withNulls(readValues(present, presence.positions, count), count);
  }

  private void loadPage() {
    // If the next page needs a longer array, the heap should not have to hold both.
    levels = null;
    codes = null;
    plain.start(Bytes.EMPTY);
    Page page = Objects.requireNonNull(pages).load();
    levels = column.optional() ? new HybridDecoder(page.levels(), 1) : null;
    startValues(page);
    loaded = true;
  }

  /** Starts on the values of the chunk's current page. */
  void startValues(Page page) {
    Bytes values = page.values();
    codes = null;
    if (page.coded() && values.length() > 0) {
      codes = new HybridDecoder(values.after(1), values.array()[values.start()]);
    } else {
      plain.start(values);
    }
  }

  /** Returns how many rows are not null. Unless all are, {@code presence} then says which. */
  private int readLevels(int rows) {
    return levels == null || levels.skipIfAll(1, rows) ? rows : presence.read(levels, rows);
  }

  void skipValues(int count) {
    if (codes == null) {
      plain.skip(count);
    } else {
      codes.skip(count);
    }
  }

  Column readValues(int consumed, int @Nullable [] at, int count) {
    if (codes == null) {
      return plain.read(consumed, at, count);
    }
    if (at != null && count * CODES_PER_PICK < consumed) {
      codes.readAt(consumed, at, count, scratch);
      return entries(count, null, count);
    }
    codes.read(scratch, consumed);
    return entries(consumed, at, count);
  }

  /** The dictionary's entries for some of the codes in {@code scratch}. */
  private Column entries(int unpacked, int @Nullable [] at, int count) {
    PageDictionary dictionary = Objects.requireNonNull(pages).dictionary();
    MalformedException.require(
        allBelow(scratch, unpacked, dictionary.size()), "a value is not in its dictionary");
    if (dictionary.values() instanceof LongColumn(var entries, var _)) {
      if (at == null) {
        lookUp(entries, scratch, count, numbers.values());
      } else {
        lookUp(entries, scratch, at, count, numbers.values());
      }
      return numbers;
    }
    int[] picked = at == null ? scratch : pick(scratch, at, count, pickedCodes);
    Dictionary strings = dictionary.strings();
    return strings == null
        ? lookup.gather(dictionary.values(), picked, count)
        : new DictionaryColumn(strings, picked, null);
  }

  private static boolean allBelow(int[] codes, int count, int size) {
    int signs = 0;
    for (int i = 0; i < count; i++) {
      signs |= codes[i] | (size - 1 - codes[i]);
    }
    return signs >= 0;
  }

  private static void lookUp(long[] entries, int[] codes, int count, long[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = entries[codes[i]];
    }
  }

  private static void lookUp(long[] entries, int[] codes, int[] at, int count, long[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = entries[codes[at[i]]];
    }
  }

  private static int[] pick(int[] codes, int[] at, int count, int[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = codes[at[i]];
    }
    return out;
  }

  private Column withNulls(Column values, int count) {
    boolean[] nulls = presence.nulls(count);
    return switch (values) {
      case LongColumn longs -> new LongColumn(zeroNulls(longs.values()), nulls);
      case WideColumn wide -> new WideColumn(zeroNulls(wide.high()), zeroNulls(wide.low()), nulls);
      case DictionaryColumn coded -> new DictionaryColumn(coded.dictionary(), coded.codes(), nulls);
      case StringColumn strings -> {
        for (int i = 0; i < presence.nullCount; i++) {
          strings.lengths()[presence.nullRows[i]] = 0;
        }
        yield new StringColumn(strings.bytes(), strings.starts(), strings.lengths(), nulls);
      }
    };
  }

  private long[] zeroNulls(long[] values) {
    for (int i = 0; i < presence.nullCount; i++) {
      values[presence.nullRows[i]] = 0;
    }
    return values;
  }
}
