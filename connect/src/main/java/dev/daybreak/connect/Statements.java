package dev.daybreak.connect;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Outcome;
import dev.daybreak.api.Rows;
import dev.daybreak.api.Submission;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.NewKey;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.connect.plan.CachedFrames;
import dev.daybreak.connect.plan.PlanText;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements of one call.
 *
 * <p>Invariant: an operation has at most one statement with an effect, and that goes under the
 * operation's key. A retry looks for the key's job first, since it might now choose another
 * statement: an append that found no table has created one.
 */
final class Statements {
  private static final Duration POLL = Duration.ofSeconds(5);
  private static final int MAX_NAME_LENGTH = 100;

  final Session session;
  private final Exchange exchange;
  private final Client client;

  /** One statement, and what goes with it. */
  record Order(String sql, Map<String, String> overlay, @Nullable Consumer<Session.State> edit) {
    static Order of(String sql) {
      return new Order(sql, Map.of(), null);
    }
  }

  Statements(Session session, Exchange exchange) {
    this.session = session;
    this.exchange = exchange;
    client = session.client;
  }

  static String keyOf(String session, String operation) {
    return "connect:" + session + ":" + operation;
  }

  /** The rows of a statement that changes nothing, as text. */
  List<List<@Nullable String>> ask(String sql) {
    return rowsOf(query(sql, Rows.OUTPUT, UUID.randomUUID().toString()));
  }

  DataType schemaOf(Relation plan) {
    return PlanText.schemaIn(
        requireNonNull(
                query(
                        PlanText.query(CachedFrames.without(plan), PlanText.Form.SCHEMA),
                        Rows.OUTPUT,
                        UUID.randomUUID().toString())
                    .rows())
            .columns()
            .getLast()
            .name());
  }

  /** Runs a query. It changes the session only by filling caches. */
  Outcome query(String sql, String output, String operation) {
    Outcome outcome = submit(sql, Map.of(), output, operation);
    if (outcome.session() instanceof String after && !outcome.touched().isEmpty()) {
      session.changeOnce(operation, next -> session.adopt(next, after, outcome.touched()));
    }
    return succeeded(outcome);
  }

  /**
   * Runs the statement that an operation stands for, unless a copy of the operation has. That copy
   * may have ended before its edit of the session, so an order in SQL is worked out again for that.
   * A write has no edit.
   */
  Outcome act(String operation, boolean isSql, Supplier<Order> order) {
    if (session.state().operations.contains(operation) && earlier(operation).isEmpty()) {
      return new Outcome(null, null, null);
    }
    Optional<Outcome> earlier = earlier(operation);
    boolean owesEdit = isSql && !session.state().operations.contains(operation);
    Order own = earlier.isEmpty() || owesEdit ? order.get() : null;
    Outcome outcome =
        earlier.isPresent()
            ? earlier.orElseThrow()
            : submit(requireNonNull(own).sql, own.overlay, Rows.OUTPUT, operation);
    List<String> touched =
        outcome.touched().stream()
            .filter(part -> isSql || !part.endsWith(Writes.OVERWRITE_MODE))
            .toList();
    boolean edits =
        own != null
            && own.edit != null
            && (outcome.job() == null || outcome.job().state() == JobState.SUCCEEDED);
    if (edits || !touched.isEmpty()) {
      session.changeOnce(
          operation,
          next -> {
            if (outcome.session() instanceof String after && !touched.isEmpty()) {
              session.adopt(next, after, touched);
            }
            if (edits) {
              requireNonNull(requireNonNull(own).edit).accept(next);
            }
          });
    }
    return succeeded(outcome);
  }

  /** Takes values that are text, and never SQL. */
  void configure(Map<String, String> settings, String sql, Consumer<Session.State> edit) {
    Outcome outcome = succeeded(send(sql, settings, Rows.OUTPUT, UUID.randomUUID().toString()));
    session.change(
        next -> {
          if (outcome.session() instanceof String after) {
            session.adopt(next, after, outcome.touched());
          }
          edit.accept(next);
        });
  }

  /** All that the session has set. */
  Map<String, String> settings() {
    Map<String, String> settings = new TreeMap<>();
    if (session.state().sealed != null) {
      rowsOf(succeeded(send("SET", Map.of(), Rows.OUTPUT, UUID.randomUUID().toString())))
          .forEach(
              row -> settings.put(requireNonNull(row.get(0)), requireNonNullElse(row.get(1), "")));
    }
    return settings;
  }

  /** Every page of an outcome's text. */
  List<List<@Nullable String>> rowsOf(Outcome outcome) {
    List<List<@Nullable String>> all = new ArrayList<>();
    long characters = 0;
    for (Rows page = outcome.rows();
        page != null;
        page =
            page.next() == null
                ? null
                : client.rows(requireNonNull(outcome.job()).id(), page.next())) {
      all.addAll(page.rows());
      characters +=
          page.rows().stream()
              .flatMap(List::stream)
              .mapToLong(text -> text == null ? 8 : 8L + text.length())
              .sum();
      if (characters > PlanText.MAX_BYTES) {
        throw new JobException(
            ErrorCode.LIMIT_EXCEEDED,
            "At most %d MiB of text can be shown. Use collect, or write the rows."
                .formatted(PlanText.MAX_BYTES >> 20));
      }
    }
    return all;
  }

  Outcome outcomeOf(String job) {
    return succeeded(followed(client.outcome(job, Duration.ZERO)));
  }

  private Optional<Outcome> earlier(String operation) {
    return client.jobs(Map.of("key", keyOf(session.id, operation))).jobs().stream()
        .findFirst()
        .map(job -> followed(client.outcome(job.id(), Duration.ZERO)));
  }

  private Outcome submit(String sql, Map<String, String> overlay, String output, String operation) {
    for (String reason : session.state().refused.values()) {
      throw new JobException(ErrorCode.NOT_SUPPORTED, reason + " Leave it out, or unset it.");
    }
    try {
      return send(sql, overlay, output, operation);
    } catch (RefusedException e) {
      // Another copy may have taken the key meanwhile, with another statement or session.
      return earlier(operation).orElseThrow(() -> e);
    }
  }

  private Outcome send(String sql, Map<String, String> settings, String output, String operation) {
    String name = requireNonNullElse(session.state().application, "pyspark");
    var submission =
        new Submission(
            sql,
            Map.of(),
            Map.of(),
            output,
            false,
            null,
            com.google.common.base.Ascii.truncate(name, MAX_NAME_LENGTH, ""),
            keyOf(session.id, operation),
            null,
            List.of(),
            null,
            "spark");
    return followed(
        client.execute(
            new Outcome.Request(submission, session.state().sealed, settings),
            new NewKey(keyOf(session.id, operation), session.state().incarnation),
            POLL,
            () -> false));
  }

  private Outcome followed(Outcome first) {
    Outcome outcome = first;
    while (outcome.job() instanceof JobStatus job && !job.state().ended()) {
      exchange.requireClient();
      outcome = client.outcome(job.id(), POLL);
    }
    return outcome;
  }

  private static Outcome succeeded(Outcome outcome) {
    if (outcome.job() instanceof JobStatus job && job.state() != JobState.SUCCEEDED) {
      String code =
          job.state() == JobState.CANCELLED
              ? ErrorCode.CANCELLED.name()
              : String.valueOf(job.errorCode());
      String reason = requireNonNullElse(job.reason(), "The job was cancelled.");
      throw job.splits() > 0 ? Failures.ofRows(code, reason) : Failures.of(code, reason);
    }
    return outcome;
  }
}
