package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.MapMaker;
import dev.daybreak.api.DeadlineState;
import dev.daybreak.api.JobDetail;
import dev.daybreak.api.JobProfile;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.Outlook;
import dev.daybreak.api.PoolEvent;
import dev.daybreak.api.PoolStatus;
import dev.daybreak.api.SlotSeconds;
import dev.daybreak.api.StageProfile;
import dev.daybreak.coordinator.log.Action;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Cursor;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Tally;
import dev.daybreak.coordinator.log.Turn;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.scheduler.JobView;
import dev.daybreak.scheduler.PoolView;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's state, as the API's records. Use it only between the leader's steps. */
public final class Reports {
  private static final int MAX_REASON_LENGTH = 4000;

  private static final int MAX_PROFILE_BYTES = 256 << 10;
  private static final int MAX_JOBS_OF_EVENT = 10;
  private static final int EARLIER_RUNS = 7;

  private record Spent(JobDetail.Time time, List<JobProfile.Redo> redone, SlotUse slots) {}

  /** Kept as long as the history has the end, since a script's page asks for all each second. */
  private static final Map<Ending, Spent> SPENT = new MapMaker().weakKeys().makeMap();

  private final JobLog log;
  private final Map<String, JobRun> runs;
  private final Admission admission;
  private final PlanMemory plans;
  private final Pool pool;
  private final Forecasts forecasts;
  private final WitnessedFigures shown;
  private final Moment now;

  /** By id. One of a job with many stages is costly, and many may ask for it. */
  private final Map<String, JobStatus> statuses = new HashMap<>();

  /** Kept, since it takes a look at every worker. */
  private @Nullable Boolean awaitsWorkers;

  Reports(
      JobLog log,
      Map<String, JobRun> runs,
      Admission admission,
      PlanMemory plans,
      Pool pool,
      Forecasts forecasts,
      WitnessedFigures shown,
      Moment now) {
    this.log = log;
    this.runs = runs;
    this.admission = admission;
    this.plans = plans;
    this.pool = pool;
    this.forecasts = forecasts;
    this.shown = shown;
    this.now = now;
  }

  /** The leader's log, which must only be read. */
  public JobLog log() {
    return log;
  }

  /** The job's state, leaving out a commit or an end that an old disk could still undo. */
  public JobState state(LoggedJob job) {
    JobRun run = runs.get(job.id());
    if (run == null || run.endStands() || (job.ending() == null && !job.upload().committing())) {
      return job.state();
    }
    return run.commitStands() ? JobState.COMMITTING : JobState.RUNNING;
  }

  /** Whether there is no more to wait for: the job has ended, or there is none. */
  public boolean isOver(String id) {
    LoggedJob job = log.find(id);
    return job == null || state(job).ended();
  }

  public JobStatus status(LoggedJob job) {
    // A script's status asks for those of its jobs, which computeIfAbsent does not allow.
    if (statuses.get(job.id()) instanceof JobStatus known) {
      return known;
    }
    JobStatus status = workOutStatus(job);
    statuses.put(job.id(), status);
    return status;
  }

  private JobStatus workOutStatus(LoggedJob job) {
    JobState state = state(job);
    Ending ending = job.ending();
    if (ending != null && state.ended()) {
      return new JobStatus(
          job.id(),
          job.submission().name(),
          job.team(),
          state,
          ending.reason(),
          ending.code() == null ? null : ending.code().name(),
          null,
          job.output(),
          job.submitted().at(),
          job.startedAt(),
          ending.at(),
          job.submission().deadline(),
          DeadlineState.ofEnded(job.submission().deadline(), state, ending.at()),
          null,
          false,
          state == JobState.SUCCEEDED
              ? 1
              : (double) ending.splitsDone() / Math.max(1, ending.splits()),
          ending.splits(),
          ending.splitsDone(),
          0,
          ending.slotS(),
          ending.setAside());
    }
    JobRun run = requireNonNull(runs.get(job.id()));
    JobView view = pool.job(job.id());
    JobTotals totals = totalsOf(run, view);
    Forecasts.End end = forecasts.endOf(run, view, now);
    return new JobStatus(
        job.id(),
        job.submission().name(),
        job.team(),
        state,
        totals.waitingFor(),
        null,
        admission.firstUnfinishedUpstream(run).orElse(null),
        job.output(),
        job.submitted().at(),
        job.startedAt(),
        null,
        run.deadline(),
        DeadlineState.ofUnfinished(run.deadline(), now.wall(), end.at(), end.known()),
        end.known() ? end.at() : null,
        view != null && view.overrunning(),
        totals.progress(),
        totals.splits(),
        totals.splitsDone(),
        totals.tasksRunning(),
        totals.slotS(),
        totals.setAside());
  }

