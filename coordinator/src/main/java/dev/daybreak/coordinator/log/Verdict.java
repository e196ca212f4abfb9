package dev.daybreak.coordinator.log;

import dev.daybreak.plan.ErrorCode;

/** What came of a change. */
public sealed interface Verdict {
  Verdict ACCEPTED = new Accepted();
  Verdict TOO_LATE = new TooLate();

  record Accepted() implements Verdict {}

  /** The job had moved on, or was never there, so nothing changed. */
  record TooLate() implements Verdict {}

  /** The submission repeats an earlier one, which made this job. */
  record Repeated(String job) implements Verdict {}

  record Refused(ErrorCode code, String message) implements Verdict {}
}
