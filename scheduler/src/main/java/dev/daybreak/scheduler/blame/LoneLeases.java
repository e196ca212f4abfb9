package dev.daybreak.scheduler.blame;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.Attempts;

/**
 * Stops a split that runs alone, if such splits leave other jobs no worker.
 *
 * <p>Invariant: its next try may last twice as long, so it ends or crashes alone in the end.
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
    if (state.now >= nextStop && state.pool.usable.stream().allMatch(worker -> worker.alone > 0)) {
      state.pool.usable.stream()
          .flatMap(worker -> worker.attempts.stream())
          .filter(this::isOverdue)
          .findFirst()
          .ifPresent(this::stop);
    }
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
