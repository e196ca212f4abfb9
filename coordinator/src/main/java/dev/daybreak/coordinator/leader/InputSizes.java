package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The sizes of the tables of jobs that wait for others, as far as those tables exist. They are
 * looked up once, one job at a time, and only for a job that has a deadline and a last run.
 */
final class InputSizes {
  private static final long PAUSE_MICROS = 250_000;

  private final JobLog log;
  private final Map<String, JobRun> runs;
  private final LastRuns lastRuns;
  private final Map<String, Map<String, Long>> byJob = new HashMap<>();
  private long dueMicros = Long.MIN_VALUE;

  InputSizes(JobLog log, Map<String, JobRun> runs, LastRuns lastRuns) {
    this.log = log;
    this.runs = runs;
    this.lastRuns = lastRuns;
  }

  /** By table. */
  Map<String, Long> of(JobRun run) {
    return run.staging() instanceof Staging plan
        ? plan.tableBytes()
        : byJob.getOrDefault(run.id(), Map.of());
  }

  /** The call to make now, if any. */
  Optional<BlockingCall> due(Moment now) {
    if (now.micros() < dueMicros) {
      return Optional.empty();
    }
    Optional<JobRun> next = runs.values().stream().filter(this::isWanted).findFirst();
    dueMicros = next.isPresent() ? Long.MAX_VALUE : now.micros() + PAUSE_MICROS;
    return next.map(JobRun::logged)
        .map(
            job ->
                new BlockingCall.Size(
                    job.id(),
                    job.submission(),
                    job.submitted().confined() ? log.settings().grantsOf(job.team()) : null));
  }

  private boolean isWanted(JobRun run) {
    LoggedJob job = run.logged();
    return job.ending() == null
        && !run.isAdmitted()
        && run.deadline() != null
        && !byJob.containsKey(run.id())
        && lastRuns.of(job) != null;
  }

  void done(String job, BlockingCall.Result result, Moment now) {
    dueMicros = now.micros() + runs.size();
    if (log.find(job) instanceof LoggedJob logged && logged.ending() == null) {
      byJob.put(job, result instanceof BlockingCall.Sized(var bytes) ? bytes : Map.of());
    }
  }

  void ended(String job) {
    byJob.remove(job);
  }
}
