package dev.daybreak.scheduler;

/** Units of the scheduler's clock. */
final class Micros {
  static final long MILLI = 1_000;
  static final long SECOND = 1_000 * MILLI;
  static final long MINUTE = 60 * SECOND;
  static final long HOUR = 60 * MINUTE;

  private Micros() {}
}
