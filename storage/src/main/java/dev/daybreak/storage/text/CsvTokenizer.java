package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.storage.source.MalformedException;
import java.util.Arrays;

/**
 * Finds the fields of one CSV record. It follows RFC 4180, and also takes any of the three line
 * ends, spaces round a quoted field, and a quote inside an unquoted one.
 */
final class CsvTokenizer {
  static final int MAX_RECORD_BYTES = 2 << 20;

  /** The bytes end before the record does. */
  static final int INCOMPLETE = -1;

  private static final byte QUOTE = '"';

  private final byte delimiter;
  private final boolean padded;
  private int[] starts = new int[16];
  private int[] lengths = new int[16];
  private boolean[] escaped = new boolean[16];
  private int fields;
  private boolean blank;

  /** If {@code padded}, spaces before an unquoted value are no part of it. */
  CsvTokenizer(char delimiter, boolean padded) {
    this.padded = padded;
    this.delimiter = (byte) delimiter;
  }

  int fields() {
    return fields;
  }

  /** Whether the record was a line of nothing, or only of spaces. */
  boolean blank() {
    return blank;
  }

  int start(int field) {
    return starts[field];
  }

  /** A field as the file has it, without the quotes round it. It changes no byte. */
  String written(byte[] bytes, int field) {
    return new String(bytes, starts[field], Math.max(0, lengths[field]), UTF_8);
  }

  /** A field's length, or {@link Cells#NULL}. Doubled quotes are halved in place, so ask once. */
  int unescape(byte[] bytes, int field) {
    if (!escaped[field]) {
      return lengths[field];
    }
    int to = starts[field];
    for (int from = to, end = to + lengths[field]; from < end; from++) {
      bytes[to++] = bytes[from];
      from += bytes[from] == QUOTE ? 1 : 0;
    }
    return to - starts[field];
  }

  /**
   * Reads the record at {@code from}, and returns where the next one starts, or {@link
   * #INCOMPLETE}. It changes no byte.
   *
   * @param insideQuotes whether to suppose that {@code from} is within a quoted field
   */
  int read(TextWindow text, int from, boolean insideQuotes) {
    byte[] bytes = text.bytes();
    int limit = text.limit();
    byte separator = delimiter;
    fields = 0;
    for (int at = from; ; at++) {
      int start = at;
      while (at < limit && bytes[at] == ' ') {
        at++;
      }
      int first = at;
      boolean resumed = insideQuotes && start == from;
      if (resumed || (at < limit && bytes[at] == QUOTE)) {
        at = readQuoted(text, resumed ? from : at + 1);
        blank = false;
      } else {
        while (at < limit && bytes[at] != separator && bytes[at] != '\n' && bytes[at] != '\r') {
          at++;
        }
        blank = fields == 0 && at == first;
        start = padded ? first : start;
        add(start, at == start ? Cells.NULL : at - start, false);
      }
      TextWindow.requireWithin(at - from, MAX_RECORD_BYTES);
      if (at == limit) {
        return text.ended() ? limit : INCOMPLETE;
      }
      if (bytes[at] != separator) {
        return afterLineEnd(text, at);
      }
    }
  }

  /** Returns the position of the delimiter or line end after the field, or else the limit. */
  private int readQuoted(TextWindow text, int start) {
    byte[] bytes = text.bytes();
    int limit = text.limit();
    boolean doubled = false;
    int at = start;
    for (; at < limit; at++) {
      if (bytes[at] == QUOTE) {
        if (at + 1 == limit || bytes[at + 1] != QUOTE) {
          break;
        }
        doubled = true;
        at++;
      }
    }
    if (at == limit) {
      MalformedException.require(!text.ended(), "a quote is never closed");
      return limit;
    }
    add(start, at - start, doubled);
    do {
      at++;
    } while (at < limit && bytes[at] == ' ');
    MalformedException.require(
        at == limit || bytes[at] == delimiter || bytes[at] == '\n' || bytes[at] == '\r',
        "text follows a closing quote. A quote inside a quoted field must be doubled");
    return at;
  }

  /** The position after the CR, LF or CRLF at {@code at}, or {@link #INCOMPLETE}. */
  static int afterLineEnd(TextWindow text, int at) {
    if (text.bytes()[at] == '\n') {
      return at + 1;
    }
    if (at + 1 == text.limit()) {
      return text.ended() ? at + 1 : INCOMPLETE;
    }
    return text.bytes()[at + 1] == '\n' ? at + 2 : at + 1;
  }

  private void add(int start, int length, boolean hasDoubledQuotes) {
    if (fields == starts.length) {
      starts = Arrays.copyOf(starts, fields * 2);
      lengths = Arrays.copyOf(lengths, fields * 2);
      escaped = Arrays.copyOf(escaped, fields * 2);
    }
    starts[fields] = start;
    lengths[fields] = length;
    escaped[fields++] = hasDoubledQuotes;
  }

  /** Whether the record holds a row. In a file of one column, an empty line is a null. */
  boolean isRow(int columns) {
    if (blank && columns > 1) {
      return false;
    }
    if (fields != columns) {
      throw new MalformedException(
          "it has %d fields, but the header has %d. %s"
              .formatted(
                  fields,
                  columns,
                  columns == 1
                      ? "If there is a title above the header, remove it"
                      : "Quote values that hold the delimiter, and remove titles and totals"));
    }
    return true;
  }
}
