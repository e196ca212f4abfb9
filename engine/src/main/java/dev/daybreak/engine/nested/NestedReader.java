package dev.daybreak.engine.nested;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.text.TextWriter;
import java.util.Arrays;

/**
 * A movable cursor over the parts of a nested value. This sums an array:
 *
 * <pre>{@code
 * for (reader.at(column, row).enter(); reader.hasNext(); ) {
 *   sum += reader.skipNull() ? 0 : reader.readLong();
 * }
 * }</pre>
 */
public final class NestedReader {
  private byte[] bytes = {};
  private int at;

  /** Moves to just before a value that is not null. */
  public NestedReader at(Column column, int row) {
    if (column instanceof DictionaryColumn coded) {
      return at(coded.dictionary().values(), coded.codes()[row]);
    }
    StringColumn values = (StringColumn) column;
    return at(values.bytes(), values.starts()[row]);
  }

  public NestedReader at(byte[] encoded, int position) {
    bytes = encoded;
    at = position;
    return this;
  }

  public byte[] bytes() {
    return bytes;
  }

  public int position() {
    return at;
  }

  /** Steps into the array, map, entry or struct that comes next. */
  public NestedReader enter() {
    at++;
    return this;
  }

  /** Whether what was last entered has another part. */
  public boolean hasNext() {
    return bytes[at] != Tags.END;
  }

  /** Steps out of what was last entered, past any parts that are left. */
  public void leave() {
    while (hasNext()) {
      skip();
    }
    at++;
  }

  public boolean isNull() {
    return bytes[at] == Tags.NULL;
  }

  /** Steps past the next part if it is null, and says whether it was. */
  public boolean skipNull() {
    boolean isNull = isNull();
    at += isNull ? 1 : 0;
    return isNull;
  }

  public long readLong() {
    int tag = bytes[at++];
    return readDigits(tag < Tags.ZERO ? -1 : 0, Tags.length(tag));
  }

  public Int128 readWide(Int128 into) {
    int tag = bytes[at++];
    long sign = tag < Tags.ZERO ? -1 : 0;
    int length = Tags.length(tag);
    long high = readDigits(sign, Math.max(0, length - Long.BYTES));
    return into.set(high, readDigits(sign, Math.min(length, Long.BYTES)));
  }

  public double readReal() {
    at++;
    return Reals.value(Reals.ordered(readDigits(0, Long.BYTES) ^ Long.MIN_VALUE));
  }

  /** Appends a VARCHAR or a BINARY. */
  public void readBytes(TextWriter out) {
    for (at++; ; at++) {
      int zero = Tags.findZero(bytes, at);
      out.append(bytes, at, zero - at);
      at = zero + 1;
      if (!isEscape()) {
        return;
      }
      out.append((byte) 0);
    }
  }

  /**
   * Steps past a VARCHAR or a BINARY whose bytes follow its tag as they are, and gives their
   * number. At one that has a zero, it stays and gives -1.
   */
  public int skipPlainBytes() {
    int end = Tags.findZero(bytes, at + 1);
    if (bytes[end + 1] == Tags.ESCAPE) {
      return -1;
    }
    int length = end - at - 1;
    at = end + 1;
    return length;
  }

  /** Steps past the next part, whatever it is. */
  public void skip() {
    byte[] encoded = bytes;
    int next = at;
    int depth = 0;
    do {
      int tag = encoded[next++];
      if (tag > Tags.REAL) {
        next += Tags.length(tag);
      } else if (tag == Tags.STRING) {
        do {
          next = Tags.findZero(encoded, next) + 1;
        } while (encoded[next] == Tags.ESCAPE);
      } else {
        next += tag == Tags.REAL ? Long.BYTES : 0;
        depth += tag == Tags.OPEN ? 1 : tag == Tags.END ? -1 : 0;
      }
    } while (depth > 0);
    at = next;
  }

  /** Steps past so many parts, or all that are left, and says how many those were. */
  public int skip(long count) {
    int skipped = 0;
    for (; skipped < count && hasNext(); skipped++) {
      skip();
    }
    return skipped;
  }

  /**
   * Rewrites the nulls from here to a position so that they sort last. That can no longer be read.
   */
  public void sortNullsLast(int end) {
    while (at < end) {
      switch (bytes[at]) {
        case Tags.NULL -> bytes[at++] = Tags.LAST_NULL;
        case Tags.OPEN, Tags.END -> at++;
        default -> skip();
      }
    }
  }

  /** Rewrites each -0.0 from here to a position as 0.0. */
  public void clearSignsOfZeros(int end) {
    while (at < end) {
      switch (bytes[at]) {
        case Tags.OPEN, Tags.END -> at++;
        case Tags.STRING -> skipString(end);
        case Tags.REAL -> {
          if (readReal() == 0) {
            Arrays.fill(bytes, at - Long.BYTES, at, (byte) 0);
            bytes[at - Long.BYTES] = Byte.MIN_VALUE;
          }
        }
        default -> skip();
      }
    }
  }

  /** SQL's order of two whole parts, which is that of their bytes unless two zeros meet. */
  public static int compare(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    int at = Arrays.mismatch(a, aFrom, aTo, b, bFrom, bTo);
    if (at < 0 || at == Math.min(aTo - aFrom, bTo - bFrom)) {
      return (aTo - aFrom) - (bTo - bFrom);
    }
    return at > 0 && a[aFrom + at - 1] == Tags.REAL && a[aFrom + at] == ~b[bFrom + at]
        ? Arrays.compareUnsigned(withOneZero(a, aFrom, aTo), withOneZero(b, bFrom, bTo))
        : Byte.compareUnsigned(a[aFrom + at], b[bFrom + at]);
  }

  private static byte[] withOneZero(byte[] encoded, int from, int to) {
    byte[] copy = Arrays.copyOfRange(encoded, from, to);
    new NestedReader().at(copy, 0).clearSignsOfZeros(to - from);
    return copy;
  }

  /** For a string that may be the last thing written. */
  private void skipString(int end) {
    do {
      at = Tags.findZero(bytes, at, end) + 1;
    } while (at < end && isEscape());
  }

  /** A string lies within an array or a struct, so some tag follows its end. */
  private boolean isEscape() {
    return bytes[at] == Tags.ESCAPE;
  }

  private long readDigits(long sign, int length) {
    long value = sign;
    if (length > 0 && at + Long.BYTES <= bytes.length) {
      value ^=
          (Long.reverseBytes(Bytes.getLong(bytes, at)) ^ sign) >>> (Long.SIZE - Byte.SIZE * length);
    } else {
      for (int i = 0; i < length; i++) {
        value = value << Byte.SIZE | (bytes[at + i] & 0xFF);
      }
    }
    at += length;
    return value;
  }
}
