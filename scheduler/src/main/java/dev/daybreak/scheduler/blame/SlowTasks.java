package dev.daybreak.scheduler.blame;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import java.util.Locale;

/** Takes a worker out of use if task after task takes it far longer than it takes the others. */
public final class SlowTasks {
  /** A worker's latest tasks, for as long as they have been slow together. */
  public static final class Streak {
    private int tasks;
    private double micros;
    private double expectedMicros;
    private long diskMicrosBefore;
  }

  private final State state;
  private final Quarantine quarantine;

  public SlowTasks(State state, Quarantine quarantine) {
    this.state = state;
    this.quarantine = quarantine;
  }

  /**
   * Time at the store, on a shared core or behind peers' reads of its disk is load, and no fault.
   */
  public void finished(Attempt attempt, ToLeader.TaskFinished report) {
    StageState stage = attempt.stage;
    Worker worker = attempt.worker;
    if (stage.pace.tasks() < Tuning.SAMPLES || attempt.isWide()) {
      return;
    }
    double micros =
        (double) Math.min(attempt.coreMicros(state.now), report.slotMicros() - report.waitMicros());
    double expectedMicros = stage.micros(stage.splits.cost(attempt.range));
    Streak streak = worker.slowStreak;
    if (streak.tasks == 0) {
      streak.micros = 0;
      streak.expectedMicros = 0;
    }
    streak.micros += micros;
    streak.expectedMicros += expectedMicros;
    long diskMicros = worker.peerSpeed.allDiskMicros - streak.diskMicrosBefore;
    boolean slow =
        streak.micros - (double) diskMicros * worker.slots >= Tuning.FAR * streak.expectedMicros;
    streak.tasks = slow ? streak.tasks + (micros >= Tuning.FAR * expectedMicros ? 1 : 0) : 0;
    if (!slow) {
      streak.diskMicrosBefore = worker.peerSpeed.allDiskMicros;
    }
    if (streak.tasks >= Tuning.SAMPLES * (worker.slots + 1)
        && streak.micros >= (double) Tuning.STALE_MICROS * worker.slots) {
      streak.tasks = 0;
      String reason =
          String.format(
              Locale.ROOT,
              "its tasks take %.0f times as long as other workers' do",
              streak.micros / streak.expectedMicros);
      quarantine.impose(worker, reason, Tuning.RETURN_MICROS);
    }
  }
}
