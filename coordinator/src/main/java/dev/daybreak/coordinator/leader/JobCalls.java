package dev.daybreak.coordinator.leader;

import org.jspecify.annotations.Nullable;

/** Starts one job's blocking calls, spaces out their retries, and knows what is holding them up. */
final class JobCalls {
  private static final long FIRST_RETRY_MICROS = 50_000;
  private static final long LAST_RETRY_MICROS = 5_000_000;

  private final JobRun.Context leader;
  private int out;
  private int failures;

  private @Nullable String trouble;

  JobCalls(JobRun.Context leader) {
    this.leader = leader;
  }

  void run(BlockingCall call) {
    runAfter(0, call);
  }

  void runAfter(long pauseMicros, BlockingCall call) {
    out++;
    leader.run(call, pauseMicros);
  }

  void runAfterFailures(BlockingCall call, int count) {
    runAfter(pauseMicrosAfter(count), call);
  }

  static long pauseMicrosAfter(int failures) {
    long pause = failures == 0 ? 0 : FIRST_RETRY_MICROS << Math.min(failures - 1, 10);
    return Math.min(pause, LAST_RETRY_MICROS);
  }

  /** Counts a failure, and makes the call after a pause that grows with their number. */
  void retry(BlockingCall call, BlockingCall.Failed cause) {
    trouble = cause.message();
    runAfterFailures(call, ++failures);
  }

  void returned(BlockingCall.Result result) {
    out--;
    if (!(result instanceof BlockingCall.Failed || result instanceof BlockingCall.Unsettled)) {

      failures = 0;
      trouble = null;
    }
  }

  /** Whether none is under way, or waiting for its pause to end. */
  boolean areOver() {
    return out == 0;
  }

  boolean areFailing() {
    return failures > 0;
  }

  /** Shows this in the job's status until a call succeeds. */
  void heldUpBy(String cause) {
    trouble = cause;
  }

  @Nullable String trouble() {
    return trouble;
  }
}