  private JobTotals totalsOf(JobRun run, @Nullable JobView view) {
    if (run.logged().cursor() instanceof Cursor cursor) {
      boolean ownWait = !run.isAdmitted() || run.trouble() != null;
      return ScriptReports.totals(
          run.logged(), cursor, ownWait ? waitingFor(run, view) : null, this);
    }
    List<StageProfile> stages = needed(Profiles.of(run, view, pool, now));
    return new JobTotals(
        stages.stream().mapToLong(StageProfile::splits).sum(),
        stages.stream().mapToLong(StageProfile::splitsDone).sum(),
        stages.stream().mapToInt(StageProfile::tasksRunning).sum(),
        shown.of(run.id()).slotS(),
        shown.of(run.id()).progress(),
        waitingFor(run, view),
        JobTotals.setAsideIn(stages));
  }

  private static List<StageProfile> needed(JobProfile profile) {
    return profile.stages().stream()
        .filter(stage -> stage.state() != StageProfile.State.SKIPPED)
        .toList();
  }

  private @Nullable String waitingFor(JobRun run, @Nullable JobView view) {
    if (run.trouble() != null) {
      return "Trying again: " + run.trouble();
    }
    if (!run.isAdmitted()) {
      return admission.reason(run);
    }
    if (plans.keepsWaiting(run)) {
      return "Queued: the leader has no room for its plan until other jobs end.";
    }
    if (run.staging() == null && !run.logged().steps().isEmpty() && run.logged().ending() == null) {
      return "The new leader is reading its plan.";
    }
    if (run.logged().upload().publishable()) {
      return null;
    }
    if (pool.shape() == null) {
      return awaitsWorkers()
          ? "Waiting for workers to report to the new leader."
          : "Waiting for workers to join.";
    }
    return view == null ? null : view.waitingFor();
  }

  private boolean awaitsWorkers() {
    if (awaitsWorkers == null) {
      awaitsWorkers = pool.awaitsWorkers();
    }
    return awaitsWorkers;
  }

  public JobDetail detail(LoggedJob job) {
    JobProfile profile = profileOf(job);
    Map<Integer, Double> statementS = new TreeMap<>();
    SlotUse slots = SlotUse.of(profile, endOf(job));
    if (job.cursor() instanceof Cursor cursor) {
      List<JobProfile.Redo> redone = new ArrayList<>();
      double slotWaitS = 0;
      for (Turn turn : cursor.turns()) {
        for (String id : turn.jobs()) {
          if (log.find(id) instanceof LoggedJob part) {
            Spent spent = spentBy(part);
            redone.addAll(spent.redone());
            slots = slots.plus(spent.slots());
            slotWaitS += spent.time().slotWaitS();
            statementS.merge(turn.statement() + 1, spent.time().runningS(), Double::sum);
          }
        }
      }
      profile = new JobProfile(profile.plan(), List.of(), redone, slotWaitS);
    }
    List<JobStatus> after = upstreamOf(job).map(this::status).toList();
    JobDetail.Time time = timeOf(job, profile);
    List<JobDetail.Run> all =
        Stream.concat(Stream.of(job), forecasts.lastRuns.before(job, EARLIER_RUNS).stream())
            .map(this::runOf)
            .toList();
    List<String> findings = Findings.of(time, profile, status(job), statementS, slots, all);
    return new JobDetail(
        status(job),
        job.submission(),
        profile,
        after,
        time,
        findings,
        List.of(),
        job.parent(),
        all,
        job.tablesUsedBefore(Integer.MAX_VALUE));
  }

  private JobDetail.Run runOf(LoggedJob job) {
    Instant at = job.submitted().at();
    double tookS = secondsBetween(at, endOf(job)) - spentBy(job).time().upstreamS();
    return new JobDetail.Run(job.id(), at, tookS, status(job).slotS().used(), inputOf(job));
  }

  /** A script's is that of its statements so far. */
  private @Nullable Long inputOf(LoggedJob job) {
    if (job.cursor() instanceof Cursor cursor) {
      return cursor
          .jobs()
          .flatMap(id -> Stream.ofNullable(log.find(id)))
          .flatMap(part -> Stream.ofNullable(inputOf(part)))
          .reduce(Long::sum)
          .orElse(null);
    }
    if (job.ending() instanceof Ending end) {
      return end.conditions() instanceof Ending.Conditions known && known.readBytes() != null
          ? InputSize.of(known).bytes()
          : null;
    }
    return requireNonNull(runs.get(job.id())).staging() instanceof Staging plan
        ? plan.inputSize().bytes()
        : null;
  }

