package dev.daybreak.engine.parse;

import dev.daybreak.engine.column.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Where each value of one JSON text lies, found in one pass. A value is known by a number, and the
 * whole text's is {@link #ROOT}. The members of an object are its keys, each followed by its value.
 *
 * <p>It takes only standard JSON. It also declines a key with an escape, half of a surrogate pair,
 * and what is very deep or long.
 */
public final class JsonIndex {
  public static final int ROOT = 0;

  public static final int OBJECT = 0;
  public static final int ARRAY = 1;
  public static final int STRING = 2;
  public static final int ESCAPED_STRING = 3;
  public static final int WHOLE = 4;

  /** A number with a point or an exponent. */
  public static final int REAL = 5;

  public static final int TRUE = 6;
  public static final int FALSE = 7;
  public static final int NULL = 8;

  private static final int DECLINED = -1;
  private static final int MAX_DEPTH = 64;
  private static final int MAX_KEY_BYTES = 1000;
  private static final int MAX_NUMBER_BYTES = 100;
  private static final int MAX_TEXT_BYTES = 4 << 20;

  /** A value has its kind, its start, its end and the value that comes after all of it. */
  private static final int CELLS = 4;

  private static final int MAX_CELLS = CELLS << 16;
  private static final long ONES = 0x0101_0101_0101_0101L;
  private static final long TOPS = ONES << 7;
  private static final byte[][] WORDS = {ascii("true"), ascii("false"), ascii("null")};

  private int[] cells = new int[CELLS << 5];
  private byte[] bytes = {};
  private int limit;
  private boolean escaped;

  private static byte[] ascii(String word) {
    return word.getBytes(StandardCharsets.US_ASCII);
  }

  /** Turns to another text, which is UTF-8, unless it declines that. */
  public boolean read(byte[] text, int from, int to) {
    bytes = text;
    limit = to;
    return to - from <= MAX_TEXT_BYTES && readValues(from);
  }

  /** While an array or object is open, its last cell holds the one around it. */
  private boolean readValues(int from) {
    int at = from;
    int size = 0;
    int open = -1;
    int depth = 0;
    boolean wantsKey = false;
    while (true) {
      if (size + 2 * CELLS > cells.length && !grow()) {
        return false;
      }
      int[] out = cells;
      at = skipSpaces(at);
      if (wantsKey) {
        int close = byteAt(at) == '"' ? endOfString(at + 1) : DECLINED;
        if (close == DECLINED || escaped || close - at > MAX_KEY_BYTES) {
          return false;
        }
        out[size + 1] = at + 1;
        out[size + 2] = close;
        size += CELLS;
        at = skipSpaces(close + 1);
        if (byteAt(at) != ':') {
          return false;
        }
        at = skipSpaces(at + 1);
      }
      int value = size;
      int lead = byteAt(at);
      size += CELLS;
      out[value + 1] = at;
      out[value + 3] = size;
      if (lead == '"') {
        at = endOfString(at + 1);
        out[value] = escaped ? ESCAPED_STRING : STRING;
        out[value + 1]++;
        out[value + 2] = at;
        at += at == DECLINED ? 0 : 1;
      } else if (lead == '{' || lead == '[') {
        out[value] = lead == '{' ? OBJECT : ARRAY;
        out[value + 3] = open;
        open = value;
        wantsKey = lead == '{';
        at = skipSpaces(at + 1);
        if (++depth > MAX_DEPTH) {
          return false;
        } else if (byteAt(at) != closerOf(out[value])) {
          continue;
        }
      } else {
        at = lead <= '9' ? endOfNumber(at, value) : endOfWord(at, value);
        out[value + 2] = at;
      }
      if (at == DECLINED) {
        return false;
      }
      for (at = skipSpaces(at); open < 0 || byteAt(at) != ','; at = skipSpaces(at + 1)) {
        if (open < 0) {
          return at == limit;
        } else if (byteAt(at) != closerOf(out[open])) {
          return false;
        }
        int outer = out[open + 3];
        out[open + 2] = at + 1;
        out[open + 3] = size;
        open = outer;
        depth--;
      }
      at++;
      wantsKey = out[open] == OBJECT;
    }
  }

  private static int closerOf(int kind) {
    return kind == OBJECT ? '}' : ']';
  }

  private boolean grow() {
    boolean may = cells.length < MAX_CELLS;
    cells = may ? Arrays.copyOf(cells, 2 * cells.length) : cells;
    return may;
  }

  private int byteAt(int at) {
    return at < limit ? bytes[at] : 0;
  }

  private int skipSpaces(int at) {
    return at < limit && bytes[at] <= ' ' ? endOfSpaces(at) : at;
  }

  private int endOfSpaces(int from) {
    int at = from;
    for (int next; (next = byteAt(at)) == ' ' || next == '\n' || next == '\r' || next == '\t'; ) {
      at++;
    }
    return at;
  }

  /** Where the closing quote is. */
  private int endOfString(int from) {
    escaped = false;
    int at = nextSpecial(bytes, from, limit);
    return byteAt(at) == '"' ? at : endOfEscapedString(at);
  }

  /** The first quote, backslash or control character, or a position beyond the text. */
  static int nextSpecial(byte[] text, int from, int limit) {
    int at = from;
    for (; at < limit && at <= text.length - Long.BYTES; at += Long.BYTES) {
      long word = Bytes.getLong(text, at);
      // Flipping one bit makes the quote, and no more than the control characters, less than 0x21.
      long low = (word ^ (0x02 * ONES)) - 0x21 * ONES;
      long marks = (low | ((word ^ ('\\' * ONES)) - ONES)) & ~word & TOPS;
      if (marks != 0) {
        return at + (Long.numberOfTrailingZeros(marks) >> 3);
      }
    }
    while (at < limit && text[at] != '"' && text[at] != '\\' && (text[at] & 0xFF) >= ' ') {
      at++;
    }
    return at;
  }

