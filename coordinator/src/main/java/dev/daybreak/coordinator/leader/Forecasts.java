package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.JobState;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.Entry;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.scheduler.JobView;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says when each unfinished job will end. The scheduler knows that of the jobs that have plans. A
 * job that waits for others has none, since its input may not exist yet, so it is taken to need
 * what its last run did. With no such run it has no forecast, and nor has any job that comes after
 * it.
 *
 * <p>Invariant: the planner's guess alone never says that a deadline will be met. Until a job's
 * tasks have been timed, the only ground is its last run.
 */
final class Forecasts {
  private static final int MAX_LAST_RUNS = 10_000;

  /** Reckoning takes time for each job, so with many an answer is kept for a while. */
  private static final int JOBS_A_MILLISECOND = 100;

  private static final int LINKS_AS_ONE_JOB = 20;

  /**
   * When a job will end.
   *
   * @param known if not, it only cannot end sooner
   */
  record End(Instant at, boolean known) {
    End andAfter(End other) {
      return new End(at.isAfter(other.at) ? at : other.at, known && other.known);
    }
  }

  /** What makes two jobs runs of the same. The tables of one that has a name may move each day. */
  private record Kind(String team, @Nullable String name, String sql, List<String> tables) {
    static Kind of(LoggedJob job) {
      Submission asked = job.submission();
      List<String> tables =
          asked.name() != null
              ? List.of()
              : asked.tables().values().stream().map(TableDefinition::path).sorted().toList();
      return new Kind(job.team(), asked.name(), asked.sql(), tables);
    }
  }

  private final JobLog log;
  private final Map<String, JobRun> runs;
  private final Pool pool;

  /** The id of each kind's last success. */
  private final SequencedMap<Kind, String> lastRuns = new LinkedHashMap<>();

  private final Map<String, End> unplanned = new HashMap<>();
  private @Nullable Long reckonedMicros;
  private long reckonedLinks;

  Forecasts(JobLog log, Map<String, JobRun> runs, Pool pool) {
    this.log = log;
    this.runs = runs;
    this.pool = pool;
    log.jobs().values().forEach(this::ended);
  }

  void ended(LoggedJob job) {
    if (job.state() == JobState.SUCCEEDED) {
      lastRuns.putLast(Kind.of(job), job.id());
      if (lastRuns.size() > MAX_LAST_RUNS) {
        lastRuns.pollFirstEntry();
      }
    }
  }

  /** A history that has been forgotten must not be kept alive from here. */
  void forget() {
    lastRuns.values().removeIf(id -> !(log.find(id) instanceof LoggedJob job) || job.stripped());
  }

  End endOf(JobRun run, @Nullable JobView view, Moment now) {
    if (run.logged().ending() != null) {
      return new End(now.wall(), true);
    }
    if (run.trouble() != null || !run.logged().steps().isEmpty()) {
      return endOfPlanned(run, view, now);
    }
    if (reckonedMicros == null) {
      reckon(now);
    }
    return unplanned.getOrDefault(run.id(), new End(now.wall(), false));
  }

  private End endOfPlanned(JobRun run, @Nullable JobView view, Moment now) {
    Instant forecast =
        view == null || run.trouble() != null ? null : now.wallAtIfAny(view.forecastMicros());
    End scheduled = new End(requireNonNullElse(forecast, now.wall()), forecast != null);
    if ((view != null && !view.guessed()) || run.dueMicros() == null) {
      return scheduled;
    }
    if (run.figures().inheritedStanding(view) instanceof Entry.Standing earlier) {
      return scheduled.andAfter(new End(requireNonNullElse(earlier.lateEnd(), now.wall()), false));
    }
    return scheduled.andAfter(byLastRun(run, now));
  }

