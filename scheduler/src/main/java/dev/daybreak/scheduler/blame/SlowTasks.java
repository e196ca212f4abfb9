package dev.daybreak.scheduler.blame;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.lineage.Attempt;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Finds the workers that task after task takes far longer than it takes the others, for {@link
 * GreyFailures}.
 */
public final class SlowTasks {
  /** A worker's latest tasks, for as long as they have been slow together. */
  private static final class Streak {
    int tasks;
    double micros;
    double expectedMicros;
    long diskMicrosBefore;
  }

  private final Map<Worker, Streak> streaks = new LinkedHashMap<>();

  SlowTasks() {}

  /**
   * Time at the store, on a shared core or behind peers' reads of its disk is load, and no fault.
   */
  public void finished(Attempt attempt, ToLeader.TaskFinished report, long now) {
    StageState stage = attempt.stage;
    Worker worker = attempt.worker;
    if (stage.pace.tasks() < Tuning.SAMPLES || attempt.isWide()) {
      return;
    }
    double micros =
        (double) Math.min(attempt.coreMicros(now), report.slotMicros() - report.waitMicros());
    double expectedMicros = stage.micros(stage.splits.cost(attempt.range));
    Streak streak = streaks.computeIfAbsent(worker, _ -> new Streak());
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
  }

  List<Symptom> symptoms() {
    streaks.keySet().removeIf(worker -> !worker.live);
    List<Symptom> symptoms = new ArrayList<>();
    streaks.forEach(
        (worker, streak) -> {
          if (streak.tasks >= Tuning.SAMPLES * (worker.slots + 1)
              && streak.micros >= (double) Tuning.STALE_MICROS * worker.slots) {
            String text =
                String.format(
                    Locale.ROOT,
                    "its tasks take %.0f times as long as other workers' do",
                    streak.micros / streak.expectedMicros);
            symptoms.add(new Symptom(worker, text, 0, 1, true));
          }
        });
    return symptoms;
  }

  /** Only new tasks can show whether it is still slow. */
  void forget(Worker worker) {
    if (streaks.get(worker) instanceof Streak streak) {
      streak.tasks = 0;
    }
  }
}
