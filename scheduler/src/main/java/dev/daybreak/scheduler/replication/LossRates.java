package dev.daybreak.scheduler.replication;

import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.Micros;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayDeque;
import java.util.Deque;

/** Estimates how often a worker goes without notice, for spot machines and steady ones apart. */
final class LossRates {
  private record Loss(Worker worker, long atMicros) {}

  /** The latest losses of one class of machine. There was no other since {@code watchedSince}. */
  private static final class History {
    final Deque<Loss> losses = new ArrayDeque<>();
    long watchedSince;
  }

  private final State state;
  private final History spot = new History();
  private final History steady = new History();
  private boolean presumesLoss;

  LossRates(State state) {
    this.state = state;
    spot.watchedSince = state.now;
    steady.watchedSince = state.now;
  }

  /** Says whether it is news. A zone that goes at once is one event, and no steady rate. */
  boolean tryCount(Worker worker) {
    History history = historyOf(worker.peer.spot());
    for (Loss earlier : history.losses) {
      if (earlier.worker.peer.sharesRackWith(worker.peer)
          && state.now - earlier.atMicros < Tuning.RETRY_MICROS) {
        return false;
      }
    }
    history.losses.add(new Loss(worker, state.now));
    if (history.losses.size() > Tuning.SAMPLES) {
      history.watchedSince = history.losses.removeFirst().atMicros;
    }
    return true;
  }

  /**
   * A new leader does not know what the last one saw. A job that is short of disk deletes what it
   * has read unless losses are likely, so for its sake the change itself counts as one.
   */
  void review() {
    presumesLoss =
        state.jobs.all().stream()
            .anyMatch(job -> job.inherited && state.jobs.lookahead.isOverBudget(job));
  }

  void returned(Worker worker) {
    historyOf(worker.peer.spot()).losses.removeIf(loss -> loss.worker == worker);
  }

  /** It rises with the first loss, so it suits only what is weighed against a cost. */
  double perMicro(Worker worker) {
    return Math.max(assumed(worker.peer.spot()), seen(worker.peer.spot()));
  }

  /** Whether a machine like it may well go before the next checkpoint is due. */
  boolean isOftenLost(Worker worker) {
    return perMicro(worker) * Tuning.CHECKPOINT_MICROS >= Tuning.MINOR;
  }

  private double assumed(boolean isSpot) {
    return state.tuning.lossesPerWorkerHour() * (isSpot ? Tuning.SPOT_LOSSES : 1) / Micros.HOUR;
  }

  private double seen(boolean isSpot) {
    History history = historyOf(isSpot);
    int workers = isSpot ? state.pool.spotWorkers : state.pool.live.size() - state.pool.spotWorkers;
    double watched = Math.max(Micros.MINUTE, state.now - history.watchedSince);
    return Math.max(history.losses.size(), presumesLoss ? 1 : 0) / watched / Math.max(1, workers);
  }

  private History historyOf(boolean isSpot) {
    return isSpot ? spot : steady;
  }
}