  private Spent spentBy(LoggedJob job) {
    Supplier<Spent> spent =
        () -> {
          JobProfile profile = profileOf(job);
          return new Spent(timeOf(job, profile), profile.redone(), SlotUse.of(profile, endOf(job)));
        };
    return job.ending() instanceof Ending end
        ? SPENT.computeIfAbsent(end, _ -> spent.get())
        : spent.get();
  }

  private JobProfile profileOf(LoggedJob job) {
    // A profile that version 0.1.0 stored does not say what became of its stages.
    return job.ending() instanceof Ending end
        ? Profiles.ended(Profiles.kept(end), end.state(), _ -> false)
        : profile(requireNonNull(runs.get(job.id())));
  }

  private Stream<LoggedJob> upstreamOf(LoggedJob job) {
    return job.submission().after().stream()
        .distinct()
        .flatMap(id -> Stream.ofNullable(log.find(id)));
  }

  private JobDetail.Time timeOf(LoggedJob job, JobProfile profile) {
    Instant submitted = job.submitted().at();
    Instant planned = requireNonNullElse(job.startedAt(), endOf(job));
    Instant firstTask =
        profile.stages().stream()
            .flatMap(stage -> Stream.ofNullable(stage.startedAt()))
            .min(Instant::compareTo)
            .orElse(profile.stages().isEmpty() ? planned : endOf(job));
    double totalS = secondsBetween(submitted, endOf(job));
    // A shared stage may have begun before the job was planned.
    double startS =
        Math.min(
            totalS,
            Math.max(secondsBetween(submitted, planned), secondsBetween(submitted, firstTask)));
    double upstreamS =
        upstreamOf(job)
            .mapToDouble(other -> Math.min(startS, secondsBetween(submitted, endOf(other))))
            .max()
            .orElse(0);
    double plannedS = Math.clamp(secondsBetween(submitted, planned), upstreamS, startS);
    double slotWaitS = Math.min(startS - plannedS + profile.slotWaitS(), totalS - plannedS);
    return new JobDetail.Time(
        upstreamS, plannedS - upstreamS, slotWaitS, totalS - plannedS - slotWaitS);
  }

  private Instant endOf(LoggedJob job) {
    return job.ending() instanceof Ending ending ? ending.at() : now.wall();
  }

  /** Never negative, though the times may be of two leaders' clocks. */
  private static double secondsBetween(Instant start, Instant end) {
    return Math.max(0, Duration.between(start, end).toMillis() / 1e3);
  }

  Ending ending(JobRun run, JobState state, @Nullable ErrorCode code, @Nullable String reason) {
    JobProfile last =
        Profiles.ended(
            profile(run), state, id -> state == JobState.FAILED && run.failedThrough(id));
    Blob profile = Blob.of(last);
    if (profile.size() > MAX_PROFILE_BYTES) {
      profile =
          Blob.of(
              new JobProfile(
                  "The plan was too large to keep.", List.of(), last.redone(), last.slotWaitS()));
    }
    JobTotals totals =
        run.logged().cursor() instanceof Cursor cursor
            ? ScriptReports.finalTotals(cursor, log)
            : new JobTotals(
                needed(last).stream().mapToLong(StageProfile::splits).sum(),
                needed(last).stream().mapToLong(StageProfile::splitsDone).sum(),
                0,
                run.figures().slotS(run.staging(), pool.job(run.id()), true, now),
                0,
                null,
                JobTotals.setAsideIn(last.stages()));
    Map<String, Double> shared = TeamShares.sharedIn(last);
    return new Ending(
        state,
        code,
        reason == null || reason.length() <= MAX_REASON_LENGTH
            ? reason
            : reason.substring(0, MAX_REASON_LENGTH) + "...",
        now.wall(),
        totals.splits(),
        totals.splitsDone(),
        totals.slotS(),
        profile,
        state == JobState.SUCCEEDED ? forecasts.conditionsOf(run) : null,
        shared.isEmpty() ? null : shared,
        totals.setAside());
  }

  JobProfile profile(JobRun run) {
    return Profiles.of(run, pool.job(run.id()), pool, now);
  }

  public List<NodeStatus> workers() {
    return pool.workers(Set.copyOf(log.settings().draining()), now);
  }

