package dev.daybreak.coordinator.leader;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Cursor;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows how much each unfinished job reads. Where that takes a {@link Lookahead}, as for a script
 * or a job that waits, it asks for one if the job has a deadline and a last run, and again as
 * tables may change.
 */
final class InputSizes {
  private static final int AT_ONCE = 4;

  /** Looking through the jobs takes a small part of this. */
  private static final long MICROS_A_JOB = 100;

  /** A measure is good for this part of the time that is left until the job's deadline. */
  private static final double GOOD_FOR = 0.01;

  private static final long GOOD_AT_LEAST_MICROS = 2_000_000;

  /** Measuring again takes at most a part in this many of the time. */
  private static final long REST = 10;

  /**
   * One job's last measure.
   *
   * @param sizes by statement; null until one has succeeded
   * @param progress how far the job had got. It is measured again once that changes
   * @param blind see {@link InputSize#isBlindBeside}
   */
  private record Measure(
      @Nullable Map<Integer, InputSize> sizes, boolean blind, long progress, long atMicros) {}

  private final JobLog log;
  private final Map<String, JobRun> runs;
  private final LastRuns lastRuns;
  private final Map<String, Measure> measures = new HashMap<>();
  private final Map<String, Measure> underWay = new HashMap<>();
  private long lookMicros = Long.MIN_VALUE;
  private long restedMicros = Long.MIN_VALUE;

  InputSizes(JobLog log, Map<String, JobRun> runs, LastRuns lastRuns) {
    this.log = log;
    this.runs = runs;
    this.lastRuns = lastRuns;
  }

  /** Of a query, by its plan or else by the last measure of it or of its script. */
  InputSize of(JobRun run) {
    if (run.staging() instanceof Staging plan) {
      return plan.inputSize();
    }
    LoggedJob job = run.logged();
    return job.parent() instanceof String id
            && log.find(id) instanceof LoggedJob script
            && script.cursor() instanceof Cursor cursor
        ? ahead(id).getOrDefault(cursor.done(), InputSize.NONE)
        : ahead(job.id()).getOrDefault(0, InputSize.NONE);
  }

  /** By statement, as they were last measured. */
  Map<Integer, InputSize> ahead(String job) {
    return measures.get(job) instanceof Measure last
        ? requireNonNullElse(last.sizes(), Map.of())
        : Map.of();
  }

  /** Whether a deadline rests on sizes that nobody has looked at yet, or that nobody can tell. */
  boolean isUnmeasured(JobRun run) {
    String measured = requireNonNullElse(run.logged().parent(), run.id());
    return run.deadline() != null
        && run.staging() == null
        && !(measures.get(measured) instanceof Measure last
            && last.sizes() != null
            && !last.blind());
  }

  private boolean isBlind(LoggedJob job, Map<Integer, InputSize> sizes) {
    Map<Integer, InputSize> then =
        lastRuns.ofScript(job) instanceof LastScript script
            ? script.inputs()
            : lastRuns.of(job) instanceof LastRun query ? Map.of(0, query.input()) : Map.of();
    return sizes.entrySet().stream()
        .anyMatch(
            size ->
                size.getValue().isBlindBeside(then.getOrDefault(size.getKey(), InputSize.NONE)));
  }

  /** The calls to make now. Jobs that were never measured come first. */
  List<BlockingCall> due(Moment now) {
    if (now.micros() < lookMicros || underWay.size() >= AT_ONCE) {
      return List.of();
    }
    lookMicros = now.micros() + MICROS_A_JOB * runs.size();
    List<JobRun> wanted = runs.values().stream().filter(this::isWanted).toList();
    Optional<JobRun> stalest =
        now.micros() < restedMicros || underWay.values().stream().anyMatch(m -> m.sizes() != null)
            ? Optional.empty()
            : wanted.stream()
                .filter(run -> isStale(run, now))
                .min(comparingLong(run -> requireNonNull(measures.get(run.id())).atMicros()));
    return Stream.concat(
            wanted.stream().filter(run -> !measures.containsKey(run.id())), stalest.stream())
        .limit(AT_ONCE - underWay.size())
        .toList()
        .stream()
        .map(run -> begin(run, now))
        .toList();
  }

  private boolean isWanted(JobRun run) {
    if (run.deadline() == null || run.staging() != null || underWay.containsKey(run.id())) {
      return false;
    }
    LoggedJob job = run.logged();
    return job.ending() == null
        && (run instanceof ScriptRun
            ? lastRuns.ofScript(job) != null
            : !run.isAdmitted() && job.parent() == null && lastRuns.of(job) != null);
  }

  private boolean isStale(JobRun run, Moment now) {
    if (!(measures.get(run.id()) instanceof Measure last)) {
      return false;
    }
    Duration left = Duration.between(now.wall(), requireNonNull(run.deadline()));
    double leftS = (double) left.abs().toSeconds();
    double goodMicros = last.sizes() == null ? 0 : GOOD_FOR * leftS * 1e6;
    return last.progress() != progressOf(run.logged())
        || now.micros() - last.atMicros() >= Math.max(GOOD_AT_LEAST_MICROS, goodMicros);
  }

  private long progressOf(LoggedJob job) {
    return (job.cursor() instanceof Cursor cursor ? cursor.turns().size() : 0)
        - awaitedBy(job).count();
  }

  private Stream<LoggedJob> awaitedBy(LoggedJob job) {
    return job.submission().after().stream()
        .flatMap(id -> Stream.ofNullable(log.find(id)))
        .filter(other -> other.ending() == null);
  }

  private BlockingCall begin(JobRun run, Moment now) {
    LoggedJob job = run.logged();
    Map<Integer, InputSize> known =
        measures.get(job.id()) instanceof Measure last ? last.sizes() : null;
    underWay.put(job.id(), new Measure(known, false, progressOf(job), now.micros()));
    Change.Submitted.Script start = job.submitted().script();
    Cursor cursor = job.cursor();
    return new BlockingCall.Size(
        job.submitted(),
        log.settings().tablesOf(job.team()),
        run.grantsOf(job),
        cursor != null && cursor.session() != null
            ? cursor.session()
            : start == null ? null : start.session(),
        start == null || cursor == null ? 0 : Math.max(start.from(), cursor.done()),
        lastRuns.ofScript(job) instanceof LastScript last
            ? last.tablesRead()
            : Map.<Integer, Set<String>>of(),
        awaitedBy(job).map(LoggedJob::output).toList(),
        start == null ? job.submitted().at() : now.wall());
  }

  void done(String job, BlockingCall.Result result, Moment now) {
    Measure begun = requireNonNull(underWay.remove(job));
    if (measures.containsKey(job)) {
      restedMicros = now.micros() + REST * (now.micros() - begun.atMicros());
    }
    lookMicros = Math.min(lookMicros, now.micros() + runs.size());
    if (log.find(job) instanceof LoggedJob logged && logged.ending() == null) {
      var sizes = result instanceof BlockingCall.Sized(var found) ? found : begun.sizes();
      measures.put(
          job,
          new Measure(
              sizes, sizes != null && isBlind(logged, sizes), begun.progress(), now.micros()));
    }
  }

  void ended(String job) {
    measures.remove(job);
  }
}
