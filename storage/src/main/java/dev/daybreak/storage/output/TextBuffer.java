package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.storage.source.LittleEndian;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/** Strings, kept in PLAIN form, and written through a dictionary if few are distinct. */
final class TextBuffer implements ValueBuffer {
  private static final int MAX_ENTRIES = 2048;
  private static final int SLOT_BITS = 12;
  private static final int MAX_BOUND_BYTES = 256;

  private final ByteSink plain = new ByteSink();
  private int count;

  /** Where each dictionary entry first stands in {@code plain}. */
  private final int[] entries = new int[MAX_ENTRIES];

  private int entryCount;
  private long[] codes = new long[0];

  @Override
  public void append(Column column, int from, int to) {
    StringColumn strings = (StringColumn) column;
    for (int row = from; row < to; row++) {
      if (!strings.isNull(row)) {
        int length = strings.lengths()[row];
        plain.writeFixed(length, Integer.BYTES);
        plain.write(strings.bytes(), strings.starts()[row], length);
        count++;
      }
    }
  }

  @Override
  public int encodeDictionary(ByteSink page) {
    entryCount = assignCodes(Math.min(MAX_ENTRIES, count / 2));
    for (int entry = 0; entry < entryCount; entry++) {
      page.write(plain.bytes(), entries[entry], endOf(entries[entry]) - entries[entry]);
    }
    return entryCount;
  }

  /** Numbers the distinct values in order of appearance; 0 if there are more than the limit. */
  private int assignCodes(int limit) {
    if (codes.length < count + Byte.SIZE) {
      codes = new long[count + Byte.SIZE];
    }
    short[] slots = new short[1 << SLOT_BITS];
    int found = 0;
    for (int i = 0, at = 0; i < count; i++, at = endOf(at)) {
      int slot = hashOf(at);
      while (slots[slot] != 0 && compare(entries[slots[slot] - 1], at) != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        if (found == limit) {
          return 0;
        }
        entries[found++] = at;
        slots[slot] = (short) found;
      }
      codes[i] = slots[slot] - 1L;
    }
    return found;
  }

  private int hashOf(int at) {
    byte[] bytes = plain.bytes();
    int end = endOf(at);
    long hash = 0;
    for (int i = at + Integer.BYTES; i < end; i += Long.BYTES) {
      long word = LittleEndian.getLong(bytes, i) << (Math.max(0, i + Long.BYTES - end) * Byte.SIZE);
      hash = (Long.rotateLeft(hash, 29) ^ word) * 0x9E3779B97F4A7C15L;
    }
    return (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }

  @Override
  public Encoding encode(ByteSink page, Statistics statistics) {
    setBounds(statistics);
    Encoding encoding = entryCount == 0 ? Encoding.PLAIN : Encoding.RLE_DICTIONARY;
    if (entryCount == 0) {
      page.write(plain.bytes(), 0, plain.size());
    } else {
      int width = Math.max(1, ByteSink.bitsOf(entryCount - 1));
      page.write(width);
      page.writeHybrid(codes, count, width);
      statistics.setDistinct_count(entryCount);
    }
    plain.resize(0);
    count = 0;
    return encoding;
  }

  private void setBounds(Statistics statistics) {
    int min = 0;
    int max = 0;
    int candidates = entryCount == 0 ? count : entryCount;
    for (int i = 1, at = 0; i < candidates; i++) {
      at = entryCount == 0 ? endOf(at) : entries[i];
      if (compare(at, max) > 0) {
        max = at;
      } else if (compare(at, min) < 0) {
        min = at;
      }
    }
    if (count > 0 && Math.max(endOf(min) - min, endOf(max) - max) <= MAX_BOUND_BYTES) {
      statistics.setMin_value(valueAt(min)).setMax_value(valueAt(max));
    }
  }

  private int endOf(int at) {
    return at + Integer.BYTES + LittleEndian.getInt(plain.bytes(), at);
  }

  private byte[] valueAt(int at) {
    return Arrays.copyOfRange(plain.bytes(), at + Integer.BYTES, endOf(at));
  }

  private int compare(int a, int b) {
    byte[] bytes = plain.bytes();
    return Arrays.compareUnsigned(
        bytes, a + Integer.BYTES, endOf(a), bytes, b + Integer.BYTES, endOf(b));
  }
}
