package dev.daybreak.engine.sort;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Dictionary;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.ValueOrder;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One sort key of some rows, as a series of longs whose order, word by word, is the key's order. A
 * null flag comes first if the column has nulls. A string gives a word for every seven bytes.
 */
final class KeyWords {
  private static final int BYTES_PER_WORD = 7;

  /** A dictionary is ranked only if it is this much shorter than the column. */
  private static final int ROWS_PER_RANKED_ENTRY = 2;

  private final RowOrder.Key key;
  private final Column column;
  private final int rowCount;
  private final long flip;
  private int @Nullable [] ranks;

  // Of the word that was loaded last.
  private boolean last;
  private boolean text;

  KeyWords(RowOrder.Key key, Column column, int rowCount) {
    this.key = key;
    this.column = column;
    this.rowCount = rowCount;
    this.flip = key.descending() ? -1 : 0;
  }

  /** Whether rows that tie on the loaded word, and on those before it, have equal keys. */
  boolean wasLast() {
    return last;
  }

  /** Whether the loaded word holds characters, whose unused bits lie anywhere in it. */
  boolean wasText() {
    return text;
  }

  /** Sets {@code words[i]} to the word of {@code rows[i]}, for i in a range. */
  void load(int word, int[] rows, int from, int to, long[] words) {
    boolean[] nulls = column.nulls();
    int index = nulls == null ? word : word - 1;
    text = false;
    last = true;
    if (nulls != null && index < 0) {
      for (int i = from; i < to; i++) {
        words[i] = nulls[rows[i]] ^ key.nullsFirst() ? 1 : 0;
      }
      last = false;
      return;
    }
    switch (column) {
      case LongColumn longs -> loadLongs(longs.values(), flip, rows, from, to, words);
      case WideColumn wide -> {
        last = index == 1;
        long mask = last ? flip ^ Long.MIN_VALUE : flip;
        loadLongs(last ? wide.low() : wide.high(), mask, rows, from, to, words);
      }
      case StringColumn strings -> loadText(strings, null, index, rows, from, to, words);
      case DictionaryColumn coded -> loadCoded(coded, index, rows, from, to, words);
    }
  }

  private void loadLongs(long[] values, long mask, int[] rows, int from, int to, long[] words) {
    long realMask = key.real() ? Long.MAX_VALUE : 0;
    for (int i = from; i < to; i++) {
      long value = values[rows[i]];
      words[i] = value ^ ((value >> 63) & realMask) ^ mask;
    }
  }

  private void loadCoded(
      DictionaryColumn coded, int index, int[] rows, int from, int to, long[] words) {
    Dictionary dictionary = coded.dictionary();
    int[] codes = coded.codes();
    if (dictionary.size() > rowCount / ROWS_PER_RANKED_ENTRY) {
      loadText(dictionary.values(), codes, index, rows, from, to, words);
    } else {
      int[] rankOfCode = ranks == null ? rank(dictionary) : ranks;
      ranks = rankOfCode;
      for (int i = from; i < to; i++) {
        words[i] = rankOfCode[codes[rows[i]]] ^ flip;
      }
    }
    // Null rows may hold any code, and must still tie.
    boolean[] nulls = coded.nulls();
    long blank = words[from];
    for (int i = from; nulls != null && i < to; i++) {
      words[i] = nulls[rows[i]] ? blank : words[i];
    }
  }

  private static int[] rank(Dictionary dictionary) {
    Column values = dictionary.values();
    Symbol entry = new Symbol(0, "entry", Type.VARCHAR);
    RowOrder order = RowOrder.of(List.of(SortKey.ascending(entry)), List.of(entry));
    int[] sorted = new RowSorter(order, new Column[] {values}, dictionary.size()).sort();
    int[] ranks = new int[dictionary.size()];
    for (int i = 1; i < ranks.length; i++) {
      boolean same = ValueOrder.compare(values, sorted[i - 1], values, sorted[i], false) == 0;
      ranks[sorted[i]] = ranks[sorted[i - 1]] + (same ? 0 : 1);
    }
    return ranks;
  }

  private void loadText(
      StringColumn strings,
      int @Nullable [] codes,
      int index,
      int[] rows,
      int from,
      int to,
      long[] words) {
    byte[] bytes = strings.bytes();
    int[] starts = strings.starts();
    int[] lengths = strings.lengths();
    int offset = index * BYTES_PER_WORD;
    int longest = 0;
    for (int i = from; i < to; i++) {
      int entry = codes == null ? rows[i] : codes[rows[i]];
      int left = Math.max(lengths[entry] - offset, 0);
      longest = Math.max(longest, left);
      words[i] = textWord(bytes, starts[entry] + offset, left) ^ flip;
    }
    text = true;
    last = longest <= BYTES_PER_WORD;
  }

  /** Seven bytes and then how many are left, which puts a string before its extensions. */
  static long textWord(byte[] bytes, int at, int left) {
    long characters = Bytes.getShortWord(bytes, at, Math.min(left, BYTES_PER_WORD));
    return (Long.reverseBytes(characters) | Math.min(left, BYTES_PER_WORD + 1)) ^ Long.MIN_VALUE;
  }
}
