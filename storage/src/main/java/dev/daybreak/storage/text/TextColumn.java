package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.engine.nested.NestedBuilder;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.engine.parse.JsonIndex;
import dev.daybreak.engine.text.TextParser;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.Doubt;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.plan.table.TextOptions.DateOrder;
import dev.daybreak.plan.table.TextSchema;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ScanRequest;
import dev.daybreak.storage.source.Utf8;
import java.time.ZoneId;
import java.util.BitSet;
import java.util.Objects;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** Gives one column's cells their type. */
final class TextColumn {
  final boolean mixed;
  private final Symbol symbol;
  private final Type type;
  private final boolean inferred;
  private final @Nullable TextParser parser;
  private final Spelling spelling;
  private final @Nullable String decimalMark;
  private final @Nullable DateOrder dateOrder;
  private final @Nullable String dateSeparator;

  /** Whether the query was planned in the belief that this text has no \N. */
  private final boolean refusesDumpedNull;

  /** Whether it was planned in the belief that no number is a version such as 1.10. */
  private final boolean refusesVersions;

  /** The shape in whose belief the query orders this text. */
  private final @Nullable String shape;

  /** Whether its answer rests on the belief that this text has no N/A or the like. */
  private final boolean refusesStandIns;

  /** Whether it orders JSON strings of digits in the belief that no number is among them. */
  private final boolean refusesNumbers;

  /** Whether it would mean something else if this text were JSON arrays or objects. */
  private final boolean refusesNested;

  /** The rows of this batch that hold JSON strings, if one of those two needs them. */
  private final @Nullable BitSet strings;

  /** The type holds every whole number of so many digits, as it is. */
  private final int safeDigits;

  private final @Nullable NestedJson nested;
  private final NestedBuilder built = new NestedBuilder();
  private final NestedWriter encoder = new NestedWriter();

  /** The rows of this batch whose cells hold a nested value's encoding, and not its text. */
  private final BitSet encoded = new BitSet();

  private final Utf8 utf8 = new Utf8();
  private final boolean[] nulls;
  private final int[] starts;
  private final int[] lengths;
  private final long[] low;
  private final long[] high;

  /** An inferred type takes only values that it keeps unchanged. */
  TextColumn(Symbol symbol, ScanRequest request, int capacity) {
    this.symbol = symbol;
    this.type = symbol.type();
    inferred = request.inferred();
    mixed = NestedJson.isMixed(symbol.name(), request);
    TextSchema text = request.schema().text();
    TextOptions options = text.options();
    spelling = new Spelling(options.nullText());
    boolean number = type.exact() || type.floating();
    decimalMark = number ? options.decimalMark() : null;
    dateOrder = number ? null : text.dateOrders().getOrDefault(symbol.name(), options.dateOrder());
    dateSeparator = text.dateSeparators().get(symbol.name());
    Doubt doubt = text.doubts().get(symbol.name());
    refusesDumpedNull =
        inferred
            && options.nullText().isEmpty()
            && (doubt == null || doubt.extent().compareTo(Doubt.Extent.VALUES) < 0);
    refusesVersions = !",".equals(decimalMark) && text.versionLike().contains(symbol.name());
    shape = text.assumed().shapes().get(symbol.name());
    refusesStandIns = text.assumed().withoutStandIns().contains(symbol.name());
    refusesNumbers = text.assumed().onlyStrings().contains(symbol.name());
    refusesNested = text.assumed().notNested().contains(symbol.name());
    strings = refusesNumbers || refusesNested ? new BitSet() : null;
    parser = type.bytes() ? null : new TextParser(type);
    if (parser != null
        && (inferred || options.reader() != null)
        && type.kind() == Type.Kind.TIMESTAMP) {
      parser.dropFinerDigits();
    }
    if (parser != null && type.zoned() && text.zone() != null) {
      parser.assumeZone(ZoneId.of(text.zone()));
    }
    safeDigits =
        switch (type.kind()) {
          case BIGINT -> EightBytes.MAX_WHOLE_DIGITS;
          case INTEGER -> 9;
          default -> 0;
        };
    nested = type.nested() ? new NestedJson(symbol.name(), type, request) : null;
    nulls = new boolean[capacity];
    starts = new int[type.bytes() ? capacity : 0];
    lengths = new int[starts.length];
    low = new long[type.bytes() ? 0 : capacity];
    high = new long[low.length];
  }

