package dev.daybreak.coordinator.http;

import static dev.daybreak.coordinator.http.Route.Access.TOKEN;

import dev.daybreak.api.Api;
import dev.daybreak.api.JobState;
import dev.daybreak.api.Rows;
import dev.daybreak.coordinator.log.Action;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.results.Results;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;

/** The routes that give a job's result, to its own team and to operators. */
final class ResultRoutes {
  /** This bounds the heap that pages take before they are JSON, which {@link Bodies} counts. */
  private static final int READ_AT_ONCE = 4;

  private final JobRoutes jobs;
  private final Results results;
  private final Semaphore reading = new Semaphore(READ_AT_ONCE, true);

  ResultRoutes(JobRoutes jobs, Results results) {
    this.jobs = jobs;
    this.results = results;
  }

  List<Route> routes() {
    return List.of(
        Route.of("GET", Api.JOB_ROWS, TOKEN, "Gives a page of a job's result")
            .query("from")
            .gives(Rows.class)
            .by(request -> page(request, results::rows)),
        Route.of("GET", Api.JOB_FILE, TOKEN, "Gives a piece of a job's result as a file")
            .query("from")
            .gives(Rows.Piece.class)
            .by(request -> page(request, results::piece)));
  }

  private Route.Raw page(Request request, BiFunction<Action.ReturnRows, Long, Object> read) {
    long from = request.query("from", Long::valueOf, "a page's 'next'").orElse(0L);
    Action.ReturnRows result = resultOf(request);
    reading.acquireUninterruptibly();
    Route.Raw page;
    try {
      page = Route.Raw.json(200, read.apply(result, from));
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
          if (!(job.action() instanceof Action.ReturnRows result)) {
            throw new JobException(
                ErrorCode.INVALID_ARGUMENT,
                "Job %s returns no rows. For that, submit it with the output '%s'."
                    .formatted(job.id(), Rows.OUTPUT));
          }
          if (reports.state(job) != JobState.SUCCEEDED) {
            throw new JobException(
                ErrorCode.INVALID_ARGUMENT,
                "Job %s has no result: its state is %s.".formatted(job.id(), reports.state(job)));
          }
          return result;
        });
  }
}
