package dev.daybreak.sql.scalar;

import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.DatePart;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.StringJoiner;

/**
 * Moves a timestamp between UTC and a zone. The zone's changes are written into the plan, because
 * workers may have other editions of the rules.
 */
public final class TimeZones {
  /** The calendar repeats after 400 years, and a zone's changes do from this time on. */
  private static final long CYCLE_SECONDS = 146_097L * 86_400;

  private static final long REGULAR_FROM = Instant.parse("2100-01-01T00:00:00Z").getEpochSecond();

  private TimeZones() {}

  /** What the clock that is looked up shows. */
  private enum Clock {
    UTC,
    /** A time that the zone skips or repeats has the offset from before the change, as in Spark. */
    LOCAL_FIRST,
    /** The same, but a repeated time has the offset from after the change, as in DuckDB. */
    LOCAL_LAST
  }

  /** AT TIME ZONE: an instant's time in the zone, or the instant at which the zone has a time. */
  static Expr at(Expr time, String zone) {
    return time.type().zoned()
        ? fromUtc(time, zone)
        : Timestamps.withZone(
            true, Arithmetic.subtract(time, offsetAt(time, zone, Clock.LOCAL_LAST)));
  }

  public static Expr fromUtc(Expr time, String zone) {
    return Timestamps.withZone(false, Arithmetic.add(time, offsetAt(time, zone, Clock.UTC)));
  }

  public static Expr toUtc(Expr time, String zone) {
    return Arithmetic.subtract(time, offsetAt(time, zone, Clock.LOCAL_FIRST));
  }

  /** Each mention of the time is a copy of it, which nested zones multiply. So it has only two. */
  private static Expr offsetAt(Expr time, String zone, Clock clock) {
    ZoneRules rules = rulesOf(zone);
    if (rules.isFixedOffset()) {
      return Intervals.of(
          Build.bigint(rules.getOffset(Instant.EPOCH).getTotalSeconds()), DatePart.SECOND);
    }
    StringJoiner table =
        new StringJoiner(" ")
            .add(Long.MIN_VALUE + " " + rules.getOffset(Instant.MIN).getTotalSeconds());
    for (ZoneOffsetTransition change = rules.nextTransition(Instant.MIN);
        change != null && change.toEpochSecond() < REGULAR_FROM + CYCLE_SECONDS;
        change = rules.nextTransition(change.getInstant())) {
      int after = change.getOffsetAfter().getTotalSeconds();
      int ahead =
          switch (clock) {
            case UTC -> 0;
            case LOCAL_FIRST -> Math.max(change.getOffsetBefore().getTotalSeconds(), after);
            case LOCAL_LAST -> after;
          };
      table.add(change.toEpochSecond() + ahead + " " + after);
    }
    Expr micros =
        Intervals.reinterpret(
            Type.BIGINT, Functions.call("date_trunc", Literal.of("second"), time));
    Expr sinceRegular =
        Arithmetic.subtract(
            Functions.call("//", micros, Build.bigint(Civil.MICROS_PER_SECOND)),
            Build.bigint(REGULAR_FROM));
    Expr seconds =
        Arithmetic.add(
            Build.bigint(REGULAR_FROM),
            Functions.call(
                "least",
                sinceRegular,
                Functions.call("%", sinceRegular, Build.bigint(CYCLE_SECONDS))));
    return Intervals.of(
        Call.of(Function.STEP, Type.BIGINT, seconds, Literal.of(table.toString())),
        DatePart.SECOND);
  }

  private static ZoneRules rulesOf(String zone) {
    try {
      String spelt =
          ZoneId.getAvailableZoneIds().stream()
              .filter(zone::equalsIgnoreCase)
              .findAny()
              .orElse(zone);
      return ZoneId.of(spelt).getRules();
    } catch (DateTimeException _) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "There is no time zone '%s'. Write one such as 'Europe/Oslo' or '+02:00'."
              .formatted(zone));
    }
  }
}