  void startBatch() {
    encoded.clear();
    if (strings != null) {
      strings.clear();
    }
  }

  void sawString(int row) {
    if (strings != null) {
      strings.set(row);
    }
  }

  /** As {@link Records.Columns#encodes}. */
  boolean encodes(int row, JsonIndex json, int value, TextWriter out) {
    boolean done = nested != null && nested.tryRead(json, value, encoder.into(out));
    if (done) {
      encoded.set(row);
    }
    return done;
  }

  Column read(TextFile file, Cells cells, int column, int @Nullable [] rows, int count) {
    int[] cellStarts = cells.starts.get(column);
    int[] cellLengths = cells.lengths.get(column);
    boolean csv = file.kind().format() == TableFormat.CSV;
    boolean anyNull = false;
    long beyondLong = 0;
    built.start();
    for (int i = 0; i < count; i++) {
      int row = rows == null ? i : rows[i];
      int length = cellLengths[row];
      nulls[i] =
          length < 0
              || (parser != null && spelling.isNoValue(cells.bytes, cellStarts[row], length));
      anyNull |= nulls[i];
      try {
        if (nested != null && encoded.get(row)) {
          built.addEncoded(cells.bytes, cellStarts[row], cellStarts[row] + length);
          built.endRow();
        } else if (nested != null) {
          addNested(nested, cells.bytes, cellStarts[row], length);
        } else if (parser == null) {
          starts[i] = nulls[i] ? 0 : cellStarts[row];
          lengths[i] = Math.max(0, length);
          utf8.require(cells.bytes, starts[i], lengths[i]);
          if (csv && refusesDumpedNull && Spelling.isDumpedNull(cells.bytes, starts[i], length)) {
            throw new MalformedException(
                """
                "\\N" may stand for null. Declare the option null_text=\\N if it does, or \
                declare the column as VARCHAR if it is text""");
          }
          if (refusesStandIns) {
            requireNoStandIn(cells.bytes, starts[i], length);
          }
          if (strings != null && !csv && length > 0 && !strings.get(row)) {
            requireLikeString(new String(cells.bytes, starts[i], length, UTF_8));
          }
          if (shape != null && !nulls[i]) {
            requireShape(shape, cells.bytes, starts[i], length);
          }
        } else if (nulls[i]) {
          low[i] = 0;
          high[i] = 0;
        } else if (length <= safeDigits
            && (low[i] = EightBytes.wholeNumber(cells.bytes, cellStarts[row], length)) >= 0) {
          high[i] = 0;
        } else {
          parse(parser, cells.bytes, cellStarts[row], length, csv);
          if (cells.semicolons && type.integral() && decimalMark == null) {
            requireUngrouped(cells.bytes, cellStarts[row], length);
          }
          low[i] = parser.low();
          high[i] = parser.high();
          beyondLong |= high[i] ^ (low[i] >> 63);
        }
      } catch (MalformedException e) {
        throw file.located(e, cells.offsets[row], ", column \"%s\"".formatted(symbol.name()));
      }
    }
    if (nested != null) {
      return built.finish();
    }
    boolean[] isNull = anyNull ? nulls : null;
    if (parser == null) {
      return new StringColumn(cells.bytes, starts, lengths, isNull);
    }
    return type.wide() && beyondLong != 0
        ? new WideColumn(high, low, isNull)
        : new LongColumn(low, isNull);
  }

  private void addNested(NestedJson json, byte[] bytes, int start, int length) {
    if (length < 0 || spelling.isNoValue(bytes, start, length)) {
      built.addNull();
    } else {
      utf8.require(bytes, start, length);
      json.read(bytes, start, length, built);
    }
    built.endRow();
  }