  /** What is left of its last run's time, by the share of that run's slot time that it has used. */
  private End byLastRun(JobRun run, Moment now) {
    double usedS = JobFigures.slotS(log.ledger().stagesOf(run.id())).used();
    return lastRun(run.logged()) instanceof LoggedJob last
            && last.ending() instanceof Ending was
            && usedS < was.slotS().used()
        ? new End(plus(now.wall(), tookS(last, was) * (1 - usedS / was.slotS().used())), true)
        : new End(now.wall(), false);
  }

  private static double tookS(LoggedJob job, Ending end) {
    return Duration.between(requireNonNullElse(job.startedAt(), end.at()), end.at()).toMillis()
        / 1e3;
  }

  /** How a job that has a plan stands. */
  Entry.Standing standingOf(JobRun run, @Nullable JobView view, Moment now) {
    Instant end = endOfPlanned(run, view, now).at();
    boolean late = run.deadline() instanceof Instant deadline && end.isAfter(deadline);
    return new Entry.Standing(
        run.id(), run.figures().progress(view), run.figures().slotWaitS(view), late ? end : null);
  }

  /** When every unfinished job will have ended; null if there is none, or that is not known. */
  @Nullable Instant endOfAll(Moment now) {
    End all = null;
    for (JobRun run : runs.values()) {
      if (run.logged().ending() == null) {
        End end = endOf(run, pool.job(run.id()), now);
        if (!end.known()) {
          return null;
        }
        all = all == null ? end : all.andAfter(end);
      }
    }
    return all == null ? null : all.at();
  }

  /** Call it after each of the leader's steps. */
  void age(Moment now) {
    if (reckonedMicros != null
        && now.micros() - reckonedMicros
            >= (runs.size() + reckonedLinks / LINKS_AS_ONE_JOB) / JOBS_A_MILLISECOND * 1000L) {
      reckonedMicros = null;
    }
  }

  private void reckon(Moment now) {
    reckonedMicros = now.micros();
    reckonedLinks = 0;
    unplanned.clear();
    int slots = pool.shape() instanceof PoolShape shape ? shape.slots() : 0;
    Map<String, End> ends = new HashMap<>();
    Map<String, End> teamsFree = new HashMap<>();
    End present = new End(now.wall(), true);
    double backlogS = 0;
    // Those with plans go first. Any other comes after only jobs that were submitted before it.
    List<JobRun> unfinished =
        runs.values().stream()
            .filter(run -> run.logged().ending() == null)
            .sorted(Comparator.comparing(run -> run.logged().steps().isEmpty()))
            .toList();
    for (JobRun run : unfinished) {
      LoggedJob job = run.logged();
      if (run.trouble() != null || !job.steps().isEmpty()) {
        End end = endOf(run, pool.job(run.id()), now);
        ends.put(run.id(), end);
        teamsFree.merge(job.team(), end, End::andAfter);
        continue;
      }
      reckonedLinks += job.submission().after().size();
      List<End> upstream =
          job.submission().after().stream().flatMap(id -> Stream.ofNullable(ends.get(id))).toList();
      End ready =
          upstream.isEmpty() && !run.isAdmitted()
              ? teamsFree.getOrDefault(job.team(), present)
              : upstream.stream().reduce(present, End::andAfter);
      End end = new End(ready.at(), false);
      if (slots > 0
          && lastRun(job) instanceof LoggedJob last
          && last.ending() instanceof Ending was) {
        double workS = was.slotS().used() / slots;
        backlogS += workS;
        end =
            new End(plus(ready.at(), Math.max(tookS(last, was), workS)), ready.known())
                .andAfter(new End(plus(now.wall(), backlogS), true));
      }
      ends.put(run.id(), end);
      unplanned.put(run.id(), end);
    }
  }

  private @Nullable LoggedJob lastRun(LoggedJob job) {
    return lastRuns.get(Kind.of(job)) instanceof String id ? log.find(id) : null;
  }

  private static Instant plus(Instant time, double seconds) {
    return time.plus(Duration.ofMillis((long) (seconds * 1e3)));
  }
}
