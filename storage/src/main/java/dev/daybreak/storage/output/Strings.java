package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.storage.source.LittleEndian;
import java.util.Arrays;
import org.apache.parquet.format.Statistics;

/** A list of strings that lie one after another, and the ways to write them to a page. */
final class Strings {
  private static final int MAX_BOUND_BYTES = 256;

  /** Shared starts are left out if they are a quarter of the bytes of so many first strings. */
  private static final int SAMPLED = 512;

  private final ByteSink text = new ByteSink();

  /** String i ends where the next starts. */
  private int[] starts = new int[Byte.SIZE];

  private int count;

  int count() {
    return count;
  }

  void clear() {
    text.resize(0);
    count = 0;
  }

  void add(byte[] bytes, int start, int length) {
    if (count + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    text.write(bytes, start, length);
    starts[++count] = text.size();
  }

  boolean is(int string, byte[] bytes, int start, int length) {
    return Arrays.equals(
        text.bytes(), starts[string], starts[string + 1], bytes, start, start + length);
  }

  /**
   * Replaces a dictionary's entries by the strings of so many codes. Entries are in order of
   * appearance, so a string's place is never before its entry's, and none is lost.
   */
  void decode(Codes codes, int total) {
    int[] entryStarts = starts;
    starts = new int[Math.max(total + 2, entryStarts.length)];
    for (int i = 0; i < total; i++) {
      int code = codes.get(i);
      starts[i + 1] = Math.addExact(starts[i], entryStarts[code + 1] - entryStarts[code]);
    }
    text.reserve(Math.max(0, starts[total] - text.size()));
    for (int i = total - 1; i >= 0; i--) {
      System.arraycopy(
          text.bytes(), entryStarts[codes.get(i)], text.bytes(), starts[i], lengthOf(i));
    }
    text.resize(starts[total]);
    count = total;
  }

  void writePlain(ByteSink page) {
    page.reserve(Math.addExact(text.size(), count * Integer.BYTES));
    byte[] source = text.bytes();
    byte[] target = page.bytes();
    int at = page.size();
    for (int i = 0; i < count; i++) {
      int length = lengthOf(i);
      LittleEndian.putInt(target, at, length);
      Bytes.copy(source, starts[i], target, at + Integer.BYTES, length);
      at += Integer.BYTES + length;
    }
    page.resize(at);
  }

  boolean shareTheirStarts() {
    int sampled = Math.min(count, SAMPLED);
    long shared = 0;
    for (int i = 1; i < sampled; i++) {
      shared += sharedBytes(i - 1, i);
    }
    return 4 * shared > starts[sampled];
  }

  /** As DELTA_LENGTH_BYTE_ARRAY. */
  void writeWhole(ByteSink page) {
    long[] lengths = new long[count];
    Arrays.setAll(lengths, this::lengthOf);
    new DeltaEncoder().encode(lengths, count, Integer.SIZE, page);
    page.write(text.bytes(), 0, text.size());
  }

  /** As DELTA_BYTE_ARRAY. */
  void writeSuffixes(ByteSink page) {
    long[] lengths = new long[count];
    for (int i = 1; i < count; i++) {
      lengths[i] = sharedBytes(i - 1, i);
    }
    new DeltaEncoder().encode(lengths, count, Integer.SIZE, page);
    for (int i = 0; i < count; i++) {
      lengths[i] = lengthOf(i) - lengths[i];
    }
    new DeltaEncoder().encode(lengths, count, Integer.SIZE, page);
    for (int i = 0; i < count; i++) {
      int length = (int) lengths[i];
      page.write(text.bytes(), starts[i + 1] - length, length);
    }
  }

  void setBounds(Statistics statistics) {
    if (count == 0) {
      return;
    }
    int min = 0;
    int max = 0;
    long least = firstWord(0);
    long most = least;
    for (int string = 1; string < count; string++) {
      long word = firstWord(string);
      if (word >= most && (word > most || compare(string, max) > 0)) {
        max = string;
        most = word;
      } else if (word <= least && (word < least || compare(string, min) < 0)) {
        min = string;
        least = word;
      }
    }
    if (Integer.BYTES + Math.max(lengthOf(min), lengthOf(max)) <= MAX_BOUND_BYTES) {
      statistics.setMin_value(valueOf(min)).setMax_value(valueOf(max));
    }
  }

  private int lengthOf(int string) {
    return starts[string + 1] - starts[string];
  }

  private byte[] valueOf(int string) {
    return Arrays.copyOfRange(text.bytes(), starts[string], starts[string + 1]);
  }

  private int sharedBytes(int a, int b) {
    return text.matchLength(starts[a], starts[b], Math.min(lengthOf(a), lengthOf(b)));
  }

  /** A string's first bytes, and then zeros, as a signed number that has their order. */
  private long firstWord(int string) {
    int halfBits = 4 * Math.min(lengthOf(string), Long.BYTES);
    long word = LittleEndian.getLong(text.bytes(), starts[string]);
    return Long.reverseBytes(word & ~(-1L << halfBits << halfBits)) ^ Long.MIN_VALUE;
  }

  private int compare(int a, int b) {
    int shared = sharedBytes(a, b);
    return shared == Math.min(lengthOf(a), lengthOf(b))
        ? lengthOf(a) - lengthOf(b)
        : Byte.compareUnsigned(text.bytes()[starts[a] + shared], text.bytes()[starts[b] + shared]);
  }
}
