package dev.daybreak.gateway;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Outcome;
import dev.daybreak.api.Rows;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Sends an operation's statements to the leader, whichever that is, and follows their jobs. No
 * error is reported for want of a leader: dbt would take a failed listing for an empty one.
 */
final class StatementRun {
  private static final Duration POLL = Duration.ofSeconds(20);

  private final Connection connection;
  private final Client client;
  private volatile boolean cancelled;
  private volatile @Nullable String job;

  StatementRun(Connection connection) {
    this.connection = connection;
    this.client = connection.login.client();
  }

  /** Returns once the statements have succeeded, and throws otherwise. */
  Result execute(String sql) {
    if (cancelled) {
      throw new JobException(ErrorCode.CANCELLED, "The statement was cancelled.");
    }
    Outcome outcome = submit(connection.requestFor(sql));
    String id = outcome.job() instanceof JobStatus status ? status.id() : null;
    job = id;
    while (outcome.job() instanceof JobStatus status && !status.state().ended()) {
      outcome = follow(status.id(), outcome);
    }
    if (outcome.job() instanceof JobStatus status && status.state() != JobState.SUCCEEDED) {
      throw new Failure.Raised(
          new Failure(String.valueOf(status.errorCode()), String.valueOf(status.reason())));
    }
    if (outcome.session() instanceof String next) {
      connection.goOnIn(next);
    }
    return outcome.rows() instanceof Rows rows ? new Result(rows, id) : Result.NONE;
  }

  private Outcome submit(Outcome.Request request) {
    for (boolean inDoubt = false; ; inDoubt = true) {
      try {
        return client.execute(request, Duration.ZERO);
      } catch (UnreachableException e) {
        if (cancelled) {
          throw unknown(e);
        }
      } catch (RefusedException e) {
        throw inDoubt && e.code().equals(ErrorCode.UNAUTHENTICATED.name()) ? unknown(e) : e;
      }
    }
  }

  private Outcome follow(String id, Outcome last) {
    try {
      if (cancelled) {
        var _ = client.cancel(id);
      }
      return client.outcome(id, POLL);
    } catch (UnreachableException e) {
      if (cancelled) {
        throw unknown(e);
      }
      return last;
    } catch (RefusedException e) {
      throw unknown(e);
    }
  }

  private JobException unknown(RuntimeException cause) {
    return new JobException(
        ErrorCode.OUTCOME_UNKNOWN,
        "The statement may have run, or may still be running%s. %s"
            .formatted(job == null ? "" : " as " + job, cause.getMessage()),
        cause);
  }

  /** It ends as cancelled, unless it is already committing. */
  void cancel() {
    cancelled = true;
    if (job instanceof String id) {
      Thread.startVirtualThread(
          () -> {
            try {
              var _ = client.cancel(id);
            } catch (UnreachableException | RefusedException _) {
              // Whoever follows the job tries again, and reports it.
            }
          });
    }
  }

  /** The last job that it has started, if any. */
  @Nullable String job() {
    return job;
  }
}
