package dev.daybreak.engine.hash;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringCoder;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.StringTable;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.plan.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbers distinct keys from zero, in order of arrival. Nulls equal each other, and a key of no
 * columns always has id zero. Calls take at most a batch of rows.
 *
 * <p>Strings are replaced by ids, and all columns are then packed by the ranges seen so far, so
 * most keys are one word, however many columns they have. A value outside its range repacks the
 * table. Once nothing is inserted, any number of threads may search it, each with a {@link Finder}.
 */
public final class KeyTable {
  private final @Nullable StringTable[] strings;
  private final KeyFields fields;
  private final KeyColumns reader;

  // While the key is one string, and none has been null, its id in this table is the key's id.
  private @Nullable StringTable soleStrings;
  private KeyLayout layout;
  private PackedKeyIndex index;
  private long[] packed = {};
  private final int[] scratch = new int[Batch.MAX_ROWS];

  public KeyTable(List<Type> types) {
    strings = new StringTable[types.size()];
    @Nullable StringCoder[] coders = new StringCoder[types.size()];
    for (int column = 0; column < strings.length; column++) {
      if (types.get(column).bytes()) {
        StringTable table = new StringTable();
        strings[column] = table;
        coders[column] = StringCoder.inserting(table);
      }
    }
    fields = new KeyFields(coders);
    reader = new KeyColumns(strings);
    soleStrings = strings.length == 1 ? strings[0] : null;
    layout = KeyLayout.exact(noRanges());
    index = new PackedKeyIndex(layout);
    index.reserve(1);
  }

  public int size() {
    return soleStrings != null ? soleStrings.size() : index.size();
  }

  /** How many keys fit before the table grows. An insert makes room for all its rows. */
  public int capacity() {
    return soleStrings != null ? soleStrings.capacity() : index.capacity();
  }

  public long retainedBytes() {
    long bytes = index.retainedBytes();
    for (StringTable table : strings) {
      bytes += table == null ? 0 : table.retainedBytes();
    }
    return bytes;
  }

  /** Sizes an empty table for exactly these rows, which spares it all growing and repacking. */
  public void prepareFor(Column[] keys, int rows) {
    FieldRanges ranges = noRanges();
    for (int column = 0; column < keys.length && rows > 0; column++) {
      int value = column * KeyFields.PER_COLUMN + KeyFields.VALUE;
      switch (keys[column]) {
        case LongColumn numbers -> ranges.include(value, numbers.values(), rows);
        case WideColumn wide -> ranges.include(value, wide.low(), rows);
        case DictionaryColumn coded -> ranges.include(value, 0, coded.dictionary().size() - 1L);
        case StringColumn _ -> {
          ranges.include(value, 0, rows - 1L);
          Objects.requireNonNull(strings[column]).reserve(rows);
        }
      }
      ranges.include(
          column * KeyFields.PER_COLUMN + KeyFields.IS_NULL,
          0,
          keys[column].nulls() == null ? 0 : 1);
    }
    if (soleStrings != null && keys[0].nulls() == null) {
      return;
    }
    soleStrings = null;
    layout = KeyLayout.exact(ranges);
    index = new PackedKeyIndex(layout);
    long possible = layout.bits() < Integer.SIZE ? (1L << layout.bits()) + Batch.MAX_ROWS : rows;
    index.reserve(Math.clamp(possible, 1, Math.max(1, rows)));
  }

  /** Gives each row's id, adding the keys that are new. */
  public void insert(Column[] keys, int count, int[] ids) {
    if (soleStrings != null && keys[0].nulls() == null) {
      fields.code(0, keys[0], count, ids);
      return;
    }
    if (soleStrings != null) {
      indexStrings(soleStrings.size());
    }
    fields.load(keys, count);
    insertLoaded(count, ids);
  }

