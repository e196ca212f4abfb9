package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.spark.CsvRows;
import dev.daybreak.engine.spark.DocumentOptions;
import dev.daybreak.engine.spark.JsonSchemas;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.Utf8;
import java.nio.charset.Charset;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The lines that begin in a piece, each as one cell. Those of CSV and JSON leave out what is no
 * record.
 */
final class Lines implements Records {
  private static final int MAX_LINE_BYTES = 16 << 20;

  /** It begins an object that was one of an array on a line. No line of a file has it. */
  static final byte OF_ARRAY = '\r';

  private final TextFile file;
  private final long end;
  private final TextWindow text;
  private final boolean onlyCounts;
  private final boolean whole;
  private final boolean keepsBlanks;
  private final int comment;
  private final Charset charset;
  private final boolean replaces;
  private final TextWriter values = new TextWriter();
  private final Utf8 utf8 = new Utf8();
  private final @Nullable QuotedLines quotes;
  private final DocumentOptions options;
  private @Nullable Function<String, Optional<Type>> typeOfJson;
  private boolean awaitsHeader;

  /** What is left of the current line's array of objects, and where that line begins. */
  private final ArrayDeque<byte[]> objects = new ArrayDeque<>();

  private long offsetOfObjects;

  /** Of the current line, before its break. */
  private int lineEnd;

  /** The length of the first line's break. If that is CRLF, Spark reads one within quotes as LF. */
  private int firstBreak;

  Lines(TextFile file, long start, long end, TextWindow text, boolean onlyCounts) {
    this.file = file;
    this.text = text;
    this.onlyCounts = onlyCounts;
    SparkReader reader =
        Objects.requireNonNullElse(
            file.options().reader(), new SparkReader(Map.of(), List.of(), false));
    boolean recordsOnly = file.kind().format() != TableFormat.TEXT;
    whole = isOneValue(file);
    keepsBlanks = !recordsOnly || reader.isHiveText();
    comment = reader.option("comment") instanceof String mark ? mark.charAt(0) : CsvDialect.NONE;
    charset = Charset.forName(Objects.requireNonNullElse(reader.option("encoding"), "UTF-8"));
    options = new DocumentOptions(reader.options(), new HashMap<>());
    replaces = !recordsOnly || reader.isLenient();
    quotes = followsQuotes(file) ? new QuotedLines(reader) : null;
    awaitsHeader = start == 0 && recordsOnly && Boolean.TRUE.equals(file.options().header());
    try {
      if (start == 0) {
        text.begin();
      } else {
        text.moveTo(nextLine());
      }
    } catch (MalformedException e) {
      throw file.located(e, text.offset(), "");
    }
    // The first line is the first piece's, even if that piece ends within a byte-order mark.
    this.end = start == 0 ? Math.max(end, text.offset() + 1) : end;
  }

  static boolean isOneValue(TextFile file) {
    return file.options().reader() instanceof SparkReader reader && reader.flag("wholetext");
  }

  /** Whether a line break within quotes ends no record. */
  static boolean followsQuotes(TextFile file) {
    return file.options().reader() instanceof SparkReader reader
        && reader.byLines()
        && file.kind().format() == TableFormat.CSV
        && reader.flag("multiline")
        && !"".equals(reader.option("quote"));
  }

  /** Brings the current line into the window, and gives the position after it. */
  private int nextLine() {
    while (true) {
      byte[] bytes = text.bytes();
      int at =
          quotes == null ? text.position() : quotes.endOf(bytes, text.position(), text.limit());
      at = whole ? text.limit() : EightBytes.lineBreak(bytes, at, text.limit());
      int after =
          at < text.limit()
              ? CsvTokenizer.afterLineEnd(text, at)
              : text.ended() ? at : CsvTokenizer.INCOMPLETE;
      if (after != CsvTokenizer.INCOMPLETE) {
        lineEnd = at;
        return after;
      }
      text.fill(MAX_LINE_BYTES);
    }
  }