  private int endOfEscapedString(int from) {
    escaped = true;
    int at = from;
    while (byteAt(at) == '\\') {
      if (byteAt(at + 1) != 'u') {
        if (JsonValues.ESCAPES.indexOf(byteAt(at + 1)) < 0) {
          return DECLINED;
        }
        at = nextSpecial(bytes, at + 2, limit);
        continue;
      }
      int unit = unitAt(at);
      boolean paired =
          Character.isHighSurrogate((char) unit) && Character.isLowSurrogate((char) unitAt(at + 6));
      if (unit < 0 || (Character.isSurrogate((char) unit) && !paired)) {
        return DECLINED;
      }
      at = nextSpecial(bytes, at + (paired ? 12 : 6), limit);
    }
    return byteAt(at) == '"' ? at : DECLINED;
  }

  /** The char of the escape with four digits that is here, or -1. */
  int unitAt(int at) {
    int unit = byteAt(at) == '\\' && byteAt(at + 1) == 'u' ? 0 : -1;
    for (int i = 2; i < 6 && unit >= 0; i++) {
      unit = unit << 4 | Character.digit(byteAt(at + i), 16);
    }
    return unit;
  }

  private int endOfNumber(int from, int value) {
    int first = byteAt(from) == '-' ? from + 1 : from;
    int whole = byteAt(first) == '0' ? first + 1 : endOfDigits(first);
    int at = whole != DECLINED && byteAt(whole) == '.' ? endOfDigits(whole + 1) : whole;
    if (at != DECLINED && (byteAt(at) | 0x20) == 'e') {
      at = endOfDigits(byteAt(at + 1) == '-' || byteAt(at + 1) == '+' ? at + 2 : at + 1);
    }
    cells[value] = at == whole ? WHOLE : REAL;
    return at - from > MAX_NUMBER_BYTES ? DECLINED : at;
  }

  private int endOfDigits(int from) {
    int at = from;
    for (; at < limit && at <= bytes.length - Long.BYTES; at += Long.BYTES) {
      long digits = Bytes.getLong(bytes, at) ^ ('0' * ONES);
      long others = ((digits + 0x76 * ONES) | digits) & TOPS;
      if (others != 0) {
        at += Long.numberOfTrailingZeros(others) >> 3;
        break;
      }
    }
    while (Bytes.isDigit(byteAt(at))) {
      at++;
    }
    at = Math.min(at, limit);
    return at <= from ? DECLINED : at;
  }

  private int endOfWord(int at, int value) {
    int kind = bytes[at] == 't' ? TRUE : bytes[at] == 'f' ? FALSE : NULL;
    byte[] word = WORDS[kind - TRUE];
    cells[value] = kind;
    return word.length <= limit - at && Bytes.hasAt(bytes, at, word) ? at + word.length : DECLINED;
  }

  public byte[] bytes() {
    return bytes;
  }

  public int kind(int value) {
    return cells[value];
  }

  public boolean isString(int value) {
    return cells[value] == STRING || cells[value] == ESCAPED_STRING;
  }

  public boolean isNested(int value) {
    return cells[value] <= ARRAY;
  }

  /** Where a key or a value starts. The quotes of a string are no part of it. */
  public int start(int value) {
    return cells[value + 1];
  }

  public int end(int value) {
    return cells[value + 2];
  }

  public int length(int value) {
    return cells[value + 2] - cells[value + 1];
  }

  /** An array's first element, or an object's first key. It is {@link #after} an empty one. */
  public static int firstIn(int nested) {
    return nested + CELLS;
  }

  public static int valueOf(int key) {
    return key + CELLS;
  }

  /** The next element or key, unless this is also after what holds the value. */
  public int after(int value) {
    return cells[value + 3];
  }

  public int nextKey(int key) {
    return after(valueOf(key));
  }

  public boolean isKey(int key, byte[] name) {
    return length(key) == name.length && Bytes.hasAt(bytes, start(key), name);
  }

  /** The same, but quicker, given the name's {@link #wordOf}. */
  public boolean isKey(int key, byte[] name, long word) {
    return wordOf(bytes, start(key), length(key)) == word
        && (name.length < Long.BYTES || isKey(key, name));
  }

  /** It tells a name of under eight bytes from any other. */
  public static long wordOf(byte[] text, int start, int length) {
    return Bytes.getShortWord(text, start, Math.min(length, Long.BYTES - 1))
        | (long) Math.min(length, 0xFF) << 56;
  }

  /** The value of an object's first key of this name, or -1. */
  public int member(int object, byte[] name) {
    int end = kind(object) == OBJECT ? after(object) : 0;
    for (int key = firstIn(object); key < end; key = nextKey(key)) {
      if (isKey(key, name)) {
        return valueOf(key);
      }
    }
    return -1;
  }

  /** The element at a position of an array, or -1. */
  public int element(int array, long position) {
    if (kind(array) != ARRAY) {
      return -1;
    }
    int element = firstIn(array);
    for (long left = position; left > 0 && element < after(array); left--) {
      element = after(element);
    }
    return position >= 0 && element < after(array) ? element : -1;
  }

  /** A key or a value, as it is written. */
  public String written(int value) {
    return new String(bytes, start(value), length(value), StandardCharsets.UTF_8);
  }
}
