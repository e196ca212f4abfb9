package dev.daybreak.storage.text;

import static dev.daybreak.storage.source.MalformedException.require;
import static dev.daybreak.storage.text.CsvTokenizer.INCOMPLETE;
import static dev.daybreak.storage.text.CsvTokenizer.MAX_RECORD_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.Utf8;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * What the start of a CSV file says of the rest.
 *
 * @param names none if the file has only blank lines
 * @param quoted whether any name is in quotes
 * @param start its own offset
 * @param end the offset of the first record
 */
record CsvHeader(
    CsvDialect dialect, List<String> names, Basis basis, boolean quoted, long start, long end) {
  static final int RECORDS_COMPARED = 8;
  private static final int RECORDS_SEARCHED = 100;
  static final String TITLE =
      "it looks like a title, and the header must come first. Remove the lines above the header";
  static final String DECLARE =
      "Declare the option header=false if the files have no header, or header=true if they have";

  /** Why these are taken for the names. */
  enum Basis {
    /** The file has no header, so they go by position. */
    POSITION,
    /** As in Spark, they go by position, and a blank line is never a row. */
    SPARKS,
    /** It has only blank lines. */
    NO_RECORD,
    /** The table says that there is a header, or declares a column that this one names. */
    DECLARED,
    /** A word stands above numbers or dates. */
    EVIDENT,
    /** Words stand above words, and one of them looks like a name. */
    LIKELY,
    /** Words stand above words, and a record would look no different. */
    GUESSED;

    boolean isAssumed() {
      return this == LIKELY || this == GUESSED;
    }
  }

  /** Reads from a window that stands at the start of the file, and leaves it after the header. */
  static CsvHeader read(TextFile file, TextWindow text) {
    text.begin();
    Boolean declared = file.options().header();
    if (file.options().reader() != null) {
      return asSparkDoes(file, text);
    }
    if (Boolean.FALSE.equals(declared)) {
      return byPosition(file, text);
    }
    if (!skipToFirstLine(text)) {
      CsvDialect any = CsvDialect.of(',', file.options());
      return new CsvHeader(any, List.of(), Basis.NO_RECORD, false, 0, text.offset());
    }
    CsvDialect dialect = CsvDialect.of(CsvDelimiter.of(file, text), file.options());
    CsvTokenizer tokens = new CsvTokenizer(dialect);
    int end;
    while ((end = tokens.read(text, text.position(), false)) == INCOMPLETE) {
      text.fill(MAX_RECORD_BYTES);
    }
    boolean padded = isPadded(tokens, text.bytes());
    boolean quoted = IntStream.range(0, tokens.fields()).anyMatch(tokens::quoted);
    List<String> fields = fieldsOf(tokens, text.bytes());
    int length = end - text.position();
    Basis basis = basisOf(file, fields, count -> lines(text, length, dialect, count));
    long start = text.offset();
    text.moveTo(text.position() + length);
    return new CsvHeader(
        padded ? dialect.withPadding() : dialect,
        namesOf(fields),
        basis,
        quoted,
        start,
        text.offset());
  }

  /** The columns go by position, whatever a header calls them. */
  private static CsvHeader asSparkDoes(TextFile file, TextWindow text) {
    CsvDialect dialect = CsvDialect.of(CsvDelimiter.of(file, text), file.options());
    if (Boolean.TRUE.equals(file.options().header()) && skipToFirstLine(text)) {
      CsvTokenizer tokens = new CsvTokenizer(dialect);
      int end;
      while ((end = tokens.read(text, text.position(), false)) == INCOMPLETE) {
        text.fill(MAX_RECORD_BYTES);
      }
      text.moveTo(end);
    }
    return new CsvHeader(dialect, file.declared().columns(), Basis.SPARKS, false, 0, text.offset());
  }

  private static Basis basisOf(
      TextFile file, List<String> fields, IntFunction<List<List<String>>> nextLines) {
    List<List<String>> below = records(nextLines.apply(RECORDS_COMPARED));
    boolean evident = FirstLine.isHeader(fields, below);
    boolean declared =
        file.options().header() != null
            || fields.stream()
                .anyMatch(
                    field -> file.declared().columns().stream().anyMatch(field::equalsIgnoreCase));
    if (!declared) {
      // Data frames are saved with an unnamed first column, which is no sign of a title.
      long unnamed = fields.stream().skip(1).filter(String::isEmpty).count();
      require(unnamed * 2 < fields.size(), TITLE + ". " + DECLARE);
      // Most files need no further look: their first record has a number below a name.
      boolean plain =
          evident
              && below.getFirst().stream().anyMatch(field -> ApparentType.of(field).isMeasure());
      require(
          plain || !FirstLine.hasHeaderBelow(fields, nextLines.apply(RECORDS_SEARCHED)),
          """
          a line below it looks like a header, so it may be a title or the first of two headers. \
          Leave only one header above the records, or declare the option header=true if it is the only one""");
      require(
          !FirstLine.isData(fields, below),
          "its values make it look like data, not a header. " + DECLARE);
    }
    if (evident) {
      return Basis.EVIDENT;
    }
    if (declared) {
      return Basis.DECLARED;
    }
    return FirstLine.hasName(fields, below) ? Basis.LIKELY : Basis.GUESSED;
  }

  private static CsvHeader byPosition(TextFile file, TextWindow text) {
    CsvDialect dialect = CsvDialect.of(CsvDelimiter.of(file, text), file.options());
    List<List<String>> first = records(lines(text, 0, dialect, RECORDS_COMPARED));
    List<String> names = file.declared().columns();
    if (names.isEmpty()) {
      int count = first.isEmpty() ? 1 : first.getFirst().size();
      names = IntStream.range(0, count).mapToObj(CsvHeader::unnamed).toList();
    } else if (!first.isEmpty()) {
      require(
          !names.equals(first.getFirst()),
          "it names the columns, but the table declares header=false");
    }
    return new CsvHeader(
        dialect,
        names,
        first.isEmpty() ? Basis.NO_RECORD : Basis.POSITION,
        false,
        0,
        text.offset());
  }

  CsvTokenizer tokenizer() {
    return new CsvTokenizer(dialect);
  }

  /** Whether the record holds a row. In a file of one column, an empty line is a null. */
  boolean isRow(CsvTokenizer record) {
    if (record.blank() && (names.size() > 1 || basis == Basis.SPARKS)) {
      return false;
    }
    if (record.fields() == names.size()) {
      return true;
    }
    if (basis == Basis.SPARKS) {
      throw new MalformedException(
          "it has %d fields, but the table has %d columns. %s"
              .formatted(record.fields(), names.size(), SparkRecords.ADVICE));
    }
    if (basis == Basis.POSITION) {
      throw new MalformedException(
          """
          it has %d fields, but the table has %d columns. With no header, columns go by position, \
          so declare all of them or none"""
              .formatted(record.fields(), names.size()));
    }
    throw new MalformedException(
        "it has %d fields, but the header has %d. %s"
            .formatted(
                record.fields(),
                names.size(),
                names.size() == 1
                    ? "Remove any title above the header, or declare the option delimiter"
                    : """
                    Quote values that hold the delimiter, and remove titles and totals; or \
                    declare the options delimiter, quote and escape"""));
  }

  private static boolean isPadded(CsvTokenizer tokens, byte[] bytes) {
    boolean padded = tokens.fields() > 1;
    for (int field = 1; field < tokens.fields(); field++) {
      int start = tokens.start(field);
      padded &= start < bytes.length && bytes[tokens.quoted(field) ? start - 2 : start] == ' ';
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

  private static List<List<String>> records(List<List<String>> lines) {
    return lines.stream().filter(line -> !line.isEmpty()).toList();
  }

  /**
   * The fields of the first few records from {@code skip} bytes after the window's position. A run
   * of blank lines is one line with none.
   */
  private static List<List<String>> lines(
      TextWindow text, int skip, CsvDialect dialect, int wanted) {
    CsvTokenizer tokens = new CsvTokenizer(dialect);
    List<List<String>> records = new ArrayList<>();
    try {
      int count = 0;
      while (count < wanted
          && skip <= MAX_RECORD_BYTES
          && !(text.ended() && text.position() + skip == text.limit())) {
        int next = tokens.read(text, text.position() + skip, false);
        if (next == INCOMPLETE) {
          text.fill(2 * MAX_RECORD_BYTES + 2);
          continue;
        }
        skip = next - text.position();
        if (!tokens.blank()) {
          count++;
          records.add(
              IntStream.range(0, tokens.fields())
                  .mapToObj(field -> tokens.written(text.bytes(), field).strip())
                  .toList());
        } else if (records.isEmpty() || !records.getLast().isEmpty()) {
          records.add(List.of());
        }
      }
    } catch (MalformedException e) {
      // Reading the record reports this, with its own line.
      records.add(List.of(""));
    }
    return records;
  }

  private static List<String> fieldsOf(CsvTokenizer tokens, byte[] bytes) {
    List<String> fields = new ArrayList<>();
    Utf8 utf8 = new Utf8();
    for (int field = 0; field < tokens.fields(); field++) {
      int length = Math.max(0, tokens.unescape(bytes, field));
      utf8.require(bytes, tokens.start(field), length);
      fields.add(Records.nameOf(new String(bytes, tokens.start(field), length, UTF_8)).strip());
    }
    return fields;
  }

  private static List<String> namesOf(List<String> fields) {
    return IntStream.range(0, fields.size())
        .mapToObj(i -> fields.get(i).isEmpty() ? unnamed(i) : fields.get(i))
        .toList();
  }

  static String unnamed(int position) {
    return "column" + position;
  }
}
