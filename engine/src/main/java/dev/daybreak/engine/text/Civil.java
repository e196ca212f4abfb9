package dev.daybreak.engine.text;

import dev.daybreak.plan.Type;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.TimeZone;
import java.util.stream.IntStream;

/** The proleptic Gregorian calendar over days since 1970-01-01, without an object for each date. */
public final class Civil {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;
  public static final long FIRST_GREGORIAN_DAY = days(1582, 10, 15);

  /** Keeps every date within 32 bits. */
  private static final int MAX_YEAR = 5_800_000;

  // Years are counted from 1 March, so that a leap day is last, in eras of 400 years.
  private static final int DAYS_PER_ERA = 146_097;
  private static final int DAYS_BEFORE_1970 = 719_468;

  /** The fields of each day from 1970 to 2059. */
  private static final int[] RECENT =
      IntStream.range(0, 1 << 15).map(days -> (int) computeFields(days)).toArray();

  private Civil() {}

  /** How DuckDB and its files hold an infinite DATE or TIMESTAMP. Negated, it is minus infinity. */
  public static long infinity(Type.Kind kind) {
    return kind == Type.Kind.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE;
  }

  public static boolean isInfinite(Type.Kind kind, long value) {
    return (kind == Type.Kind.DATE || kind == Type.Kind.TIMESTAMP)
        && (value == infinity(kind) || value == -infinity(kind));
  }

  /** A date's fields in one long, for {@link #year}, {@link #month} and {@link #day}. */
  public static long fields(long days) {
    return days >= 0 && days < RECENT.length ? RECENT[(int) days] : computeFields(days);
  }

  private static long computeFields(long days) {
    long quarters = 4 * (days + DAYS_BEFORE_1970) + 3;
    long century = Math.floorDiv(quarters, DAYS_PER_ERA);
    int inCentury = (int) (quarters - century * DAYS_PER_ERA) | 3;
    int dayOfYear = inCentury % 1461 >> 2;
    int sinceMarch = (5 * dayOfYear + 2) / 153;
    int day = dayOfYear - (153 * sinceMarch + 2) / 5 + 1;
    int nextYear = (9 - sinceMarch) >>> 31;
    long year = 100 * century + inCentury / 1461 + nextYear;
    return year << 16 | (long) (sinceMarch + 3 - 12 * nextYear) << 8 | day;
  }

  public static long year(long fields) {
    return fields >> 16;
  }

  public static int month(long fields) {
    return (int) fields >> 8 & 0xFF;
  }

  public static int day(long fields) {
    return (int) fields & 0xFF;
  }

  public static long days(long year, int month, int day) {
    long marchYear = month <= 2 ? year - 1 : year;
    int dayOfYear = (153 * (month <= 2 ? month + 9 : month - 3) + 2) / 5 + day - 1;
    long century = Math.floorDiv(marchYear, 100);
    long leapDays = (marchYear >> 2) - century + (century >> 2);
    return 365 * marchYear + leapDays + dayOfYear - DAYS_BEFORE_1970;
  }

  /**
   * The day with the same date as one that {@code java.sql.Date} counted, whose calendar is Julian
   * until October 1582. A leap day that only that calendar has becomes 1 March.
   */
  public static long fromJulian(long days) {
    if (days >= FIRST_GREGORIAN_DAY) {
      return days;
    }
    GregorianCalendar calendar = new GregorianCalendar(TimeZone.getTimeZone(ZoneOffset.UTC));
    calendar.setTimeInMillis(days * (MICROS_PER_DAY / 1000));
    int year = calendar.get(Calendar.YEAR);
    return days(
        calendar.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
        calendar.get(Calendar.MONTH) + 1,
        calendar.get(Calendar.DAY_OF_MONTH));
  }

  public static boolean isValid(long year, long month, long day) {
    return year >= -MAX_YEAR
        && year <= MAX_YEAR
        && month >= 1
        && month <= 12
        && day >= 1
        && (day <= 28 || day <= daysInMonth(year, (int) month));
  }

  public static int daysInMonth(long year, int month) {
    return Month.of(month).length(Year.isLeap(year));
  }

  /** From 1 for Monday to 7 for Sunday. */
  public static int dayOfWeek(long days) {
    return Math.floorMod(days + 3, 7) + 1;
  }

  public static int dayOfYear(long days) {
    return (int) (days - days(year(fields(days)), 1, 1)) + 1;
  }

  /** The year of the week's Thursday. */
  public static long isoYear(long days) {
    return year(fields(days + 4 - dayOfWeek(days)));
  }

  public static int isoWeek(long days) {
    return (dayOfYear(days + 4 - dayOfWeek(days)) + 6) / 7;
  }

  public static long dateOf(long micros) {
    return Math.floorDiv(micros, MICROS_PER_DAY);
  }

  public static long timeOf(long micros) {
    return Math.floorMod(micros, MICROS_PER_DAY);
  }

  /** When a zone's clocks first show this time. One that they skip moves on by their jump. */
  public static long instantAt(long clock, ZoneId zone) {
    var second =
        LocalDateTime.ofEpochSecond(Math.floorDiv(clock, MICROS_PER_SECOND), 0, ZoneOffset.UTC);
    return Math.addExact(
        Math.multiplyExact(second.atZone(zone).toEpochSecond(), MICROS_PER_SECOND),
        Math.floorMod(clock, MICROS_PER_SECOND));
  }
}