  /** Adds a scalar that lies within a nested value. */
  void addTo(NestedWriter out, byte[] bytes, int start, int length) {
    if (parser == null
        ? spelling.isDeclaredNull(bytes, start, length)
        : spelling.isNoValue(bytes, start, length)) {
      out.addNull();
      return;
    }
    long whole =
        length <= safeDigits && parser != null ? EightBytes.wholeNumber(bytes, start, length) : -1;
    if (parser == null) {
      out.addBytes(bytes, start, length);
    } else if (whole >= 0) {
      out.addLong(whole);
    } else {
      parse(parser, bytes, start, length, false);
      if (type.floating()) {
        out.addReal(Reals.value(parser.low()));
      } else {
        out.addWide(type.wide() ? parser.high() : parser.low() >> 63, parser.low());
      }
    }
  }

  /** A number in JSON has its own syntax, whatever decimal mark the table declares. */
  private void parse(TextParser reader, byte[] bytes, int start, int length, boolean csv) {
    boolean fits;
    if (dateOrder != null || (csv && decimalMark != null)) {
      byte[] plain = respelt(new String(bytes, start, length, UTF_8));
      fits = plain.length > 0 && fits(reader, plain, 0, plain.length);
    } else {
      fits = fits(reader, bytes, start, length);
    }
    if (!fits) {
      throw new MalformedException(
          misfit(new String(bytes, start, length, UTF_8), reader.objection()));
    }
    if (refusesVersions && mayEndInPaddedFraction(bytes, start, length)) {
      String value = new String(bytes, start, length, UTF_8);
      if (VersionTwins.isPadded(value)) {
        throw new MalformedException(
            """
            %s may be a version, whose last zero counts. Declare the column as DOUBLE if it is a \
            number, or as VARCHAR if it is text"""
                .formatted(Utf8.show(value)));
      }
    }
  }

  private void requireNoStandIn(byte[] bytes, int start, int length) {
    if (ApparentType.isStandIn(bytes, start, length) && !spelling.isNoValue(bytes, start, length)) {
      String value = new String(bytes, start, length, UTF_8).strip();
      throw new MalformedException(
          """
          %s may stand for null. Declare the option null_text=%s if it does, or the column as \
          VARCHAR if it is text"""
              .formatted(Utf8.show(value), value));
    }
  }

  private void requireLikeString(String value) {
    if (refusesNested && (value.startsWith("[") || value.startsWith("{"))) {
      throw new MalformedException(
          """
          %s is nested, but the column had no value at the start of the files and was taken for text. \
          Declare its type, as VARCHAR to read its JSON text"""
              .formatted(Utf8.show(value)));
    }
    if (refusesNumbers && ApparentType.of(value).isMeasure()) {
      throw new MalformedException(
          """
          %s is a number among strings, so as text it may be out of order. Convert the column with \
          CAST, or declare it as VARCHAR if it is text"""
              .formatted(Utf8.show(value)));
    }
  }

  private static void requireShape(String shape, byte[] bytes, int start, int length) {
    boolean same = length == shape.length();
    for (int i = 0; same && i < length; i++) {
      byte next = bytes[start + i];
      same = shape.charAt(i) == (next >= '0' && next <= '9' ? '9' : next);
    }
    if (!same) {
      String value = new String(bytes, start, length, UTF_8);
      if (ApparentType.of(value).isMeasure() && !shape.equals(TextValues.shapeOf(value))) {
        throw new MalformedException(
            """
            %s is not written like the values at the start of the files, so as text it may be out \
            of order. Convert the column with CAST or strptime, or declare it as VARCHAR if it is text"""
                .formatted(Utf8.show(value)));
      }
    }
  }

  /** Semicolons separate fields where the comma is the decimal mark. */
  private static void requireUngrouped(byte[] bytes, int start, int length) {
    int at = start;
    while (at < start + length && bytes[at] != '.') {
      at++;
    }
    if (at < start + length) {
      String value = new String(bytes, start, length, UTF_8);
      if (Spelling.GROUPED_BY_POINT.matcher(value).matches()) {
        throw new MalformedException(
            "%s may be in thousands. Declare the option decimal_mark as \",\" if it is, or as \".\""
                .formatted(Utf8.show(value)));
      }
    }
  }

