package dev.daybreak.scheduler.blame;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Attempts;
import java.util.List;

/**
 * Stops a split that runs alone, if such splits leave other jobs no worker, and stops the tasks
 * that keep one from starting.
 *
 * <p>Invariant: whichever is stopped may last twice as long at its next try, so each ends in the
 * end.
 */
public final class LoneLeases {
  private final State state;
  private final Attempts attempts;
  private long nextStop = Long.MIN_VALUE;

  public LoneLeases(State state, Attempts attempts) {
    this.state = state;
    this.attempts = attempts;
  }

  public void review() {
    for (Attempt attempt : attempts.all()) {
      if (attempt.alone && attempt.queued()) {
        makeWayFor(attempt);
      }
    }
    if (state.now >= nextStop && state.pool.usable.stream().allMatch(worker -> worker.alone > 0)) {
      state.pool.usable.stream()
          .flatMap(worker -> worker.attempts.stream())
          .filter(this::isOverdue)
          .findFirst()
          .ifPresent(this::stop);
    }
  }

  private void makeWayFor(Attempt lone) {
    long waited = state.now - lone.sinceMicros;
    if (waited < Tuning.STALE_MICROS) {
      return;
    }
    List<Attempt> inTheWay = lone.worker.attempts.stream().filter(other -> other.started).toList();
    inTheWay.stream().filter(LoneLeases::runsElsewhereToo).forEach(attempts::cancel);
    List<Attempt> left = inTheWay.stream().filter(other -> !other.cancelled).toList();
    if (left.stream().allMatch(other -> waited >= other.stage.suspects.graceMicros)) {
      for (Attempt other : left) {
        other.stage.suspects.graceMicros = 2 * waited;
        attempts.cancel(other);
      }
    }
    // A task that hangs cannot be stopped, so another worker may try the split too.
    if (inTheWay.stream()
        .anyMatch(
            other ->
                other.cancelled && state.now - other.cancelledMicros >= Tuning.RETURN_MICROS)) {
      attempts.writeOff(lone);
    }
  }

  /** A twin that has been written off may be hung. */
  private static boolean runsElsewhereToo(Attempt attempt) {
    return attempt.stage.attempts.stream()
        .anyMatch(
            twin ->
                twin.worker != attempt.worker
                    && twin.started
                    && !twin.writtenOff
                    && twin.range.contains(attempt.range));
  }

  private boolean isOverdue(Attempt attempt) {
    return attempt.alone
        && !attempt.cancelled
        && state.now - attempt.sinceMicros >= attempt.stage.suspects.leaseMicros
        && state.jobs.runnable.stream()
            .anyMatch(job -> job != attempt.job() && job.mayGrow(state.now));
  }

  private void stop(Attempt attempt) {
    attempt.stage.suspects.leaseMicros = 2 * (state.now - attempt.sinceMicros);
    nextStop = state.now + Tuning.RETRY_MICROS;
    attempt.job().pause(nextStop);
    attempts.cancel(attempt);
  }
}
