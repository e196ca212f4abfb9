package dev.daybreak.scheduler.blame;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.membership.Worker;

/**
 * What one period has shown of a worker, for {@link GreyFailures}.
 *
 * @param waitMicros the slot time that others would spend waiting for its runs
 * @param strikes more, the less it could be a passing stall
 * @param needsWork whether it shows only in tasks, so that no probe can tell when it has passed
 */
record Symptom(Worker worker, String text, double waitMicros, int strikes, boolean needsWork) {
  static final long PERIOD_MICROS = Tuning.HITCH_MICROS;
}
