package dev.daybreak.coordinator.http;

import static dev.daybreak.coordinator.http.Route.Access.TOKEN;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.Api;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Outcome;
import dev.daybreak.api.Rows;
import dev.daybreak.api.SessionMerge;
import dev.daybreak.coordinator.leader.Reports;
import dev.daybreak.coordinator.leader.ScriptCalls;
import dev.daybreak.coordinator.leader.ScriptReports;
import dev.daybreak.coordinator.log.Action;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Cursor;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.results.Results;
import dev.daybreak.coordinator.submit.Sessions;
import dev.daybreak.coordinator.submit.Submitter;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.CachedViews;
import dev.daybreak.script.SessionState;
import dev.daybreak.storage.store.HeapBudget;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes that give a job's result, to its own team and to operators. */
final class ResultRoutes {
  /** This bounds the heap that pages take before they are JSON, which {@link Bodies} counts. */
  private static final int READ_AT_ONCE = 4;

  private final JobRoutes jobs;
  private final Results results;
  private final Sessions sessions;
  private final Semaphore reading = new Semaphore(READ_AT_ONCE, true);

  ResultRoutes(JobRoutes jobs, Results results, Sessions sessions) {
    this.sessions = sessions;
    this.jobs = jobs;
    this.results = results;
  }

  List<Route> routes() {
    return List.of(
        Route.of(
                "POST",
                Api.STATEMENTS,
                TOKEN,
                "Runs statements in a session, with a job only if they need one")
            .query("wait_ms", Api.INCARNATION)
            .takes(Outcome.Request.class)
            .gives(Outcome.class)
            .by(this::execute),
        Route.of(
                "GET",
                Api.JOB_OUTCOME,
                TOKEN,
                "Gives such a job's status, and then its session and first rows")
            .query("wait_ms")
            .gives(Outcome.class)
            .by(request -> outcome(request, request.variable("id"))),
        Route.of("POST", Api.SESSION_MERGE, TOKEN, "Merges the sessions of concurrent statements")
            .takes(SessionMerge.class)
            .gives(Outcome.class)
            .by(this::merge),
        Route.of("GET", Api.JOB_ROWS, TOKEN, "Gives a page of a job's result")
            .query("from")
            .gives(Rows.class)
            .by(request -> page(request, results::rows)),
        Route.of("GET", Api.JOB_FILE, TOKEN, "Gives a piece of a job's result as a file")
            .query("from")
            .gives(Rows.Piece.class)
            .by(request -> page(request, results::piece)));
  }

  private Outcome merge(Request request) {
    SessionMerge asked = request.body(SessionMerge.class);
    String team = request.team(asked.team());
    return new Outcome(
        null, HeapBudget.OF_PROCESS.keeping(team, () -> sessions.merge(team, asked)), null);
  }

  private Route.Raw execute(Request request) {
    Submitter.Taken taken = jobs.execute(request);
    return taken.answer() instanceof Outcome answer
        ? Route.Raw.json(200, answer)
        : outcome(request, requireNonNull(taken.job()));
  }

  private Route.Raw outcome(Request request, String id) {
    JobStatus status = jobs.statusAfterWait(request, id);
    var _ = request.team(status.team());
    if (!status.state().ended()) {
      return Route.Raw.json(200, new Outcome(status, null, null));
    }
    record Left(
        @Nullable Blob given,
        @Nullable Blob session,
        @Nullable String dialect,
        Action.@Nullable ReturnRows result) {}
    Left left =
        jobs.read(
            reports -> {
              LoggedJob job = JobRoutes.job(reports, id);
              if (job.stripped() && job.action() instanceof Action.RunScript) {
                throw new JobException(
                    ErrorCode.JOB_NOT_FOUND,
                    "The history has had no room to keep this script's session and rows.");
              }
              return new Left(
                  job.submitted().script() instanceof Change.Submitted.Script start
                      ? start.session()
                      : null,
                  job.cursor() instanceof Cursor cursor ? cursor.session() : null,
                  job.submission().dialect(),
                  status.state() == JobState.SUCCEEDED ? resultOf(job, reports) : null);
            });
    Outcome ended =
        HeapBudget.OF_PROCESS.keeping(
            status.team(),
            () -> {
              SessionState after =
                  CachedViews.settled(
                      ScriptCalls.unpack(left.session(), left.dialect()),
                      status.state() == JobState.SUCCEEDED ? Integer.MAX_VALUE : 0,
                      requireNonNull(status.finishedAt()));
              if (left.given() != null && left.session() != null) {
                results
                    .rowFolders()
                    .handOver(
                        ScriptCalls.unpack(left.given(), left.dialect()).rowFolders(),
                        after.rowFolders(),
                        Instant.now());
              }
              return sessions.outcome(status.team(), status, after, null);
            });
    return bounded(
        request,
        () ->
            left.result() instanceof Action.ReturnRows result
                ? new Outcome(status, ended.session(), results.first(result), ended.touched())
                : ended);
  }

  private Route.Raw page(Request request, BiFunction<Action.ReturnRows, Long, Object> read) {
    long from = request.query("from", Long::valueOf, "a page's 'next'").orElse(0L);
    Action.ReturnRows result = resultOf(request);
    return bounded(request, () -> read.apply(result, from));
  }

  private Route.Raw bounded(Request request, Supplier<Object> read) {
    reading.acquireUninterruptibly();
    Route.Raw page;
    try {
      page = Route.Raw.json(200, read.get());
    } finally {
      reading.release();
    }
    request.recheck();
    return page;
  }

  private Action.ReturnRows resultOf(Request request) {
    return jobs.read(
        reports -> {
          LoggedJob job = JobRoutes.job(reports, request.variable("id"));
          var _ = request.team(job.team());
          boolean mayGiveRows =
              job.action() instanceof Action.ReturnRows || job.action() instanceof Action.RunScript;
          if (mayGiveRows && reports.state(job) != JobState.SUCCEEDED) {
            throw new JobException(
                ErrorCode.INVALID_ARGUMENT,
                "Job %s has no result: its state is %s.".formatted(job.id(), reports.state(job)));
          }
          if (!(resultOf(job, reports) instanceof Action.ReturnRows result)) {
            throw new JobException(
                ErrorCode.INVALID_ARGUMENT,
                "Job %s returns no rows. For that, submit it with the output '%s', and end it in a query."
                    .formatted(job.id(), Rows.OUTPUT));
          }
          return result;
        });
  }

  private static Action.@Nullable ReturnRows resultOf(LoggedJob job, Reports reports) {
    LoggedJob source = requireNonNullElse(ScriptReports.resultOf(job, reports.log()), job);
    return source.action() instanceof Action.ReturnRows result ? result : null;
  }
}
