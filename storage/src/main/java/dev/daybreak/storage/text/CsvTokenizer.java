package dev.daybreak.storage.text;

import static dev.daybreak.storage.text.EightBytes.bits;
import static dev.daybreak.storage.text.EightBytes.equal;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.storage.source.LittleEndian;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ReadLimits;
import java.util.Arrays;

/**
 * Finds the fields of one CSV record. It follows RFC 4180, and also takes any of the three line
 * ends, spaces round a quoted field, and a quote inside an unquoted one.
 */
final class CsvTokenizer {
  static final int MAX_RECORD_BYTES = ReadLimits.CSV_RECORD_BYTES;

  /** The bytes end before the record does. */
  static final int INCOMPLETE = -1;

  private static final String DECLARE =
      """
      Declare the option quote as empty if quotes are text like any other, or the option escape as \
      what comes before a quote inside quotes""";
  private static final String UNCLOSED = "a quote is never closed. " + DECLARE;
  private static final String CLOSED_EARLY = "text follows a closing quote. " + DECLARE;

  private final int delimiter;
  private final int quote;
  private final int escape;

  /** What may stand round a quoted field: a space, unless that is the delimiter. */
  private final int space;

  private final boolean padded;
  private final boolean spacedQuotes;
  private int[] starts = new int[16];
  private int[] lengths = new int[16];
  private boolean[] escaped = new boolean[16];
  private boolean[] quoted = new boolean[16];
  private int fields;
  private boolean blank;
  private boolean anyQuoted;