  @Override
  public int read(Cells cells) {
    values.clear();
    int rows = 0;
    try {
      while (rows < cells.capacity
          && values.size() < TextFile.USUAL_BLOCK_BYTES
          && (text.offset() < end || !objects.isEmpty())) {
        if (objects.poll() instanceof byte[] object) {
          store(cells, rows++, object, 0, object.length, offsetOfObjects++);
          continue;
        }
        int after = nextLine();
        int start = text.position();
        if (after == start) {
          break;
        }
        int length = lineEnd - start;
        if (firstBreak == 0) {
          firstBreak = after - lineEnd;
        }
        if (keepsBlanks || isRecord(start, length)) {
          if (awaitsHeader) {
            checkHeader(new String(text.bytes(), start, length, charset));
          } else if (!takesObjects(start, length)) {
            store(cells, rows++, text.bytes(), start, length, text.offset());
          }
          awaitsHeader = false;
        }
        text.moveTo(after);
      }
      MalformedException.require(
          !awaitsHeader || text.exhausted(),
          "megabytes of comments or blank lines stand above its header");
    } catch (MalformedException e) {
      throw file.located(e, text.offset(), "");
    }
    cells.bytes = values.bytes();
    return rows;
  }

  private void checkHeader(String line) {
    if (!options.given().containsKey("enforceschema")) {
      return;
    }
    List<String> names = CsvRows.fieldsOf(line, options.given());
    List<String> columns = file.declared().columns();
    MalformedException.require(
        names.stream()
            .map(NameCase::fold)
            .toList()
            .equals(columns.stream().map(NameCase::fold).toList()),
        "its header is not the table's columns, %s, and the option enforceSchema is false"
            .formatted(columns));
  }

  private boolean isRecord(int start, int length) {
    return firstFilled(start, length) < start + length && text.bytes()[start] != comment;
  }

  private int firstFilled(int start, int length) {
    int first = start;
    while (first < start + length && (text.bytes()[first] & 0xFF) <= ' ') {
      first++;
    }
    return first;
  }

  /** Spark makes a row of each object in an array. Any other array is a bad record. */
  private boolean takesObjects(int start, int length) {
    if (file.kind().format() != TableFormat.JSONL
        || text.bytes()[firstFilled(start, length)] != '[') {
      return false;
    }
    typeOfJson = typeOfJson == null ? JsonSchemas.ofLines(options) : typeOfJson;
    Type array =
        typeOfJson.apply(new String(text.bytes(), start, length, charset)).orElse(Type.VARCHAR);
    if (!array.nested()
        || !(array.element().equals(Type.UNTYPED) || array.element().kind() == Type.Kind.STRUCT)) {
      return false;
    }
    byte[] line = Arrays.copyOfRange(text.bytes(), firstFilled(start, length), start + length);
    var _ = JsonDocument.unfold(line, 0, line.length);
    int from = 0;
    for (int at = 0; at < line.length; at++) {
      if (line[at] == '\n') {
        byte[] object = Arrays.copyOfRange(line, from, at);
        object[0] = OF_ARRAY;
        if (!new String(object, charset).isBlank()) {
          objects.add(object);
        }
        from = at;
      }
    }
    offsetOfObjects = text.offset();
    return true;
  }

  private void store(Cells cells, int row, byte[] bytes, int start, int length, long offset) {
    if (!onlyCounts) {
      cells.offsets[row] = offset;
    }
    if (onlyCounts || cells.starts.isEmpty()) {
      return;
    }
    int from = values.size();
    boolean hasCrlf = quotes != null && firstBreak == 2;
    if (!hasCrlf && charset.equals(UTF_8) && (!replaces || isUtf8(bytes, start, length))) {
      values.append(bytes, start, length);
    } else {
      String line = new String(bytes, start, length, charset);
      byte[] decoded = (hasCrlf ? line.replace("\r\n", "\n") : line).getBytes(UTF_8);
      values.append(decoded, 0, decoded.length);
    }
    if (JsonDocument.isRead(file)) {
      JsonDocument.restore(values.bytes(), from, values.size());
    }
    cells.starts.getFirst()[row] = from;
    cells.lengths.getFirst()[row] = values.size() - from;
  }

  private boolean isUtf8(byte[] bytes, int start, int length) {
    try {
      utf8.require(bytes, start, length);
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }
}
