package dev.daybreak.engine.spark;

import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import org.apache.commons.lang3.time.FastDateFormat;

/**
 * Times as text under {@code spark.sql.legacy.timeParserPolicy=LEGACY}. Spark then uses a strict
 * {@link SimpleDateFormat} in functions, and a lenient {@link FastDateFormat} in CSV and JSON. Both
 * ignore what follows the pattern, and have the Julian calendar before 1582.
 */
@SuppressWarnings("JavaUtilDate")
public final class LegacyTimes {
  /** The option that puts CSV or JSON under the policy. */
  public static final String OPTION = "daybreak.legacytimes";

  public static final String PARSE = "to_timestamp under LEGACY";
  public static final String PRINT = "date_format under LEGACY";
  public static final String DATE = "yyyy-MM-dd";
  static final String TIMESTAMP = "yyyy-MM-dd'T'HH:mm:ss.SSSXXX";

  /** The first day that the old calendar spells as the new one does. */
  public static final LocalDate FIRST_GREGORIAN = LocalDate.of(1582, 10, 15);

  /** From then on, the old classes also know each zone's offsets. */
  private static final long MICROS_OF_1900 =
      LocalDate.of(1900, 1, 2).toEpochDay() * Civil.MICROS_PER_DAY;

  private static final long MICROS_PER_MILLI = 1000;

  private LegacyTimes() {}

  static void define(SparkKernels kernels) {
    kernels.define(PARSE, LegacyTimes::parse);
    kernels.define(
        PRINT,
        args -> {
          SimpleDateFormat format = args.compiled(1, LegacyTimes::compile);
          TimeZone zone = args.compiled(2, LegacyTimes::zoneNamed);
          format.setTimeZone(zone);
          return format.format(new Date(oldMillis(args.whole(0), zone)));
        });
  }

  /** Spark had no TIMESTAMP_NTZ then. */
  public static boolean governs(Type type) {
    return type.equals(Type.DATE) || type.zoned();
  }

  /** A bad pattern fails the job even where a bad value gives null. */
  public static SimpleDateFormat compile(String pattern) {
    DatePatterns.requireShort(pattern);
    try {
      var format = new SimpleDateFormat(pattern, Locale.US);
      format.setLenient(false);
      return format;
    } catch (IllegalArgumentException e) {
      throw DatePatterns.refusal(pattern, e);
    }
  }

