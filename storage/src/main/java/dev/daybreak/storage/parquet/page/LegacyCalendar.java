package dev.daybreak.storage.parquet.page;

import static dev.daybreak.engine.text.Civil.MICROS_PER_DAY;
import static dev.daybreak.engine.text.Civil.MICROS_PER_SECOND;

import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.source.MalformedException;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.TimeZone;

/**
 * The calendar of {@code java.sql.Date} and {@code Timestamp}, in which Spark once counted: Julian
 * until October 1582, and without the offsets that zones had before 1900. A value is read as the
 * one that has the same date and time of day in the Gregorian calendar.
 *
 * @param zone the writer's
 */
public record LegacyCalendar(String zone) {
  private static final long FIRST_UNMOVED_MICROS = Civil.days(1900, 1, 1) * MICROS_PER_DAY;

  /** Whether a DATE or a timestamp is so early that the calendars may differ on it. */
  static boolean moves(Type type, long value) {
    return value < (type.equals(Type.DATE) ? Civil.FIRST_GREGORIAN_DAY : FIRST_UNMOVED_MICROS);
  }

  long toGregorian(Type type, long value) {
    if (!moves(type, value)) {
      return value;
    }
    return type.equals(Type.DATE) ? Civil.fromJulian(value) : instant(value);
  }

  private long instant(long micros) {
    try {
      ZoneId id = ZoneId.of(zone, ZoneId.SHORT_IDS);
      long offsetMillis = TimeZone.getTimeZone(id).getOffset(Math.floorDiv(micros, 1000));
      long local = Math.addExact(micros, offsetMillis * 1000);
      long seconds =
          Civil.fromJulian(Civil.dateOf(local)) * 86_400 + Civil.timeOf(local) / MICROS_PER_SECOND;
      long instant =
          LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC)
              .atZone(id)
              .withLaterOffsetAtOverlap()
              .toEpochSecond();
      return Math.multiplyExact(instant, MICROS_PER_SECOND)
          + Math.floorMod(micros, MICROS_PER_SECOND);
    } catch (DateTimeException | ArithmeticException _) {
      throw new MalformedException(
          "a time cannot be moved from Spark's legacy calendar in the zone '%s'".formatted(zone));
    }
  }
}
