package dev.daybreak.coordinator.http;

import static dev.daybreak.coordinator.http.Route.Access.TOKEN;

import dev.daybreak.api.Api;
import dev.daybreak.api.Cancellation;
import dev.daybreak.api.Comparison;
import dev.daybreak.api.Explanation;
import dev.daybreak.api.JobDetail;
import dev.daybreak.api.JobList;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Outcome;
import dev.daybreak.api.Outlook;
import dev.daybreak.api.Submission;
import dev.daybreak.api.Watch;
import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.host.Supervisor;
import dev.daybreak.coordinator.leader.Reports;
import dev.daybreak.coordinator.leader.ScriptReports;
import dev.daybreak.coordinator.log.Action;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.coordinator.submit.CancelledKeys;
import dev.daybreak.coordinator.submit.Submitter;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.StatementText;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The routes about jobs. Any token sees every job's status, but only its own team's details. */
final class JobRoutes {
  private static final int DEFAULT_PAGE = 100;
  private static final int MAX_JOBS_AT_ONCE = 10_000;

  /** How long a cancellation waits for a script's current statement, which may be committing. */
  private static final long STATEMENT_STOPS_MS = 3000;

  private final Supervisor supervisor;
  private final Submitter submitter;

  JobRoutes(Supervisor supervisor, Submitter submitter) {
    this.supervisor = supervisor;
    this.submitter = submitter;
  }

  List<Route> routes() {
    return List.of(
        Route.of("POST", Api.JOBS, TOKEN, "Submits a job, and answers once it is durable")
            .query(Api.INCARNATION)
            .takes(Submission.class)
            .gives(JobStatus.class)
            .by(this::submit),
        Route.of("GET", Api.JOBS, TOKEN, "Lists jobs, the newest first")
            .query(
                "team",
                "key",
                "key_prefix",
                "state",
                "name",
                "late",
                "script",
                "since",
                "limit",
                "before")
            .gives(JobList.class)
            .by(this::list),
        Route.of("GET", Api.JOB, TOKEN, "Gives a job's status, after waiting for its end if asked")
            .query("wait_ms")
            .gives(JobStatus.class)
            .by(this::status),
        Route.of("GET", Api.JOB_DETAIL, TOKEN, "Gives a job's SQL, plan and stages")
            .gives(JobDetail.class)
            .by(this::detail),
        Route.of("POST", Api.JOB_CANCEL, TOKEN, "Cancels a job, unless it is already committing")
            .query("wait_ms")
            .gives(JobStatus.class)
            .by(this::cancel),
        Route.of("POST", Api.CANCEL, TOKEN, "Cancels a key's job, even one that has yet to arrive")
            .takes(Cancellation.class)
            .gives(JobList.class)
            .by(this::cancelKey),
        Route.of("POST", Api.JOB_COMPARE, TOKEN, "Says whether a job can stand in for a submission")
            .takes(Submission.class)
            .gives(Comparison.class)
            .by(this::compare),
        Route.of("POST", Api.WATCH, TOKEN, "Gives some jobs' statuses as soon as one has ended")
            .takes(Watch.class)
            .gives(JobList.class)
            .by(request -> new JobList(watch(request, request.body(Watch.class)), null)),
        Route.of("GET", Api.OUTLOOK, TOKEN, "Says whether every job will be done in time")
            .query("since")
            .gives(Outlook.class)
            .by(this::outlook),
        Route.of("POST", Api.EXPLAIN, TOKEN, "Plans a query without running it")
            .takes(Explanation.Request.class)
            .gives(Explanation.class)
            .by(this::explain));
  }

  private JobStatus submit(Request request) {
    Submission submission = request.body(Submission.class);
    Leadership leader = supervisor.leadership();
    String id =
        submitter.submit(leader, request.sender(), request.team(submission.team()), submission);
    return leader.ask(reports -> reports.status(reports.log().get(id)));
  }

  private Explanation explain(Request request) {
    var body = request.body(Explanation.Request.class);
    Leadership leader = supervisor.leadership();
    try {
      return submitter.explain(leader, request.sender(), request.team(body.team()), body);
    } finally {
      request.recheck();
    }
  }