  /** Gives the strings so far their places in the index, to which a null is about to be added. */
  private void indexStrings(int size) {
    soleStrings = null;
    long[] stringIds = new long[Batch.MAX_ROWS];
    int[] ids = new int[Batch.MAX_ROWS];
    for (int from = 0; from < size; from += Batch.MAX_ROWS) {
      long first = from;
      int count = Math.min(Batch.MAX_ROWS, size - from);
      Arrays.setAll(stringIds, row -> first + row);
      fields.load(new Column[] {new LongColumn(stringIds, null)}, count);
      insertLoaded(count, ids);
    }
  }

  private void insertLoaded(int count, int[] ids) {
    if (!pack(count)) {
      widen(count);
      if (!pack(count)) {
        throw new IllegalStateException("A widened layout must cover the batch");
      }
    }
    index.insert(packed, count, ids, scratch);
  }

  /** The keys with ids {@code from} to {@code from + count}. They last until the next call. */
  public Column[] keys(int from, int count) {
    if (soleStrings != null) {
      return new Column[] {reader.range(from, count)};
    }
    return reader.read(layout, index.keys(), from + 1, count);
  }

  /** A searcher for one thread. It must not be used after the next insert. */
  public Finder newFinder() {
    return new Finder();
  }

  /** Looks keys up without adding them. */
  public final class Finder {
    private final KeyFields probe;
    private final long[] probePacked = new long[Batch.MAX_ROWS * layout.words()];
    private final int[] probeScratch = new int[Batch.MAX_ROWS];

    private Finder() {
      @Nullable StringCoder[] coders = new StringCoder[strings.length];
      for (int column = 0; column < coders.length; column++) {
        StringTable table = strings[column];
        coders[column] = table == null ? null : StringCoder.finding(table);
      }
      probe = new KeyFields(coders);
    }

    /** Gives each row's id, or -1 if its key is not in the table. */
    public void find(Column[] keys, int count, int[] ids) {
      if (soleStrings != null) {
        probe.code(0, keys[0], count, ids);
        boolean[] nulls = keys[0].nulls();
        for (int row = 0; nulls != null && row < count; row++) {
          ids[row] = nulls[row] ? -1 : ids[row];
        }
        return;
      }
      probe.load(keys, count);
      boolean allInside = layout.pack(probe, count, probePacked);
      index.find(probePacked, count, ids, probeScratch);
      if (!allInside) {
        layout.markOutside(probe, count, ids);
      }
    }
  }

  private boolean pack(int count) {
    if (packed.length < count * layout.words()) {
      packed = new long[Batch.MAX_ROWS * layout.words()];
    }
    return layout.pack(fields, count, packed);
  }

  /** Repacks the stored keys, in order so that they keep their ids, to make room for the batch. */
  private void widen(int count) {
    FieldRanges ranges = noRanges();
    int size = index.size();
    long[] values = new long[Math.min(size, Batch.MAX_ROWS)];
    for (int field = 0; field < ranges.fields(); field++) {
      int distinct = layout.alwaysZero(field) ? Math.min(size, 1) : size;
      for (int from = 0; from < distinct; from += Batch.MAX_ROWS) {
        int rows = Math.min(Batch.MAX_ROWS, distinct - from);
        layout.unpack(field, index.keys(), from + 1, rows, values);
        ranges.include(field, values, rows);
      }
      ranges.include(field, fields.field(field), count);
    }
    KeyLayout wider = layout.widened(ranges);
    PackedKeyIndex repacked = new PackedKeyIndex(wider);
    repacked.reserve(size + count);
    long[] words = new long[values.length * wider.words()];
    int[] ids = new int[values.length];
    for (int from = 0; from < size; from += Batch.MAX_ROWS) {
      int rows = Math.min(Batch.MAX_ROWS, size - from);
      Arrays.fill(words, 0);
      for (int field = 0; field < ranges.fields(); field++) {
        boolean zero = layout.alwaysZero(field);
        if (!zero) {
          layout.unpack(field, index.keys(), from + 1, rows, values);
        }
        wider.packField(field, zero ? null : values, rows, words);
      }
      repacked.insert(words, rows, ids, scratch);
    }
    layout = wider;
    index = repacked;
  }

  private FieldRanges noRanges() {
    return new FieldRanges(strings.length * KeyFields.PER_COLUMN);
  }
}
