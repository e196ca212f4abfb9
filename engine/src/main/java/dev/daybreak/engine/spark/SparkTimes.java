package dev.daybreak.engine.spark;

import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Dates, timestamps and zones as Spark reads and prints them where it is given no pattern. */
public final class SparkTimes {
  private static final Pattern DATE =
      Pattern.compile("(?s)([+-]?\\d{4,7})(?:-(\\d\\d?)(?:-(\\d\\d?)(?:[ T].*+)?)?)?");
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "([+-]?\\d{4,6})(?:-(\\d\\d?)(?:-(\\d\\d?)(?:[ T](\\d\\d?)(?::(\\d\\d?)(?::(\\d\\d?+)(?:\\.(\\d{0,6})\\d*+)?(\\D.*+)?)?)?)?)?)?");
  private static final Pattern TIME_ALONE = Pattern.compile("T\\d\\d?+(?::.*+)?|\\d\\d?:\\d.*+");
  private static final Pattern ONE_DIGIT = Pattern.compile("(?<=[+-])\\d(?=:)|(?<=:)\\d$");
  private static final DateTimeFormatter PRINTED =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .toFormatter(Locale.US);

  private SparkTimes() {}

  /** A region, an offset such as +1:00, or a short name such as PST. */
  public static ZoneId zone(String name) {
    return ZoneId.of(ONE_DIGIT.matcher(name).replaceAll("0$0"), ZoneId.SHORT_IDS);
  }

  static LocalDateTime local(long micros) {
    return LocalDateTime.ofEpochSecond(
        Math.floorDiv(micros, Civil.MICROS_PER_SECOND),
        (int) Math.floorMod(micros, Civil.MICROS_PER_SECOND) * 1000,
        ZoneOffset.UTC);
  }

  static ZonedDateTime inZone(long micros, ZoneId zone) {
    return local(micros).toInstant(ZoneOffset.UTC).atZone(zone);
  }

  static long micros(ZonedDateTime time) {
    return Math.addExact(
        Math.multiplyExact(time.toEpochSecond(), Civil.MICROS_PER_SECOND),
        time.get(ChronoField.MICRO_OF_SECOND));
  }

  static String print(long micros, ZoneId zone) {
    return PRINTED.format(inZone(micros, zone));
  }

  static long parseDate(String text) {
    Matcher parts = DATE.matcher(CastKernels.trimmed(text));
    Rejected.unless(parts.matches(), "the text is no date");
    return date(parts).toEpochDay();
  }

  /**
   * @param zone that of a text which names none
   * @param instant whether a zone in the text counts
   */
  static long parseTimestamp(String text, ZoneId zone, boolean instant) {
    Matcher parts = TIMESTAMP.matcher(CastKernels.trimmed(text));
    if (!parts.matches()) {
      if (instant && TIME_ALONE.matcher(CastKernels.trimmed(text)).matches()) {
        // Text that would be no time on any date is rejected as usual.
        var _ =
            parseTimestamp(
                "1970-01-01T" + CastKernels.trimmed(text).replaceFirst("^T", ""), zone, false);
        throw new JobException(
            ErrorCode.NOT_SUPPORTED,
            "Spark would give the time '%.40s' the date of the run. Put a date before it."
                .formatted(text));
      }
      throw new Rejected("the text is no timestamp");
    }
    String fraction = Objects.requireNonNullElse(parts.group(7), "");
    LocalDateTime time =
        date(parts)
            .atTime(
                number(parts, 4, 0),
                number(parts, 5, 0),
                number(parts, 6, 0),
                Integer.parseInt(fraction + "0".repeat(9 - fraction.length())));
    String named = parts.group(8);
    ZoneId written = named == null ? zone : zone(named.trim());
    return micros(time.atZone(instant ? written : ZoneOffset.UTC));
  }

  static boolean namesZone(String timestamp) {
    Matcher parts = TIMESTAMP.matcher(CastKernels.trimmed(timestamp));
    return parts.matches() && parts.group(8) != null;
  }

  private static LocalDate date(Matcher parts) {
    return LocalDate.of(number(parts, 1, 0), number(parts, 2, 1), number(parts, 3, 1));
  }

  private static int number(Matcher parts, int group, int otherwise) {
    String digits = parts.group(group);
    return digits == null ? otherwise : Integer.parseInt(digits);
  }
}