  CsvTokenizer(CsvDialect dialect) {
    delimiter = dialect.delimiter();
    quote = dialect.quote();
    escape = dialect.escape();
    space = delimiter == ' ' ? CsvDialect.NONE : ' ';
    padded = dialect.padded();
    spacedQuotes = dialect.spacedQuotes();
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

  /** A field's length as the file has it, or {@link Cells#NULL}. */
  int length(int field) {
    return lengths[field];
  }

  boolean quoted(int field) {
    return quoted[field];
  }

  boolean anyQuoted() {
    return anyQuoted;
  }

  /** A field as the file has it, without the quotes round it. It changes no byte. */
  String written(byte[] bytes, int field) {
    return new String(bytes, starts[field], Math.max(0, lengths[field]), UTF_8);
  }

  /** A field's length, or {@link Cells#NULL}. Escapes are undone in place, so ask once. */
  int unescape(byte[] bytes, int field) {
    if (!escaped[field]) {
      return lengths[field];
    }
    int to = starts[field];
    for (int from = to, end = to + lengths[field]; from < end; from++) {
      int meant = from + 1 < end ? meaningOf(bytes[from], bytes[from + 1]) : CsvDialect.NONE;
      bytes[to++] = meant == CsvDialect.NONE ? bytes[from] : (byte) meant;
      from += meant == CsvDialect.NONE ? 0 : 1;
    }
    return to - starts[field];
  }

  /** What a quoted field shows of its writer, if it was read with no escape. */
  enum Quoting {
    UNTOLD,
    /** It doubles a quote, or has a backslash by itself. */
    PLAIN,
    /** Its backslashes come in pairs, which may each stand for one. */
    AMBIGUOUS
  }

  Quoting quotingOf(byte[] bytes, int field) {
    Quoting shown = Quoting.UNTOLD;
    for (int at = starts[field], end = at + lengths[field]; at < end; at++) {
      if (bytes[at] == quote || (bytes[at] == '\\' && (++at == end || bytes[at] != '\\'))) {
        return Quoting.PLAIN;
      }
      shown = bytes[at] == '\\' ? Quoting.AMBIGUOUS : shown;
    }
    return shown;
  }

  /** The one byte that two stand for, or NONE if they are no escape. */
  private int meaningOf(byte first, byte second) {
    if (first != (escape == CsvDialect.NONE ? quote : escape)) {
      return CsvDialect.NONE;
    }
    if (quote != CsvDialect.NONE) {
      return second == quote || second == escape ? second : CsvDialect.NONE;
    }
    // With no quotes, this is the text that MySQL and PostgreSQL dump.
    return switch (second) {
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'v' -> 0x0B;
      default -> second == delimiter || second == escape ? second : CsvDialect.NONE;
    };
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
    int separator = delimiter;
    fields = 0;
    anyQuoted = false;
    int plainEnd =
        insideQuotes || padded || escape != CsvDialect.NONE
            ? from - 1
            : readPlain(bytes, from, limit);
    if (fields > 0 && bytes[plainEnd] != separator) {
      blank = false;
      TextWindow.requireWithin(plainEnd - from, MAX_RECORD_BYTES);
      return afterLineEnd(text, plainEnd);
    }
    for (int at = plainEnd + 1; ; at++) {
      int start = at;
      while (at < limit && bytes[at] == space) {
        at++;
      }
      int first = at;
      boolean resumed = insideQuotes && start == from;
      if (resumed || (at < limit && bytes[at] == quote && (at == start || spacedQuotes))) {
        at = readQuoted(text, resumed ? from : at + 1);
        blank = false;
        anyQuoted = true;
      } else if (quote == CsvDialect.NONE && escape != CsvDialect.NONE) {
        at = endOfEscaped(bytes, at, limit);
        blank = fields == 0 && at == first;
        add(start, at == start ? Cells.NULL : at - start, true, false);
      } else {
        while (at < limit && bytes[at] != separator && bytes[at] != '\n' && bytes[at] != '\r') {
          at++;
        }
        blank = fields == 0 && at == first;
        start = padded ? first : start;
        add(start, at == start ? Cells.NULL : at - start, false, false);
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

  /**
   * Adds the fields before the first that has a quote, looking at eight bytes at a time. A line
   * with no delimiter may be blank, and is left alone.
   *
   * @return where the delimiter or line end after the last of them is, or else {@code from - 1}
   */
  private int readPlain(byte[] bytes, int from, int limit) {
    int before = from - 1;
    for (int block = from; block <= limit - Long.SIZE; block += Long.SIZE) {
      long delimiters = 0;
      long stops = 0;
      for (int i = 0; i < Long.SIZE && stops == 0; i += Long.BYTES) {
        long word = LittleEndian.getLong(bytes, block + i);
        delimiters |= bits(equal(word, delimiter)) << i;
        stops = bits(equal(word, '\n') | equal(word, '\r') | equal(word, quote)) << i;
      }
      for (delimiters &= (stops & -stops) - 1; delimiters != 0; delimiters &= delimiters - 1) {
        before = addPlain(before + 1, block + Long.numberOfTrailingZeros(delimiters));
      }
      if (stops != 0) {
        int stop = block + Long.numberOfTrailingZeros(stops);
        boolean endsLine = bytes[stop] == '\n' || bytes[stop] == '\r';
        return endsLine && fields > 0 ? addPlain(before + 1, stop) : before;
      }
    }
    return before;
  }

  private int addPlain(int start, int end) {
    add(start, end == start ? Cells.NULL : end - start, false, false);
    return end;
  }

  private int endOfEscaped(byte[] bytes, int start, int limit) {
    int at = start;
    while (at < limit && bytes[at] != delimiter && bytes[at] != '\n' && bytes[at] != '\r') {
      if (bytes[at++] == escape && at < limit) {
        MalformedException.require(
            bytes[at] != '\n' && bytes[at] != '\r',
            "it ends in an escape. Write a line end in a value as \\n, or quote the value");
        at++;
      }
    }
    return at;
  }

  /** Returns the position of the delimiter or line end after the field, or else the limit. */
  private int readQuoted(TextWindow text, int start) {
    byte[] bytes = text.bytes();
    int limit = text.limit();
    boolean hasEscapes = false;
    int at = start;
    for (; at < limit; at++) {
      if (bytes[at] == quote || bytes[at] == escape) {
        if (at + 1 < limit && meaningOf(bytes[at], bytes[at + 1]) != CsvDialect.NONE) {
          hasEscapes = true;
          at++;
        } else if (bytes[at] == quote) {
          break;
        }
      }
    }
    if (at == limit) {
      MalformedException.require(!text.ended(), UNCLOSED);
      return limit;
    }
    add(start, at - start, hasEscapes, true);
    do {
      at++;
    } while (at < limit && bytes[at] == space);
    MalformedException.require(
        at == limit || bytes[at] == delimiter || bytes[at] == '\n' || bytes[at] == '\r',
        CLOSED_EARLY);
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

  private void add(int start, int length, boolean hasEscapes, boolean inQuotes) {
    if (fields == starts.length) {
      starts = Arrays.copyOf(starts, fields * 2);
      lengths = Arrays.copyOf(lengths, fields * 2);
      escaped = Arrays.copyOf(escaped, fields * 2);
      quoted = Arrays.copyOf(quoted, fields * 2);
    }
    starts[fields] = start;
    lengths[fields] = length;
    quoted[fields] = inQuotes;
    escaped[fields++] = hasEscapes;
  }
}
