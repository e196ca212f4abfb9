package dev.daybreak.scheduler;

import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Makes room on a worker whose disk is full.
 *
 * <p>Invariant: a job's runs are evicted only for a job that ranks above it, so the highest always
 * gets on.
 */
final class DiskPressure {
  private static final long KEEP_OFF_MICROS = 5 * Micros.SECOND;

  /** How long a job must find every disk full of nothing but itself before it is given up. */
  private static final long PATIENCE_MICROS = Micros.MINUTE;

  private final State state;
  private final Runs runs;
  private final Bench bench;

  DiskPressure(State state, Runs runs, Bench bench) {
    this.bench = bench;
    this.state = state;
    this.runs = runs;
  }

  /** Acts on a task of the job that found the disk full. Returns false if it can never fit. */
  boolean relieve(Worker worker, Job job) {
    List<Run> spare =
        worker.runs.stream().filter(run -> !run.needed() || run.holders.size() > 1).toList();
    if (!spare.isEmpty()) {
      runs.drop(worker, spare);
      return true;
    }
    Optional<Job> lowest = worker.runs.stream().map(run -> run.stage.job).max(Job.BY_RANK);
    if (lowest.isPresent() && Job.BY_RANK.compare(lowest.get(), job) > 0) {
      Job victim = lowest.get();
      runs.drop(worker, worker.runs.stream().filter(run -> run.stage.job == victim).toList());
      keepOff(worker, victim);
      return true;
    }
    if (worker.runs.isEmpty()) {
      bench.bench(worker, "its disk is full, and not of runs");
    }
    keepOff(worker, job);
    if (state.pool.usable.stream().noneMatch(other -> job.mayUse(other, state.now))) {
      // A worker with faults is better than none with room.
      bench.releaseOne();
    }
    return !hopeless(job);
  }

  private void keepOff(Worker worker, Job job) {
    job.diskFullUntil.put(worker, state.now + KEEP_OFF_MICROS);
    job.crew.remove(worker);
  }

  private boolean hopeless(Job job) {
    if (Collections.min(state.jobs.all(), Job.BY_RANK) != job) {
      job.diskFullSince = null;
      return false;
    }
    if (job.diskFullSince == null) {
      job.diskFullSince = state.now;
    }
    // A worker that was full only at first may since have been at work on a long task.
    long lately = job.diskFullSince + PATIENCE_MICROS / 2 + KEEP_OFF_MICROS;
    return state.now - job.diskFullSince >= PATIENCE_MICROS
        && state.pool.live.stream()
            .allMatch(
                w ->
                    w.member.draining
                        || job.diskFullUntil.getOrDefault(w, Long.MIN_VALUE) >= lately);
  }
}
