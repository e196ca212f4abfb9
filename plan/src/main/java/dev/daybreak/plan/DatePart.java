package dev.daybreak.plan;

import java.util.List;
import java.util.Locale;

/** A field of a date or time, or a unit to count them in. */
public enum DatePart {
  MILLENNIUM("millennia", "millenniums", "mil", "mils"),
  CENTURY("centuries", "cent", "c"),
  DECADE("decades", "dec", "decs"),
  YEAR("years", "yr", "yrs", "y", "yy", "yyyy"),
  QUARTER("quarters"),
  MONTH("months", "mon", "mons", "mm"),
  WEEK("weeks", "w", "weekofyear"),
  DAY("days", "d", "dd", "dayofmonth", "day_of_month"),
  HOUR("hours", "hr", "hrs", "h"),
  MINUTE("minutes", "min", "mins", "m"),
  SECOND("seconds", "sec", "secs", "s"),
  MILLISECOND("milliseconds", "ms", "msec", "msecs"),
  MICROSECOND("microseconds", "us", "usec", "usecs"),
  /** Sunday is 0. */
  DOW("dayofweek", "weekday"),
  /** Monday is 1. */
  ISODOW("day_of_week"),
  DOY("dayofyear", "day_of_year"),
  ISOYEAR("year_of_week", "yow"),
  YEARWEEK,
  EPOCH;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> aliases;

  DatePart(String... aliases) {
    this.aliases = List.of(aliases);
  }

  /** The part with this name or alias, in any case. */
  public static DatePart named(String name) {
    for (DatePart part : values()) {
      if (part.name().equalsIgnoreCase(name)
          || part.aliases.contains(name.toLowerCase(Locale.ROOT))) {
        return part;
      }
    }
    throw new JobException(
        ErrorCode.INVALID_ARGUMENT,
        "'%s' is not a date part. Use one of %s.".formatted(name, List.of(values())));
  }

  /** Whether the day alone decides it. */
  public boolean ofCalendar() {
    return switch (this) {
      case HOUR, MINUTE, SECOND, MILLISECOND, MICROSECOND, EPOCH -> false;
      default -> true;
    };
  }
}
