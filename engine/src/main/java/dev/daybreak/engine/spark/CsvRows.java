package dev.daybreak.engine.spark;

import static java.util.Objects.requireNonNullElse;

import com.univocity.parsers.common.TextParsingException;
import com.univocity.parsers.csv.CsvFormat;
import com.univocity.parsers.csv.CsvParser;
import com.univocity.parsers.csv.CsvParserSettings;
import com.univocity.parsers.csv.CsvWriter;
import com.univocity.parsers.csv.CsvWriterSettings;
import com.univocity.parsers.csv.UnescapedQuoteHandling;
import dev.daybreak.engine.column.Bounds;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.ValueTooLargeException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Spark's from_csv and to_csv, on the library that Spark uses, since that decides what a stray
 * quote means. Each takes its value, the zone and the options, which are the same in every row.
 */
public final class CsvRows {
  private static final int BUFFER_CHARS = 128;
  private static final String SEPARATOR = "(?:[^\\\\]|\\\\[trbf\"'\\\\])++";
  private static final char LINE_BREAK = '\uFFFF';
  private static final int MAX_FIELDS = 20_480;

  private final JavaValues values = new JavaValues();
  private @Nullable CsvParser parser;
  private @Nullable CsvWriter writer;

  static void define(SparkKernels kernels) {
    kernels.defineWithState("from_csv", () -> new CsvRows()::read);
    kernels.defineWithState("to_csv", () -> new CsvRows()::write);
  }

  /** The fields of a line, under options whose names are in lower case. */
  public static List<String> fieldsOf(String line, Map<String, String> options) {
    return splitter(options).apply(line);
  }

  /** The same for many lines, on one thread. */
  public static Function<String, List<String>> splitter(Map<String, String> options) {
    CsvParser parser = parserFor(new DocumentOptions(options, Map.of()));
    return line ->
        Arrays.stream(fields(parser, line)).map(field -> requireNonNullElse(field, "")).toList();
  }

  private Object read(Args args) {
    DocumentOptions options = DocumentOptions.of(args, 2);
    parser = parser == null ? parserFor(options) : parser;
    String line = args.text(0);
    // A parser drops a byte-order mark only from its first line. After a line that has its line
    // break, it skips the start of the next.
    boolean alone = line.startsWith("\uFEFF") || line.indexOf(LINE_BREAK) >= 0;
    String[] texts = fields(alone ? parserFor(options) : parser, line);
    Type type = args.resultType();
    int corrupt = options.corruptField(type);
    @Nullable Object[] row = new Object[type.children().size()];
    boolean malformed =
        texts.length != row.length - (corrupt < 0 ? 0 : 1)
            && !options.flag(DocumentOptions.ANY_WIDTH, false);
    for (int field = 0, next = 0; field < row.length && next < texts.length; field++) {
      String text = field == corrupt ? null : texts[next++];
      try {
        row[field] =
            text == null || text.equals(options.text("nullvalue", ""))
                ? null
                : value(type.child(field), text, options, args.zone(1));
      } catch (IllegalArgumentException | ArithmeticException | DateTimeException _) {
        malformed = true;
      }
    }
    if (malformed) {
      options.requireLenient(args.text(0));
      if (corrupt >= 0 && texts.length > 0) {
        row[corrupt] = args.text(0).replaceFirst("(\\r\\n|[\\r\\n])\\z", "");
      }
    }
    return Arrays.asList(row);
  }

  private static String[] fields(CsvParser parser, String line) {
    try {
      return requireNonNullElse(parser.parseLine(line), new String[0]);
    } catch (TextParsingException _) {
      throw new ValueTooLargeException(
          "A text of from_csv has over %,d fields.".formatted(MAX_FIELDS));
    }
  }

  static Object value(Type type, String text, DocumentOptions options, ZoneId zone) {
    return switch (type.kind()) {
      case VARCHAR, BINARY -> text;
      case BOOLEAN -> {
        Rejected.unless(text.matches("(?i)true|false"), "the text is no boolean");
        yield Boolean.valueOf(text);
      }
      case FLOAT -> Float.valueOf(text.replaceFirst("^(-?)Inf$", "$1Infinity"));
      case DOUBLE -> Double.valueOf(text.replaceFirst("^(-?)Inf$", "$1Infinity"));
      case DECIMAL -> JavaValues.rounded(CastKernels.decimal(text.replace(",", "")), type);
      case DATE, TIMESTAMP -> Long.valueOf(options.parse(type, text, zone));
      default -> {
        long whole = Long.parseLong(text);
        Rejected.unless(Bounds.of(type).contains(whole), "the number is too large");
        yield Long.valueOf(whole);
      }
    };
  }

  private Object write(Args args) {
    DocumentOptions options = DocumentOptions.of(args, 2);
    writer = writer == null ? writerFor(options) : writer;
    NestedReader reader = args.nested(0).enter();
    @Nullable String[] texts = new String[args.type(0).children().size()];
    for (int field = 0; field < texts.length; field++) {
      Type type = args.type(0).child(field);
      if (!reader.skipNull()) {
        Object value = values.readLeaf(type, reader);
        texts[field] =
            type.moment() ? options.print(type, (long) value, args.zone(1)) : value.toString();
      }
    }
    return requireNonNullElse(writer.writeRowToString(texts), "");
  }

  private static CsvParser parserFor(DocumentOptions options) {
    var settings = new CsvParserSettings();
    format(settings.getFormat(), options);
    // A line break is part of a field.
    settings.getFormat().setLineSeparator(String.valueOf(LINE_BREAK));
    settings.getFormat().setNormalizedNewline(LINE_BREAK);
    settings.setCommentProcessingEnabled(false);
    settings.setIgnoreLeadingWhitespaces(options.flag("ignoreleadingwhitespace", false));
    settings.setIgnoreTrailingWhitespaces(options.flag("ignoretrailingwhitespace", false));
    settings.setReadInputOnSeparateThread(false);
    settings.setInputBufferSize(BUFFER_CHARS);
    settings.setMaxColumns(MAX_FIELDS);
    settings.setMaxCharsPerColumn(-1);
    settings.setNullValue(options.text("nullvalue", ""));
    settings.setEmptyValue("");
    settings.setUnescapedQuoteHandling(UnescapedQuoteHandling.STOP_AT_DELIMITER);
    return new CsvParser(settings);
  }

  private static CsvWriter writerFor(DocumentOptions options) {
    var settings = new CsvWriterSettings();
    format(settings.getFormat(), options);
    settings.setIgnoreLeadingWhitespaces(options.flag("ignoreleadingwhitespace", true));
    settings.setIgnoreTrailingWhitespaces(options.flag("ignoretrailingwhitespace", true));
    settings.setNullValue(options.text("nullvalue", ""));
    settings.setEmptyValue(options.text("emptyvalue", "\"\""));
    settings.setQuoteAllFields(options.flag("quoteall", false));
    settings.setQuoteEscapingEnabled(options.flag("escapequotes", true));
    return new CsvWriter(settings);
  }

  static String separatorOf(DocumentOptions options) {
    String separator = options.text("sep", options.text("delimiter", ","));
    if (!separator.matches(SEPARATOR)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "'%.40s' is no separator of CSV. A backslash must start an escape.".formatted(separator));
    }
    return separator.translateEscapes();
  }

  private static void format(CsvFormat format, DocumentOptions options) {
    format.setDelimiter(separatorOf(options));
    format.setQuote((options.text("quote", "\"") + "\0").charAt(0));
    format.setQuoteEscape((options.text("escape", "\\") + "\0").charAt(0));
  }
}
