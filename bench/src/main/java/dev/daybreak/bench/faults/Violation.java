package dev.daybreak.bench.faults;

/** A broken promise, and the job's key, output or node that shows it. */
record Violation(Rule rule, String subject, String evidence) {
  enum Rule {
    /** One key gave two jobs. */
    DUPLICATE_JOB,
    /** An acknowledged job was forgotten, or never ended. */
    LOST_JOB,
    /** A job left a state that is final, or a cancellation was ignored. */
    CHANGED_ENDING,
    /** A failure, refusal or cancellation that no client gave cause for. */
    UNJUSTIFIED_ENDING,
    /** A reader saw bytes that are not the reference output of a job that succeeded. */
    WRONG_OUTPUT,
    /** The output was not there once success had been reported. */
    MISSING_OUTPUT,
    /** An output was published twice, or went back. */
    CHANGING_OUTPUT,
    /** A confirmed command was lost, or a late copy of an earlier one took its place. */
    UNDONE_COMMAND,
    LEFT_BEHIND,
    NODE_FAILED
  }

  @Override
  public String toString() {
    return "%s %s: %s".formatted(rule, subject, evidence);
  }
}
