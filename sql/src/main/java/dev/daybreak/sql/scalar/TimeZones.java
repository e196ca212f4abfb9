package dev.daybreak.sql.scalar;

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
final class TimeZones {
  /** The calendar repeats after 400 years, and a zone's changes do from this time on. */
  private static final long CYCLE_SECONDS = 146_097L * 86_400;

  private static final long REGULAR_FROM = Instant.parse("2100-01-01T00:00:00Z").getEpochSecond();

  private TimeZones() {}

  static Expr fromUtc(Expr time, String zone) {
    return Arithmetic.add(time, offsetAt(time, zone, false));
  }

  /** A time that the clocks skip or repeat has the offset from before they changed, as in Spark. */
  static Expr toUtc(Expr time, String zone) {
    return Arithmetic.subtract(time, offsetAt(time, zone, true));
  }

  private static Expr offsetAt(Expr time, String zone, boolean local) {
    ZoneRules rules = rulesOf(zone);
    StringJoiner table =
        new StringJoiner(" ")
            .add(Long.MIN_VALUE + " " + rules.getOffset(Instant.MIN).getTotalSeconds());
    for (ZoneOffsetTransition change = rules.nextTransition(Instant.MIN);
        change != null && change.toEpochSecond() < REGULAR_FROM + CYCLE_SECONDS;
        change = rules.nextTransition(change.getInstant())) {
      int later =
          Math.max(
              change.getOffsetBefore().getTotalSeconds(),
              change.getOffsetAfter().getTotalSeconds());
      table.add(
          change.toEpochSecond()
              + (local ? later : 0)
              + " "
              + change.getOffsetAfter().getTotalSeconds());
    }
    Expr sinceRegular =
        Arithmetic.subtract(Functions.call("unix_timestamp", time), Build.bigint(REGULAR_FROM));
    Expr seconds =
        Arithmetic.add(
            Build.bigint(REGULAR_FROM),
            Functions.call(
                "least",
                sinceRegular,
                Functions.call("pmod", sinceRegular, Build.bigint(CYCLE_SECONDS))));
    return Intervals.of(
        Call.of(Function.STEP, Type.BIGINT, seconds, Literal.of(table.toString())),
        DatePart.SECOND);
  }

  private static ZoneRules rulesOf(String zone) {
    try {
      return ZoneId.of(zone).getRules();
    } catch (DateTimeException _) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "There is no time zone '%s'. Write one such as 'Europe/Oslo' or '+02:00'."
              .formatted(zone));
    }
  }
}