  private static boolean mayEndInPaddedFraction(byte[] bytes, int start, int length) {
    int end = start + length;
    return length > ".10".length() && bytes[end - 1] == '0' && bytes[end - ".10".length()] == '.';
  }

  private byte[] respelt(String value) {
    if (dateSeparator != null
        && Spelling.YEAR_LAST.matcher(value.strip()) instanceof Matcher date
        && date.matches()
        && !dateSeparator.equals(date.group(2))) {
      return new byte[0];
    }
    String plain =
        dateOrder != null
            ? Spelling.date(value, dateOrder)
            : Spelling.number(value, Objects.requireNonNull(decimalMark));
    return plain == null ? new byte[0] : plain.getBytes(UTF_8);
  }

  private boolean fits(TextParser reader, byte[] bytes, int start, int length) {
    // In a file, even 1-01-01 may be of the year 2001.
    return reader.parse(bytes, start, length)
        && !(type.moment() && length > 1 && bytes[start + 1] == '-')
        && (inferred
            ? reader.exact() && keepsValue(bytes, start, length)
            : reader.exact() || !type.integral());
  }

  private String misfit(String value, @Nullable String objection) {
    if (objection != null) {
      return "%s is no %s, the column's type, since %s"
          .formatted(Utf8.show(value), type, objection);
    }
    if (type.moment() && Spelling.SHORT_YEAR.matcher(value).matches()) {
      return "%s has a year of two digits, and so no sure reading. Declare the column as VARCHAR, and use strptime"
          .formatted(Utf8.show(value));
    }
    if (ApparentType.of(value) == ApparentType.FORMATTED_NUMBER
        && ApparentType.unitOf(value) instanceof String unit) {
      return "%s is no %s, since it has the sign %s. Declare the column as VARCHAR, and remove that with replace"
          .formatted(Utf8.show(value), type, unit);
    }
    String option =
        switch (ApparentType.of(value)) {
          case STAND_IN -> "null_text=" + value.strip();
          case FORMATTED_NUMBER -> "decimal_mark";
          case ODD_MOMENT -> Spelling.YEAR_LAST.matcher(value).matches() ? "date_order" : "";
          default -> "";
        };
    if (inferred) {
      return """
          %s does not fit %s, the type that was inferred from the start of the files. Declare \
          the table's columns%s"""
          .formatted(Utf8.show(value), type, option.isEmpty() ? "" : ", or the option " + option);
    }
    return "%s is not a %s, the column's declared type%s"
        .formatted(
            Utf8.show(value), type, option.isEmpty() ? "" : ". Declare the option " + option);
  }

  private boolean keepsValue(byte[] bytes, int start, int length) {
    boolean evident =
        switch (type.kind()) {
          case DATE, TIMESTAMP -> bytes[start] >= '0' && bytes[start] <= '9';
          case TIME -> length > 2 && (bytes[start + 1] == ':' || bytes[start + 2] == ':');
          case FLOAT -> false;
          case BOOLEAN -> length >= "true".length();
          default -> isPlainNumber(bytes, start, start + length);
        };
    return evident || TypeGuess.isKeptBy(type, new String(bytes, start, length, UTF_8));
  }

  /** Digits and perhaps a point, with no leading zero, and few enough for the type to keep. */
  private boolean isPlainNumber(byte[] bytes, int start, int end) {
    int first = bytes[start] == '-' ? start + 1 : start;
    int point = end;
    for (int at = first; at < end; at++) {
      if (bytes[at] == '.') {
        point = at;
      } else if (bytes[at] < '0' || bytes[at] > '9') {
        return false;
      }
    }
    if (bytes[first] == '0' && point - first > 1) {
      return false;
    }
    int significant = first;
    while (significant < end && (bytes[significant] == '0' || bytes[significant] == '.')) {
      significant++;
    }
    int digits = end - significant - (significant < point && point < end ? 1 : 0);
    return !type.floating() || digits <= TypeGuess.DOUBLE_DIGITS;
  }
}
