package dev.daybreak.storage.text;

import static dev.daybreak.storage.text.CsvTokenizer.INCOMPLETE;
import static dev.daybreak.storage.text.CsvTokenizer.MAX_RECORD_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ScanRequest;
import dev.daybreak.storage.source.Utf8;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The first record of a CSV file that is not blank.
 *
 * @param padded whether a space follows each of its delimiters, and so those of the records too
 * @param names none if the file has only blank lines
 * @param end the offset of the record after it
 */
record CsvHeader(char delimiter, boolean padded, List<String> names, long end) {
  private static final String DELIMITERS = ",;\t|";
  private static final int RECORDS_COMPARED = 8;
  private static final String TITLE =
      "it looks like a title, and the header must come first. Remove the lines above the header";
  private static final String NO_HEADER =
      "its numbers or dates make it look like data. Put a header above it, whose names begin with letters";

  /** Reads from a window that stands at the start of the file, and leaves it after the header. */
  static CsvHeader read(TextWindow text) {
    text.begin();
    if (!skipToFirstLine(text)) {
      return new CsvHeader(',', false, List.of(), text.offset());
    }
    char delimiter = chooseDelimiter(text);
    CsvTokenizer tokens = new CsvTokenizer(delimiter, false);
    int end;
    while ((end = tokens.read(text, text.position(), false)) == INCOMPLETE) {
      text.fill(MAX_RECORD_BYTES);
    }
    boolean padded = isPadded(tokens, text.bytes());
    List<String> fields = fieldsOf(tokens, text.bytes());
    int length = end - text.position();
    List<String> names = namesOf(fields);
    MalformedException.require(
        !FirstLine.isData(fields, () -> lineAfter(text, length, delimiter)), NO_HEADER);
    text.moveTo(text.position() + length);
    return new CsvHeader(delimiter, padded, names, text.offset());
  }

  CsvTokenizer tokenizer() {
    return new CsvTokenizer(delimiter, padded);
  }

  private static boolean isPadded(CsvTokenizer tokens, byte[] bytes) {
    boolean padded = tokens.fields() > 1;
    for (int field = 1; field < tokens.fields(); field++) {
      int start = tokens.start(field);
      boolean quoted = bytes[start - 1] == '"';
      padded &= start < bytes.length && bytes[quoted ? start - 2 : start] == ' ';
    }
    return padded;
  }

  /** Skips blank lines, and brings the whole of the next line into the window. */
  private static boolean skipToFirstLine(TextWindow text) {
    while (true) {
      boolean blank = true;
      for (int at = text.position(); at < text.limit(); at++) {
        byte next = text.bytes()[at];
        if (next != '\n' && next != '\r') {
          blank &= next == ' ';
        } else if (blank) {
          text.moveTo(at + 1);
        } else {
          return true;
        }
      }
      if (text.ended()) {
        text.moveTo(blank ? text.limit() : text.position());
        return !blank;
      }
      text.fill(MAX_RECORD_BYTES);
    }
  }

  /** The first delimiter that splits the header and the next records alike; or else the header. */
  private static char chooseDelimiter(TextWindow text) {
    char splitsHeader = 0;
    boolean splitsOnlyTheRest = false;
    for (int i = 0; i < DELIMITERS.length(); i++) {
      char candidate = DELIMITERS.charAt(i);
      List<Integer> counts = fieldCounts(text, candidate);
      if (!counts.isEmpty() && counts.getFirst() > 1) {
        if (Set.copyOf(counts).size() == 1) {
          return candidate;
        }
        splitsHeader = splitsHeader == 0 ? candidate : splitsHeader;
      } else if (counts.size() > 2 && candidate != '|') {
        splitsOnlyTheRest |=
            counts.getLast() > 1 && counts.getLast().equals(counts.get(counts.size() - 2));
      }
    }
    MalformedException.require(splitsHeader != 0 || !splitsOnlyTheRest, TITLE);
    return splitsHeader == 0 ? ',' : splitsHeader;
  }

  /** The number of fields in each of the first records, with 0 for one that is malformed. */
  private static List<Integer> fieldCounts(TextWindow text, char delimiter) {
    CsvTokenizer tokens = new CsvTokenizer(delimiter, false);
    List<Integer> counts = new ArrayList<>();
    try {
      for (int at = text.position(); at < text.limit() && counts.size() < RECORDS_COMPARED; ) {
        at = tokens.read(text, at, false);
        if (at == INCOMPLETE) {
          return counts.isEmpty() ? List.of(tokens.fields()) : counts;
        }
        if (!tokens.blank()) {
          counts.add(tokens.fields());
        }
      }
    } catch (MalformedException e) {
      counts.add(0);
    }
    return counts;
  }

  /** The fields of the record that begins {@code skip} bytes after the window's position. */
  private static List<String> lineAfter(TextWindow text, int skip, char delimiter) {
    CsvTokenizer tokens = new CsvTokenizer(delimiter, false);
    while (true) {
      if (text.ended() && text.position() + skip == text.limit()) {
        return List.of();
      }
      try {
        if (tokens.read(text, text.position() + skip, false) != INCOMPLETE) {
          return IntStream.range(0, tokens.fields())
              .mapToObj(field -> tokens.written(text.bytes(), field).strip())
              .toList();
        }
      } catch (MalformedException e) {
        // Reading the record reports this, with its own line.
        return List.of("");
      }
      text.fill(2 * MAX_RECORD_BYTES);
    }
  }

  private static List<String> fieldsOf(CsvTokenizer tokens, byte[] bytes) {
    List<String> fields = new ArrayList<>();
    Utf8 utf8 = new Utf8();
    for (int field = 0; field < tokens.fields(); field++) {
      int length = Math.max(0, tokens.unescape(bytes, field));
      utf8.require(bytes, tokens.start(field), length);
      fields.add(new String(bytes, tokens.start(field), length, UTF_8).strip());
    }
    return fields;
  }

  private static List<String> namesOf(List<String> fields) {
    List<String> names = new ArrayList<>();
    Set<String> keys = new HashSet<>();
    int unnamed = 0;
    for (String name : fields) {
      // Data frames are saved with an unnamed first column, which is no sign of a title.
      unnamed += name.isEmpty() && !names.isEmpty() ? 1 : 0;
      names.add(name.isEmpty() ? "column" + names.size() : name);
      if (!keys.add(ScanRequest.keyOf(names.getLast()))) {
        throw new MalformedException(
            "the header names \"%s\" twice, if case is ignored. Give each column its own name"
                .formatted(name));
      }
    }
    MalformedException.require(unnamed * 2 < names.size(), TITLE);
    return names;
  }
}
