package dev.daybreak.coordinator.leader;

import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.scheduler.PoolView;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures how much of the pool's time a second of a task really takes. Slots also stand empty at
 * barriers and while tasks fetch, so a night lasts longer than its slot time divided by the slots.
 * Slots that no job could have used, as beside one long task, do not count.
 */
final class PoolOverhead {
  private static final long EVERY_MICROS = 500_000;
  private static final double MOST = 3;

  /** Slot time under this leader. */
  private record Totals(double wantedMicros, double busyMicros) {}

  private final Pool pool;
  private final Map<String, Totals> atStart = new HashMap<>();
  private Totals totals = new Totals(0, 0);
  private long sampledMicros;
  private long idleMicros;

  PoolOverhead(Pool pool) {
    this.pool = pool;
  }

  /** Only a job's first call counts. */
  void started(String job, Moment now) {
    if (atStart.isEmpty()) {
      sampledMicros = now.micros();
      idleMicros = pool.view().idleMicros();
    }
    atStart.putIfAbsent(job, totals);
  }

  void sampleIfDue(Moment now) {
    long micros = now.micros() - sampledMicros;
    if (atStart.isEmpty() || micros < EVERY_MICROS) {
      return;
    }
    PoolView view = pool.view();
    double slots = pool.shape() instanceof PoolShape shape ? shape.slots() : 0;
    double busy = Math.max(0, slots * micros - (view.idleMicros() - idleMicros));
    double wanted = Math.max(busy, Math.min(slots, view.wantedSlots()) * micros);
    totals = new Totals(totals.wantedMicros() + wanted, totals.busyMicros() + busy);
    sampledMicros = now.micros();
    idleMicros = view.idleMicros();
  }

  /** The factor since the job started, from 1 up. */
  double during(String job) {
    Totals before = atStart.getOrDefault(job, totals);
    double busy = totals.busyMicros() - before.busyMicros();
    return busy > 0 ? Math.min(MOST, (totals.wantedMicros() - before.wantedMicros()) / busy) : 1;
  }

  void ended(String job) {
    atStart.remove(job);
  }
}