  private Comparison compare(Request request) {
    Submission body = request.body(Submission.class);
    LoggedJob job = read(reports -> job(reports, request.variable("id")));
    var _ = request.team(job.team());
    try {
      return submitter.compare(supervisor.leadership(), request.sender(), job, body);
    } finally {
      request.recheck();
    }
  }

  /** Runs statements in a session. */
  Submitter.Taken execute(Request request) {
    Outcome.Request body = request.body(Outcome.Request.class);
    if (body.submission() == null) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, "The request needs 'submission'.");
    }
    return submitter.execute(
        supervisor.leadership(), request.sender(), request.team(body.submission().team()), body);
  }

  private JobStatus status(Request request) {
    return statusAfterWait(request, request.variable("id"));
  }

  JobStatus statusAfterWait(Request request, String id) {
    return watch(request, new Watch(List.of(id), waitMs(request).orElse(0L))).getFirst();
  }

  private static Optional<Long> waitMs(Request request) {
    return request.query("wait_ms", Long::valueOf, "a whole number");
  }

  private static Duration limitOf(long waitMs) {
    return Duration.ofMillis(Math.clamp(waitMs, 0, Api.MAX_WAIT_MS));
  }

  private List<JobStatus> watch(Request request, Watch watch) {
    if (watch.ids().size() > MAX_JOBS_AT_ONCE) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED, "Watch at most " + MAX_JOBS_AT_ONCE + " jobs at once.");
    }
    if (watch.waitMs() > 0) {
      supervisor.leadership().awaitEnd(Set.copyOf(watch.ids()), limitOf(watch.waitMs()));
      request.recheck();
    }
    return read(
        reports ->
            watch.ids().stream()
                .map(id -> visible(request, reports.status(job(reports, id))))
                .toList());
  }

  private JobDetail detail(Request request) {
    record Found(JobDetail detail, ScriptReports.@Nullable Snapshot script) {}
    Found found =
        read(
            reports -> {
              LoggedJob job = job(reports, request.variable("id"));
              var _ = request.team(job.team());
              return new Found(reports.detail(job), ScriptReports.snapshot(job, reports));
            });
    JobDetail detail = found.detail().withAfter(visible(request, found.detail().after()));
    Submission asked = detail.submission();
    return found.script() instanceof ScriptReports.Snapshot script
        ? detail.withStatements(
            script.describe(StatementText.split(asked.sql(), Language.named(asked.dialect()))))
        : detail;
  }

  private Outlook outlook(Request request) {
    Instant since = since(request).orElse(null);
    Outlook outlook = read(reports -> reports.outlook(since));
    return outlook.withAttention(visible(request, outlook.attention()));
  }

  private static Optional<Instant> since(Request request) {
    return request.query("since", Instant::parse, "an ISO 8601 time");
  }

  private JobList cancelKey(Request request) {
    Cancellation asked = request.body(Cancellation.class);
    String team = request.team(asked.team());
    CancelledKeys.add(supervisor.leadership(), request.sender(), team, asked.key());
    Optional<String> job = read(reports -> reports.log().withKey(team, asked.key()));
    return new JobList(
        job.map(id -> cancel(request, id, STATEMENT_STOPS_MS)).stream().toList(), null);
  }

  /** Unless the caller limits the wait, it takes any state but cancelled for too late. */
  private JobStatus cancel(Request request) {
    Optional<Long> waitMs = waitMs(request);
    JobStatus job = cancel(request, request.variable("id"), waitMs.orElse(STATEMENT_STOPS_MS));
    if (waitMs.isEmpty() && (job.state() == JobState.WAITING || job.state() == JobState.RUNNING)) {
      throw new JobException(
          ErrorCode.STORE_UNAVAILABLE,
          "The cancellation is recorded, but the script's current statement has yet to end. Ask again whether it came in time.");
    }
    return job;
  }

  private JobStatus cancel(Request request, String id, long waitMs) {
    String team = request.team(read(reports -> job(reports, id).team()));
    String by = request.caller().team() == null ? "an operator" : "team " + team;
    if (supervisor.leadership().cancel(id, "Cancelled by " + by + ".", request.sender().token())
        instanceof Verdict.Refused(ErrorCode code, String message)) {
      throw new JobException(code, message);
    }
    if (read(reports -> job(reports, id).action()) instanceof Action.RunScript) {
      supervisor.leadership().awaitEnd(Set.of(id), limitOf(waitMs));
    }
    return read(reports -> reports.status(job(reports, id)));
  }

  private JobList list(Request request) {
    String key = request.query("key");
    String prefix = request.query("key_prefix");
    boolean byKey = key != null || prefix != null;
    // A key is one team's, as in a submission.
    String team = byKey ? request.team(request.query("team")) : request.query("team");
    Optional<JobState> state =
        request.query(
            "state",
            text -> JobState.valueOf(text.toUpperCase(Locale.ROOT)),
            "one of " + List.of(JobState.values()));
    Instant since = since(request).orElse(Instant.MIN);
    String name = request.query("name");
    String script = request.query("script");
    Optional<Boolean> late = request.query("late", JobRoutes::truth, "true or false");
    long before = request.query("before", Long::valueOf, "a page's 'next'").orElse(Long.MAX_VALUE);
    int asked = request.query("limit", Integer::valueOf, "a whole number").orElse(DEFAULT_PAGE);
    int limit = Math.clamp(asked, 1, MAX_JOBS_AT_ONCE);
    if (byKey) {
      // The caller acts on "there is none", which a deposed leader cannot know.
      var _ = supervisor.leadership().propose(new Change.Barrier());
    }
    return read(
        reports -> {
          List<LoggedJob> found =
              reports.log().jobs().headMap(before, false).descendingMap().values().stream()
                  .filter(job -> team == null || team.equals(job.team()))
                  .filter(job -> Objects.equals(job.parent(), script) || job.id().equals(name))
                  .filter(job -> key == null || key.equals(job.submission().key()))
                  .filter(
                      job ->
                          prefix == null
                              || (job.submission().key() instanceof String own
                                  && own.startsWith(prefix)))
                  .filter(job -> job.ending() == null || !job.ending().at().isBefore(since))
                  .filter(job -> state.isEmpty() || state.get() == reports.state(job))
                  .filter(job -> name == null || isCalled(job, name))
                  .filter(job -> late.isEmpty() || late.get() == reports.status(job).late())
                  .limit(limit + 1)
                  .toList();
          return new JobList(
              found.stream()
                  .limit(limit)
                  .map(job -> visible(request, reports.status(job)))
                  .toList(),
              found.size() > limit ? Long.toString(found.get(limit - 1).number()) : null);
        });
  }

  /** Whether the text is its id, or a part of its name in any case. */
  private static boolean isCalled(LoggedJob job, String text) {
    return job.id().equals(text)
        || (job.submission().name() instanceof String name
            && name.toLowerCase(Locale.ROOT).contains(text.toLowerCase(Locale.ROOT)));
  }

  private static boolean truth(String text) {
    return switch (text) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException(text);
    };
  }

  private static List<JobStatus> visible(Request request, List<JobStatus> jobs) {
    return jobs.stream().map(job -> visible(request, job)).toList();
  }

  private static JobStatus visible(Request request, JobStatus status) {
    return request.actsFor(status.team()) ? status : status.forOtherTeams();
  }

  <T> T read(Function<Reports, T> question) {
    Leadership leader = supervisor.leadership();
    try {
      return leader.ask(question);
    } catch (JobException e) {
      if (e.code() != ErrorCode.JOB_NOT_FOUND) {
        throw e;
      }
      // A deposed leader lacks its successor's jobs, so only the log can say that there is none.
      var _ = leader.propose(new Change.Barrier());
      return leader.ask(question);
    }
  }

  static LoggedJob job(Reports reports, String id) {
    LoggedJob job = reports.log().find(id);
    if (job == null) {
      throw new JobException(
          ErrorCode.JOB_NOT_FOUND,
          "There is no job %s. 'daybreak jobs' lists those that the cluster remembers."
              .formatted(id));
    }
    return job;
  }
}
