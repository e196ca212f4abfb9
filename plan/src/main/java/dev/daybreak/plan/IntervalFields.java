package dev.daybreak.plan;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static java.time.temporal.ChronoUnit.SECONDS;

import dev.daybreak.plan.Type.Variant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The ends of one of Spark's intervals, as in {@code INTERVAL HOUR TO SECOND}. They decide its
 * text, and the last is the unit of its number.
 */
public record IntervalFields(ChronoUnit first, ChronoUnit last) {
  private static final List<ChronoUnit> UNITS = List.of(DAYS, HOURS, MINUTES, SECONDS);
  private static final Map<IntervalFields, Variant> VARIANTS =
      Map.of(
          new IntervalFields(DAYS, DAYS),
          Variant.DAYS,
          new IntervalFields(DAYS, HOURS),
          Variant.DAYS_TO_HOURS,
          new IntervalFields(DAYS, MINUTES),
          Variant.DAYS_TO_MINUTES,
          new IntervalFields(DAYS, SECONDS),
          Variant.DAYS_AND_TIME,
          new IntervalFields(HOURS, HOURS),
          Variant.HOURS,
          new IntervalFields(HOURS, MINUTES),
          Variant.HOURS_TO_MINUTES,
          new IntervalFields(HOURS, SECONDS),
          Variant.HOURS_TO_SECONDS,
          new IntervalFields(MINUTES, MINUTES),
          Variant.MINUTES,
          new IntervalFields(MINUTES, SECONDS),
          Variant.MINUTES_TO_SECONDS,
          new IntervalFields(SECONDS, SECONDS),
          Variant.SECONDS);

  /** Empty for a type that does not say. */
  public static Optional<IntervalFields> of(Type type) {
    return VARIANTS.keySet().stream()
        .filter(fields -> VARIANTS.get(fields) == type.variant())
        .findAny();
  }

  /** From the longest to the shortest unit that a text names, if it names any. */
  public static Optional<IntervalFields> namedIn(String text) {
    String words = text.toUpperCase(Locale.ROOT).replace("WEEK", "DAY");
    return UNITS.stream()
        .filter(unit -> words.contains(word(unit)))
        .map(unit -> new IntervalFields(unit, unit))
        .reduce(IntervalFields::and);
  }

  public Type type() {
    return Type.of(Type.Kind.INTERVAL, Objects.requireNonNull(VARIANTS.get(this)));
  }

  /** The fields of a sum. */
  public IntervalFields and(IntervalFields other) {
    return new IntervalFields(
        Collections.max(List.of(first, other.first)), Collections.min(List.of(last, other.last)));
  }

  /** From the first to the last. */
  public List<ChronoUnit> units() {
    return UNITS.subList(UNITS.indexOf(first), UNITS.indexOf(last) + 1);
  }

  public static long micros(ChronoUnit unit) {
    return unit.getDuration().toNanos() / 1000;
  }

  @Override
  public String toString() {
    return first == last ? word(first) : word(first) + " TO " + word(last);
  }

  private static String word(ChronoUnit unit) {
    return unit.name().substring(0, unit.name().length() - 1);
  }
}
