package dev.daybreak.scheduler;

import java.util.ArrayDeque;
import java.util.Deque;

/** Gives a second copy to the runs whose loss is expected to cost more than copying them. */
final class Protection {
  /** The number of latest losses from which the rate of loss is judged. */
  private static final int LOSSES_REMEMBERED = 4;

  /** What a copy costs however small the run is. */
  private static final long COPY_MICROS = 2 * Micros.MILLI;

  private final State state;
  private final Ranking ranking;
  private final Copies copies;
  private final Deque<Long> lossTimes = new ArrayDeque<>();

  Protection(State state, Ranking ranking, Copies copies) {
    this.state = state;
    this.ranking = ranking;
    this.copies = copies;
  }

  void workerLost() {
    lossTimes.add(state.now);
    if (lossTimes.size() > LOSSES_REMEMBERED) {
      lossTimes.removeFirst();
    }
  }

  /** Call when a run is made, and when it loses a holder. */
  void consider(Run run) {
    boolean worthIt =
        chanceOfLoss(run.stage.job) * lossMicros(run)
            > COPY_MICROS + state.policy.moveMicros((double) run.bytes);
    if (worthIt && run.holders.size() == 1 && run.needed()) {
      copies.enqueue(run);
    }
  }

  /** A run is taken to be needed for half of the time that its job has left. */
  private double chanceOfLoss(Job job) {
    double perMicro = state.policy.lossesPerWorkerHour() / Micros.HOUR;
    if (lossTimes.size() == LOSSES_REMEMBERED) {
      // A minute at least, so that a rack that goes at once is not taken for a steady rate.
      double window = Math.max(Micros.MINUTE, state.now - lossTimes.getFirst());
      perMicro = Math.max(perMicro, (LOSSES_REMEMBERED - 1) / window / state.pool.live.size());
    }
    return Math.min(1, perMicro * Math.max(0, job.forecastMicros - state.now) / 2);
  }

  /**
   * The slot time that losing the run would cost: making it and its lost inputs again, and its part
   * of the crew's wait for that, as far as no other job would use those slots.
   */
  private double lossMicros(Run run) {
    StageState stage = run.stage;
    Job job = stage.job;
    double redo = stage.micros(stage.splits.cost(run.range));
    double crewSlots = job.crew.width() * state.pool.slotsPerWorker();
    double splitsPerWorker = Math.max(1, (double) stage.splits.count() / job.crew.width());
    double unfilled = job.remainingMicros / Math.max(1, ranking.backlogMicros());
    return stage.depth * redo * (1 + unfilled * unfilled * crewSlots / splitsPerWorker);
  }
}
