package dev.daybreak.scheduler.membership;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps tasks from a few workers that have only just started, if the rest will soon end the work
 * without them. A cold JVM that must greet 220 peers takes 5 s over a task of 0.5 s, and the job
 * waits for it at the barrier: journal/cold-replacements.md.
 *
 * <p>Invariant: this is no different from the worker having joined later, by {@link
 * Tuning#RETURN_MICROS} at most.
 */
public final class Newcomers {
  private final State state;
  private final Introductions introductions;

  /** The workers that are held back, and when each was started. */
  private final Map<Worker, Long> held = new LinkedHashMap<>();

  /** Those that come while others are starting cold add no wait of their own. */
  private long openUntilMicros = Long.MIN_VALUE;

  public Newcomers(State state, Introductions introductions) {
    this.state = state;
    this.introductions = introductions;
  }

  /** A process that no leader has pinged is new, and needs no meter to say so. */
  public void registered(Worker worker, ToLeader.Register register) {
    if (register.poolSize() == 0) {
      consider(worker, 0);
    }
  }

  /** An earlier leader may have held it back. */
  public void metered(Worker worker, ToLeader.Metered measured) {
    if (measured.slotMicros() == 0 && measured.upMicros() < Tuning.RETURN_MICROS) {
      consider(worker, measured.upMicros());
    }
  }

  private void consider(Worker worker, long upMicros) {
    if (worker.jobs.isEmpty() && !worker.warmingUp && !state.jobs.all().isEmpty()) {
      held.put(worker, state.now - upMicros);
      worker.warmingUp = true;
      state.pool.statusChanged(worker);
      introductions.introduce(worker);
    }
  }

  /**
   * Lets in those that are needed. Call it before each placement, once the pool has registered.
   *
   * @param backlogMicros the slot time that all jobs are expected to need yet
   */
  public void review(double backlogMicros) {
    held.keySet().removeIf(worker -> !worker.live);
    if (!held.isEmpty() && areNeeded(backlogMicros)) {
      openUntilMicros = state.now + Tuning.COLD_START_MICROS;
    }
    for (Worker worker : List.copyOf(held.keySet())) {
      if (state.now < openUntilMicros
          || state.now - held.getOrDefault(worker, 0L) >= Tuning.RETURN_MICROS) {
        held.remove(worker);
        worker.warmingUp = false;
        state.pool.statusChanged(worker);
      }
    }
  }

  private boolean areNeeded(double backlogMicros) {
    Pool pool = state.pool;
    double share = held.keySet().stream().mapToDouble(w -> w.slots).sum() / pool.slots();
    long coldMicros = Tuning.COLD_START_MICROS + Tuning.COLD_PEER_MICROS * pool.usable.size();
    return state.jobs.all().isEmpty()
        || share > Tuning.SIGNIFICANT
        || share * backlogMicros / pool.slots() >= Tuning.MINOR * (double) coldMicros
        || hasWaitedForSlots(coldMicros)
        || !isPoolWarm();
  }

  /** The backlog is only an estimate. */
  private boolean hasWaitedForSlots(long micros) {
    return state.jobs.runnable.stream()
            .limit(Tuning.JOBS_SURVEYED)
            .flatMap(job -> job.runnable.stream())
            .anyMatch(
                stage ->
                    stage.splits.pendingCost() > 0 && state.now - stage.lastHandedMicros >= micros)
        && state.pool.usable.stream().allMatch(worker -> worker.active >= worker.slots);
  }

  /** The workers of a pool that is starting are all equally cold. */
  private boolean isPoolWarm() {
    long working = state.pool.usable.stream().filter(worker -> !worker.jobs.isEmpty()).count();
    return 2 * working > state.pool.usable.size();
  }
}