  public PoolStatus pool() {
    PoolView view = pool.view();
    List<PoolView.WorkerView> usable = usable(view);
    Tally tally = pool.show(view);
    Tally lasting = shown.tally();
    return new PoolStatus(
        now.wall(),
        pool.leader(),
        pool.epoch(),
        usable.size(),
        usable.stream().mapToInt(PoolView.WorkerView::slots).sum(),
        usable.stream().mapToInt(PoolView.WorkerView::slotsInUse).sum(),
        view.workers().stream().mapToInt(PoolView.WorkerView::tasksRunning).sum(),
        (int) wholeJobsUnfinished().count(),
        lasting.slotS().plus(new SlotSeconds(0, 0, 0, 0, pool.idleSince(lasting, tally, log))),
        tally.movedBytes(),
        requireNonNull(tally.account()),
        pool.rates(),
        forecasts.endOfAll(now),
        forecasts.workersNeeded(now),
        shares(view, lasting),
        events());
  }

  private static List<PoolView.WorkerView> usable(PoolView view) {
    return view.workers().stream().filter(worker -> worker.state() == PoolView.State.UP).toList();
  }

  private List<PoolEvent> events() {
    return pool.events().stream().map(event -> event.naming(MAX_JOBS_OF_EVENT)).toList();
  }

  /** A script counts once, whatever its statement runs. */
  private Stream<LoggedJob> wholeJobsUnfinished() {
    return runs.values().stream()
        .map(JobRun::logged)
        .filter(job -> job.parent() == null && job.ending() == null);
  }

  private List<PoolStatus.TeamShare> shares(PoolView view, Tally tally) {
    Map<String, Integer> unfinished = new HashMap<>();
    wholeJobsUnfinished().forEach(job -> unfinished.merge(job.team(), 1, Integer::sum));
    Map<String, Integer> running = new HashMap<>();
    view.teams().forEach(team -> running.put(team.team(), team.tasksRunning()));
    return Stream.concat(tally.teamSlotS().keySet().stream(), unfinished.keySet().stream())
        .distinct()
        .sorted()
        .map(
            team ->
                new PoolStatus.TeamShare(
                    team,
                    log.settings().weight(team),
                    unfinished.getOrDefault(team, 0),
                    running.getOrDefault(team, 0),
                    tally.teamSlotS().getOrDefault(team, 0.0)))
        .toList();
  }

  /** Of the unfinished jobs, and those that have ended since the time. */
  public Outlook outlook(@Nullable Instant asked) {
    Instant since = requireNonNullElse(asked, now.wall().minus(Outlook.DEFAULT_SPAN));
    List<LoggedJob> covered =
        log.jobs().descendingMap().values().stream()
            .filter(job -> job.ending() == null || !job.ending().at().isBefore(since))
            .toList();
    List<JobStatus> jobs =
        covered.stream()
            .filter(job -> job.parent() == null && !failedAtAPrompt(job))
            .map(this::status)
            .toList();
    return Outlooks.of(
        since,
        now.wall(),
        jobs,
        forecasts.endOfAll(now),
        forecasts.workersNeeded(now),
        usable(pool.view()).size(),
        awaitsWorkers(),
        events(),
        teamSlotS(covered));
  }

  /** A script's time is that of its statements' jobs, which are among these. */
  private Map<String, Double> teamSlotS(List<LoggedJob> jobs) {
    var shares = new TeamShares();
    for (LoggedJob job : jobs) {
      if (job.action() instanceof Action.RunScript) {
        continue;
      }
      if (job.ending() instanceof Ending end) {
        shares.add(job.team(), end.slotS().used(), requireNonNullElse(end.sharedS(), Map.of()));
      } else if (runs.get(job.id()) instanceof JobRun run) {
        boolean shared = run.staging() instanceof Staging plan && plan.sharesStages();
        shares.add(
            job.team(),
            shown.of(job.id()).slotS().used(),
            shared ? TeamShares.sharedIn(profile(run)) : Map.of());
      }
    }
    return shares.slotS();
  }

  /**
   * SQL whose client waits for rows has told that client of its failure, and is no part of the
   * night.
   */
  private static boolean failedAtAPrompt(LoggedJob job) {
    boolean givesRows =
        job.action() instanceof Action.ReturnRows
            || (job.action() instanceof Action.RunScript && !job.output().isEmpty());
    return job.state() == JobState.FAILED && job.submission().deadline() == null && givesRows;
  }

  /** The statuses of the jobs that have not ended. */
  public List<JobStatus> unfinished() {
    return runs.values().stream()
        .map(JobRun::logged)
        .filter(job -> job.parent() == null && !state(job).ended())
        .map(this::status)
        .toList();
  }
}
