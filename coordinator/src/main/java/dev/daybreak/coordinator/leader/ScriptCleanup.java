package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Cursor;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Turn;
import dev.daybreak.plan.ErrorCode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Sweeps the catalog after a script, for each change that had a call with no reply, until no such
 * call can still land. A change that was given up stays in the log, so every leader finishes it.
 */
final class ScriptCleanup {
  private static final long SECOND_SWEEP_MICROS = 5_000_000;

  private final JobCalls calls;
  private final Set<Blob> doubted = new LinkedHashSet<>();
  private long waitedMicros;
  private long pauseMicros;
  private int failures;

  ScriptCleanup(LoggedJob script, JobCalls calls) {
    this.calls = calls;
    if (script.cursor() instanceof Cursor cursor
        && cursor.turn() instanceof Turn turn
        && turn.intent() instanceof Blob inherited) {
      doubted.add(inherited);
    }
  }

  void failed(Blob intent, ErrorCode code) {
    if (code.fault() != ErrorCode.Fault.USER || code == ErrorCode.OUTCOME_UNKNOWN) {
      doubted.add(intent);
    }
  }

  /** Starts the next sweep. False if none is left. */
  boolean goOn(LoggedJob ended) {
    if (doubted.isEmpty()) {
      return false;
    }
    calls.runAfter(
        failures == 0 ? pauseMicros : Cleanup.pauseMicrosAfter(failures),
        new BlockingCall.SweepCatalog(ended.id(), ended.team(), List.copyOf(doubted)));
    return true;
  }

  void swept(BlockingCall.Result result) {
    if (result instanceof BlockingCall.Failed failed
        && failed.code().fault() == ErrorCode.Fault.ENVIRONMENT) {
      failures++;
      return;
    }
    failures = 0;
    waitedMicros += pauseMicros;
    pauseMicros =
        Math.min(
            Math.max(waitedMicros, SECOND_SWEEP_MICROS), Commit.LATE_CALL_MICROS - waitedMicros);
    if (pauseMicros <= 0) {
      doubted.clear();
    }
  }
}
