package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;

/**
 * What a column of integers counts, as its files declare: Arrow's durations count fractions of a
 * second, and pandas' periods count months, days or the like since 1970.
 *
 * @param code its stored form
 */
public record CountUnit(@JsonValue String code) {
  public static final CountUnit SECONDS = new CountUnit("Seconds");
  public static final CountUnit MILLIS = new CountUnit("Millis");
  public static final CountUnit MICROS = new CountUnit("Micros");
  public static final CountUnit NANOS = new CountUnit("Nanos");

  private static final String PERIODS = "periods of frequency ";

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public CountUnit {}

  /** The frequency is in pandas' spelling, such as {@code M} or {@code Q-DEC}. */
  public static CountUnit periods(String frequency) {
    return new CountUnit(PERIODS + frequency);
  }

  public boolean countsPeriods() {
    return code.startsWith(PERIODS);
  }

  /** The length of a duration's unit. */
  public double nanos() {
    return Math.pow(1000, List.of(NANOS, MICROS, MILLIS, SECONDS).indexOf(this));
  }

  /** Its name in a message. */
  @Override
  public String toString() {
    return switch (code) {
      case "Seconds" -> "seconds";
      case "Millis" -> "milliseconds";
      case "Micros" -> "microseconds";
      case "Nanos" -> "nanoseconds";
      case PERIODS + "M" -> "months since 1970";
      case PERIODS + "D" -> "days since 1970";
      default -> code;
    };
  }
}