  /** The library takes the century of a short year from its machine's clock. */
  public static void requireFitForDocuments(Map<String, String> options, boolean parses) {
    for (String option : List.of("dateformat", "timestampformat")) {
      String pattern = options.getOrDefault(option, DATE);
      var _ = compile(pattern);
      if (parses && hasShortYear(pattern)) {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED,
            "Under timeParserPolicy=LEGACY, a year of two digits in CSV or JSON is not supported. Read a string, and call to_date.");
      }
    }
  }

  public static boolean hasShortYear(String pattern) {
    return DatePatterns.tokensOf(pattern).stream().anyMatch(token -> token.matches("(?i)yy?"));
  }

  private static TimeZone zoneNamed(String name) {
    return TimeZone.getTimeZone(SparkTimes.zone(name));
  }

  /** Of the text, the pattern, the zone, and the first day that a short year can mean. */
  private static long parse(Args args) {
    SimpleDateFormat format = args.compiled(1, LegacyTimes::compile);
    TimeZone zone = args.compiled(2, LegacyTimes::zoneNamed);
    // A text that names a zone leaves it in the format.
    format.setTimeZone(zone);
    var century = new Date(args.whole(3) * Civil.MICROS_PER_DAY / MICROS_PER_MILLI);
    if (!century.equals(format.get2DigitYearStart())) {
      format.set2DigitYearStart(century);
    }
    Date time = format.parse(args.text(0), new ParsePosition(0));
    if (time == null) {
      throw new Rejected("the text does not match the pattern");
    }
    return newMicros(time.getTime(), 0, zone);
  }

  /** A text that misses the pattern is read as a cast would. */
  static long parseInDocument(String pattern, String text, ZoneId zone, boolean isDate) {
    var calendar = new Fields(isDate ? ZoneOffset.UTC : zone);
    if (!calendar.read(pattern, text)) {
      String plain = text.replaceFirst("GMT", "");
      return isDate ? SparkTimes.parseDate(plain) : SparkTimes.parseTimestamp(plain, zone, true);
    }
    long fraction = isDate ? 0 : calendar.takeFraction() * Civil.MICROS_PER_SECOND / unit(pattern);
    long micros =
        newMicros(
            calendar.getTimeInMillis(),
            fraction,
            TimeZone.getTimeZone(isDate ? ZoneOffset.UTC : zone));
    return isDate ? Math.floorDiv(micros, Civil.MICROS_PER_DAY) : micros;
  }

  static boolean matches(String pattern, String text) {
    return new Fields(ZoneOffset.UTC).read(pattern, text);
  }

  static String printInDocument(String pattern, long micros, ZoneId zone) {
    var calendar = new Fields(zone);
    calendar.setTimeInMillis(oldMillis(micros, calendar.getTimeZone()));
    long fraction = Math.floorMod(micros, Civil.MICROS_PER_SECOND);
    calendar.putFraction((int) (fraction * unit(pattern) / Civil.MICROS_PER_SECOND));
    return FastDateFormat.getInstance(pattern, calendar.getTimeZone(), Locale.US).format(calendar);
  }

  static String printDate(String pattern, long day) {
    return printInDocument(pattern, Math.multiplyExact(day, Civil.MICROS_PER_DAY), ZoneOffset.UTC);
  }

  /** How many of the pattern's fractions make a second. */
  private static long unit(String pattern) {
    return Math.powExact(10L, (int) pattern.chars().filter(letter -> letter == 'S').count());
  }

  /** Its milliseconds are any fraction of a second, as that is written. */
  private static final class Fields extends GregorianCalendar {
    private static final long serialVersionUID = 1;

    Fields(ZoneId zone) {
      super(TimeZone.getTimeZone(zone), Locale.US);
      clear();
    }

    boolean read(String pattern, String text) {
      return FastDateFormat.getInstance(pattern, getTimeZone(), Locale.US)
          .parse(text, new ParsePosition(0), this);
    }

    long takeFraction() {
      int fraction = fields[MILLISECOND];
      set(MILLISECOND, 0);
      return fraction;
    }

    void putFraction(int fraction) {
      fields[MILLISECOND] = fraction;
    }
  }

  /** The instant at which today's calendar shows what the old one shows at this. */
  private static long newMicros(long oldMillis, long moreMicros, TimeZone zone) {
    long micros = Math.addExact(Math.multiplyExact(oldMillis, MICROS_PER_MILLI), moreMicros);
    if (micros >= MICROS_OF_1900) {
      return micros;
    }
    Calendar old = new GregorianCalendar(zone, Locale.US);
    old.setTimeInMillis(Math.floorDiv(micros, MICROS_PER_MILLI));
    return SparkTimes.micros(
        LocalDateTime.of(
                old.get(Calendar.YEAR),
                old.get(Calendar.MONTH) + 1,
                1,
                old.get(Calendar.HOUR_OF_DAY),
                old.get(Calendar.MINUTE),
                old.get(Calendar.SECOND))
            .with(ChronoField.MICRO_OF_SECOND, Math.floorMod(micros, Civil.MICROS_PER_SECOND))
            .with(ChronoField.ERA, old.get(Calendar.ERA))
            .plusDays(old.get(Calendar.DAY_OF_MONTH) - 1L)
            .atZone(zone.toZoneId()));
  }

  /** The reverse. The ten days that the old calendar lacks become the next. */
  private static long oldMillis(long micros, TimeZone zone) {
    if (micros >= MICROS_OF_1900) {
      return Math.floorDiv(micros, MICROS_PER_MILLI);
    }
    LocalDateTime time = SparkTimes.inZone(micros, zone.toZoneId()).toLocalDateTime();
    LocalDate day = time.toLocalDate();
    boolean skipped = day.isBefore(FIRST_GREGORIAN) && !day.isBefore(FIRST_GREGORIAN.minusDays(10));
    return new Calendar.Builder()
        .setCalendarType("gregory")
        .setTimeZone(zone)
        .setDate(
            day.getYear(),
            day.getMonthValue() - 1,
            (skipped ? FIRST_GREGORIAN : day).getDayOfMonth())
        .setTimeOfDay(
            time.getHour(),
            time.getMinute(),
            time.getSecond(),
            time.get(ChronoField.MILLI_OF_SECOND))
        .build()
        .getTimeInMillis();
  }
}
