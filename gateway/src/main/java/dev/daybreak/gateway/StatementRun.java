package dev.daybreak.gateway;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Cancellation;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Outcome;
import dev.daybreak.api.Rows;
import dev.daybreak.api.StatementStatus;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.NewKey;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends an operation's statements to the leader, whichever that is, and follows their jobs. No
 * error is reported for want of a leader: dbt would take a failed listing for an empty one.
 */
final class StatementRun {
  private static final Duration POLL = Duration.ofSeconds(20);

  private final Connection connection;
  private final Client client;
  private final SharedSession.Call call;
  private volatile boolean failedHalfway;
  private volatile @Nullable String job;
  private volatile @Nullable Cancellation cancellation;

  StatementRun(Connection connection) {
    this.connection = connection;
    this.client = connection.login.client();
    call = connection.session.begin();
  }

  /** Does all of its work. This is called once. */
  Result perform(Function<StatementRun, Result> work) {
    try {
      return work.apply(this);
    } finally {
      call.end();
    }
  }

  /** Returns once the statements have succeeded, and throws otherwise. */
  Result execute(String sql) {
    return execute(Map.of(), sql);
  }

  Result execute(Map<String, String> settings, String sql) {
    SharedSession.Version found = call.session();
    return resultOf(outcomeOf(found.sealed(), settings, sql), found);
  }

  /** The same, with settings that hold only for these statements. */
  Result executeWithOverlay(Map<String, String> overlay, String sql) {
    if (overlay.isEmpty()) {
      return execute(sql);
    }
    String own = requireNonNull(outcomeOf(call.session().sealed(), overlay, "").session());
    return resultOf(outcomeOf(own, Map.of(), sql), null);
  }

  private Outcome outcomeOf(@Nullable String session, Map<String, String> settings, String sql) {
    var request = new Outcome.Request(connection.submissionOf(sql), session, settings);
    var key = new NewKey();
    var byKey = new Cancellation(key.text(), request.submission().team());
    cancellation = byKey;
    if (call.isCancelled()) {
      throw neverRan();
    }
    Outcome outcome = submit(request, key, byKey);
    job = outcome.job() instanceof JobStatus status ? status.id() : null;
    while (outcome.job() instanceof JobStatus status && !status.state().ended()) {
      outcome = ask(() -> follow(status.id()));
    }
    return outcome;
  }

  private Result resultOf(Outcome outcome, SharedSession.@Nullable Version found) {
    // The statements before one that has failed are not undone, and neither are their settings.
    if (outcome.session() instanceof String next) {
      call.adopt(found, next, outcome.touched(), sessions -> ask(() -> client.merge(sessions)));
    }
    if (outcome.job() instanceof JobStatus status && status.state() != JobState.SUCCEEDED) {
      failedHalfway =
          ask(() -> client.detail(status.id())).statements().stream()
              .anyMatch(StatementStatus::changed);
      throw new Failure.Raised(
          new Failure(String.valueOf(status.errorCode()), String.valueOf(status.reason())));
    }
    return outcome.rows() instanceof Rows rows ? new Result(rows, job) : Result.NONE;
  }

  private static JobException neverRan() {
    return new JobException(ErrorCode.CANCELLED, "The statement was cancelled.");
  }

  private Outcome submit(Outcome.Request request, NewKey key, Cancellation byKey) {
    for (boolean inDoubt = false; !call.isCancelled(); inDoubt = true) {
      try {
        return client.execute(request, key, Duration.ZERO, call::isCancelled);
      } catch (UnreachableException _) {
        // Statements wait for a leader.
      } catch (RefusedException e) {
        throw inDoubt && e.code().equals(ErrorCode.UNAUTHENTICATED.name()) ? unknown(e) : e;
      }
    }
    return ask(
        () ->
            client.outcome(
                client.cancel(byKey).orElseThrow(StatementRun::neverRan).id(), Duration.ZERO));
  }

  private Outcome follow(String id) {
    if (call.isCancelled()) {
      var _ = client.cancel(id);
    }
    return client.outcome(id, POLL);
  }

  /** Waits for a leader however long that takes, since the next one would run the job. */
  private <T> T ask(Supplier<T> question) {
    while (true) {
      try {
        return question.get();
      } catch (UnreachableException e) {
        if (!connection.isServed.getAsBoolean()) {
          throw unknown(e);
        }
      } catch (RefusedException e) {
        throw unknown(e);
      }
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
    if (call.cancel() && cancellation instanceof Cancellation byKey) {
      Thread.startVirtualThread(
          () -> {
            try {
              var _ = ask(() -> client.cancel(byKey));
            } catch (JobException _) {
              // Whoever follows the job tries again, and reports it.
            }
          });
    }
  }

  /** Whether it has failed after one of its statements had changed something. */
  boolean failedHalfway() {
    return failedHalfway;
  }

  /** The last job that it has started, if any. */
  @Nullable String job() {
    return job;
  }
}
