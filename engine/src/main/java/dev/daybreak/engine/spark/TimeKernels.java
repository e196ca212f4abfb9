package dev.daybreak.engine.spark;

import dev.daybreak.engine.text.Civil;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;
import java.util.Arrays;
import java.util.Locale;

/** Spark's functions of dates and times. Those that depend on a zone take its name last. */
final class TimeKernels {
  private static final double SECONDS_PER_LONG_MONTH = 31 * 86_400;

  private TimeKernels() {}

  static void define(SparkKernels kernels) {
    kernels.define(
        "date_format",
        args ->
            args.compiled(1, pattern -> DatePatterns.compile(pattern, false))
                .format(SparkTimes.inZone(args.whole(0), args.zone(2))));
    kernels.define(
        "to_timestamp",
        args ->
            DatePatterns.parse(
                args.compiled(1, pattern -> DatePatterns.compile(pattern, true)),
                args.text(0),
                args.zone(2),
                args.resultType().zoned()));
    kernels.define(
        "from_utc_timestamp",
        args ->
            SparkTimes.micros(
                SparkTimes.inZone(args.whole(0), args.zone(1)).withZoneSameLocal(ZoneOffset.UTC)));
    kernels.define("to_utc_timestamp", args -> Civil.instantAt(args.whole(0), args.zone(1)));
    kernels.define(
        "add months and days",
        args ->
            SparkTimes.micros(
                SparkTimes.inZone(args.whole(0), args.zone(3))
                    .plusMonths(args.whole(1))
                    .plusDays(args.whole(2))));
    kernels.define(
        "timestampdiff",
        args ->
            args.compiled(0, ChronoUnit::valueOf)
                .between(SparkTimes.local(args.whole(1)), SparkTimes.local(args.whole(2))));
    kernels.define("make_date", args -> date(args).toEpochDay());
    kernels.define("make_timestamp", TimeKernels::timestamp);
    kernels.define("months_between", TimeKernels::monthsBetween);
    kernels.define(
        "next_day",
        args ->
            LocalDate.ofEpochDay(args.whole(0))
                .with(TemporalAdjusters.next(args.compiled(1, TimeKernels::weekday)))
                .toEpochDay());
  }

  private static LocalDate date(Args args) {
    return LocalDate.of(args.integer(0), args.integer(1), args.integer(2));
  }

  /** Exactly 60 seconds are the next minute. */
  private static long timestamp(Args args) {
    long micros = args.decimal(5).movePointRight(6).longValueExact();
    Rejected.unless(
        micros >= 0 && micros <= Civil.MICROS_PER_MINUTE, "the seconds must be from 0 to 60");
    return SparkTimes.micros(
        date(args)
            .atTime(args.integer(3), args.integer(4))
            .plus(micros, ChronoUnit.MICROS)
            .atZone(args.zone(6)));
  }

  /** Whole months between like days, and otherwise a fraction of 31 days more. */
  private static double monthsBetween(Args args) {
    ZonedDateTime end = SparkTimes.inZone(args.whole(0), args.zone(3));
    ZonedDateTime start = SparkTimes.inZone(args.whole(1), args.zone(3));
    double months =
        (double)
            (end.getLong(ChronoField.PROLEPTIC_MONTH) - start.getLong(ChronoField.PROLEPTIC_MONTH));
    if (end.getDayOfMonth() == start.getDayOfMonth() || (endsMonth(end) && endsMonth(start))) {
      return months;
    }
    months += (double) (secondOfMonth(end) - secondOfMonth(start)) / SECONDS_PER_LONG_MONTH;
    return args.flag(2) ? (double) Math.round(months * 1e8) / 1e8 : months;
  }

  private static boolean endsMonth(ZonedDateTime time) {
    return time.getDayOfMonth() == time.toLocalDate().lengthOfMonth();
  }

  private static long secondOfMonth(ZonedDateTime time) {
    return time.getDayOfMonth() * 86_400L
        + time.toEpochSecond()
        - time.toLocalDate().atStartOfDay(time.getZone()).toEpochSecond();
  }

  private static DayOfWeek weekday(String written) {
    String name = written.toUpperCase(Locale.ROOT);
    return Arrays.stream(DayOfWeek.values())
        .filter(
            day ->
                day.name().equals(name) || (name.length() / 2 == 1 && day.name().startsWith(name)))
        .findAny()
        .orElseThrow(() -> new Rejected("there is no such day of the week"));
  }
}
