package dev.daybreak.engine.column;

import dev.daybreak.engine.memory.Heap;
import dev.daybreak.engine.memory.SpareArrays;
import dev.daybreak.plan.Type;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growing copy of one column. */
abstract sealed class ColumnBuffer {
  private boolean @Nullable [] nulls;

  static ColumnBuffer of(Type type, boolean keepsDictionaries, SpareArrays arrays) {
    return type.bytes() ? new Strings(keepsDictionaries, arrays) : new Numbers(arrays);
  }

  /** Copies the source's first rows after the {@code size} that are held. */
  final void append(Column source, int count, int size, int capacity) {
    boolean[] sourceNulls = source.nulls();
    if (nulls == null && sourceNulls != null && anyTrue(sourceNulls, count)) {
      nulls = new boolean[capacity];
    }
    if (nulls != null) {
      nulls = nulls.length < capacity ? Arrays.copyOf(nulls, capacity) : nulls;
      if (sourceNulls == null) {
        Arrays.fill(nulls, size, size + count, false);
      } else {
        System.arraycopy(sourceNulls, 0, nulls, size, count);
      }
    }
    appendValues(source, count, size, capacity);
  }

  private static boolean anyTrue(boolean[] flags, int count) {
    return count > 0 && (flags[0] || !Arrays.equals(flags, 0, count - 1, flags, 1, count));
  }

  final Column column() {
    return view(nulls);
  }

  final long retainedBytes() {
    return valueBytes() + (nulls == null ? 0 : nulls.length);
  }

  void clear() {
    nulls = null;
  }

  boolean hasRoomForText(Column source, int count) {
    return true;
  }

  abstract void appendValues(Column source, int count, int size, int capacity);

  abstract Column view(boolean @Nullable [] isNull);

  abstract long valueBytes();

  /** Gives its arrays away. It is not used again. */
  abstract void release();

  /** Holds high words only once a value needs them. */
  private static final class Numbers extends ColumnBuffer {
    private final SpareArrays arrays;
    private long[] low = {};
    private long @Nullable [] high;

    Numbers(SpareArrays arrays) {
      this.arrays = arrays;
    }

    @Override
    void release() {
      arrays.keep(low);
    }

    @Override
    void appendValues(Column source, int count, int size, int capacity) {
      low = low.length < capacity ? arrays.grow(low, size, capacity) : low;
      if (high != null && high.length < capacity) {
        high = Heap.copyOf(high, capacity);
      }
      if (source instanceof WideColumn wide) {
        if (high == null) {
          high = new long[capacity];
          extendSigns(high, 0, size);
        }
        System.arraycopy(wide.low(), 0, low, size, count);
        System.arraycopy(wide.high(), 0, high, size, count);
      } else {
        System.arraycopy(((LongColumn) source).values(), 0, low, size, count);
        if (high != null) {
          extendSigns(high, size, size + count);
        }
      }
    }

    private void extendSigns(long[] target, int from, int to) {
      for (int row = from; row < to; row++) {
        target[row] = low[row] >> 63;
      }
    }

    @Override
    Column view(boolean @Nullable [] isNull) {
      return high == null ? new LongColumn(low, isNull) : new WideColumn(high, low, isNull);
    }

    @Override
    long valueBytes() {
      return (high == null ? 8L : 16L) * low.length;
    }

    @Override
    void clear() {
      super.clear();
      high = null;
    }
  }

  /**
   * Holds codes into one merged dictionary for as long as it stays small, and then text.
   *
   * <p>Invariant: coded rows that come together share their entry's text. Callers reserve by the
   * coded size, and a copy for each row could be thousands of times that.
   */
  private static final class Strings extends ColumnBuffer {
    /** Enough for every code of the merged dictionary. In a larger one, codes share places. */
    private static final int MAX_REMEMBERED_CODES =
        StringTable.MAX_DICTIONARY_SIZE + Batch.MAX_ROWS;

    private final StringHeap heap;
    private final Gatherer gatherer = new Gatherer();
    private final StringTable merged = new StringTable();
    private @Nullable StringCoder coder;
    private int[] codes = {};
    private int[] batchCodes = {};

    /** Not counting nulls, beside which any column would seem to repeat. */
    private long codedValues;

    Strings(boolean keepsDictionaries, SpareArrays arrays) {
      heap = new StringHeap(arrays);
      coder = keepsDictionaries ? StringCoder.inserting(merged) : null;
    }

    @Override
    void appendValues(Column source, int count, int size, int capacity) {
      // A few plain strings are coded too: a small block carries no dictionary.
      if (coder != null
          && merged.fitsDictionary()
          && (source instanceof DictionaryColumn || merged.size() <= 64 + codedValues / 4)) {
        codedValues += Columns.values(source, count);
        codes = codes.length < capacity ? Heap.copyOf(codes, capacity) : codes;
        batchCodes = batchCodes.length < count ? new int[count] : batchCodes;
        coder.code(source, count, batchCodes);
        System.arraycopy(batchCodes, 0, codes, size, count);
        return;
      }
      if (coder != null && size > 0) {
        addCoded((DictionaryColumn) column(), size);
      }
      coder = null;
      codes = new int[0];
      if (source instanceof DictionaryColumn coded) {
        addCoded(coded, count);
      } else {
        heap.addAll((StringColumn) source, count);
      }
    }

    @Override
    void release() {
      heap.release();
    }

    private void addCoded(DictionaryColumn source, int count) {
      StringColumn entries = source.dictionary().values();
      int[] rowCodes = source.codes();
      int[] rowOfCode = new int[Math.min(source.dictionary().size(), MAX_REMEMBERED_CODES)];
      Arrays.fill(rowOfCode, -1);
      int first = heap.size();
      heap.reserve(count, 0);
      for (int row = 0; row < count; row++) {
        int code = rowCodes[row];
        int place = code < rowOfCode.length ? code : code % rowOfCode.length;
        int earlier = rowOfCode[place];
        if (source.isNull(row)) {
          heap.add(entries.bytes(), 0, 0);
        } else if (earlier >= 0 && rowCodes[earlier] == code) {
          heap.addAgain(first + earlier);
        } else {
          heap.add(entries.bytes(), entries.starts()[code], entries.lengths()[code]);
          rowOfCode[place] = row;
        }
      }
    }

    @Override
    boolean hasRoomForText(Column source, int count) {
      return coder != null || gatherer.flatten(source, count).totalBytes(count) <= heap.freeBytes();
    }

    @Override
    Column view(boolean @Nullable [] isNull) {
      return coder != null && merged.size() > 0
          ? new DictionaryColumn(merged.dictionary(), codes, isNull)
          : heap.view(isNull);
    }

    @Override
    long valueBytes() {
      return heap.retainedBytes() + merged.retainedBytes() + 4L * codes.length;
    }

    @Override
    void clear() {
      super.clear();
      heap.clear();
    }
  }
}
