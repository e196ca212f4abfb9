package dev.daybreak.engine.spark;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.ValueTooLargeException;
import java.text.ParsePosition;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Spark's patterns of dates and times, which are mostly those of {@link DateTimeFormatter}. */
public final class DatePatterns {
  private static final Pattern TOKEN = Pattern.compile("(?s)(?:'[^']*+')++|([A-Za-z])\\1{0,19}+|.");
  private static final Pattern REFUSED = Pattern.compile("[YWwuecABnNp]+|[GMLEQq]{5,}|y{7,}");
  private static final Pattern ONLY_PRINTED = Pattern.compile("[EFQq]+");

  private static final int MAX_CHARS = 1000;

  private DatePatterns() {}

  /** A bad pattern fails the job even where a bad value gives null. */
  public static DateTimeFormatter compile(String pattern, boolean parses) {
    requireShort(pattern);
    var builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    List<String> tokens = tokensOf(pattern);
    boolean hasEra = tokens.stream().anyMatch(token -> token.startsWith("G"));
    try {
      for (String token : tokens) {
        Rejected.unless(
            !REFUSED.matcher(token).matches() && !(parses && ONLY_PRINTED.matcher(token).matches()),
            "Spark does not take " + token + " here");
        if (parses && token.startsWith("S")) {
          builder.appendFraction(ChronoField.NANO_OF_SECOND, 1, token.length(), false);
        } else if (token.equals("F")) {
          // As Spark documents it, and as Java had it until 19.
          builder.appendValue(ChronoField.ALIGNED_DAY_OF_WEEK_IN_MONTH);
        } else {
          builder.appendPattern(token.startsWith("y") && !hasEra ? token.replace('y', 'u') : token);
        }
      }
    } catch (IllegalArgumentException e) {
      throw refusal(pattern, e);
    }
    return builder.toFormatter(Locale.US).withResolverStyle(ResolverStyle.STRICT);
  }

  static void requireShort(String pattern) {
    if (pattern.length() > MAX_CHARS) {
      throw new ValueTooLargeException(
          "A pattern of times can have %d characters.".formatted(MAX_CHARS));
    }
  }

  static JobException refusal(String pattern, IllegalArgumentException reason) {
    return new JobException(
        ErrorCode.SYNTAX_ERROR,
        "'%.100s' is no pattern of times: %s.".formatted(pattern, reason.getMessage()));
  }

  static List<String> tokensOf(String pattern) {
    return TOKEN.matcher(pattern).results().map(MatchResult::group).toList();
  }

  /**
   * A field that the pattern lacks is that of 1970-01-01 00:00.
   *
   * @param instant whether a zone counts: the text's, or else the one given
   */
  static long parse(DateTimeFormatter pattern, String text, ZoneId zone, boolean instant) {
    // Parsing that fails throws, which costs ten times as much as this.
    ParsePosition position = new ParsePosition(0);
    Rejected.unless(
        pattern.parseUnresolved(text, position) != null && position.getIndex() == text.length(),
        "the text does not match the pattern");
    TemporalAccessor fields = pattern.parse(text);
    ZoneId named = Objects.requireNonNullElse(fields.query(TemporalQueries.zone()), zone);
    return SparkTimes.micros(
        date(fields).atTime(time(fields)).atZone(instant ? named : ZoneOffset.UTC));
  }

  private static LocalDate date(TemporalAccessor fields) {
    int year = field(fields, ChronoField.YEAR, 1970);
    return fields.isSupported(ChronoField.DAY_OF_YEAR)
        ? LocalDate.ofYearDay(year, fields.get(ChronoField.DAY_OF_YEAR))
        : LocalDate.of(
            year,
            field(fields, ChronoField.MONTH_OF_YEAR, 1),
            field(fields, ChronoField.DAY_OF_MONTH, 1));
  }

  private static LocalTime time(TemporalAccessor fields) {
    int hour =
        field(fields, ChronoField.HOUR_OF_AMPM, 0) + 12 * field(fields, ChronoField.AMPM_OF_DAY, 0);
    return LocalTime.of(
        field(fields, ChronoField.HOUR_OF_DAY, hour),
        field(fields, ChronoField.MINUTE_OF_HOUR, 0),
        field(fields, ChronoField.SECOND_OF_MINUTE, 0),
        field(fields, ChronoField.NANO_OF_SECOND, 0));
  }

  private static int field(TemporalAccessor fields, ChronoField field, int otherwise) {
    return fields.isSupported(field) ? fields.get(field) : otherwise;
  }
}
