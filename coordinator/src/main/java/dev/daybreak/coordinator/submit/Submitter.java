package dev.daybreak.coordinator.submit;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Comparison;
import dev.daybreak.api.Explanation;
import dev.daybreak.api.Outcome;
import dev.daybreak.api.Rows;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.leader.BlockingCalls;
import dev.daybreak.coordinator.leader.Input;
import dev.daybreak.coordinator.leader.Planning;
import dev.daybreak.coordinator.leader.Precondition;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Query;
import dev.daybreak.storage.store.HeapBudget;
import dev.daybreak.storage.store.Outage;
import dev.daybreak.storage.store.StoreException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes in submissions, on their requests' threads, which wait while others plan. */
public final class Submitter {
  private static final int ID_BYTES = 8;

  /** Enough to keep the cores busy, though each also waits for the store. */
  private static final int PREPARED_AT_ONCE =
      3 * Math.max(2, Runtime.getRuntime().availableProcessors());

  private static final Duration LONGEST_TURN = Duration.ofSeconds(2);

  private final Outage outage;
  private final Places places;
  private final Planning planning;
  private final BlockingCalls calls;
  private final QueryIntake queries;
  private final ScriptIntake scripts;
  private final Comparisons comparisons;
  private final ScriptComparisons scriptComparisons;
  private final Turnstile turnstile = new Turnstile(PREPARED_AT_ONCE, LONGEST_TURN);
  private final SecureRandom random = new SecureRandom();
  private final Map<Try, CompletableFuture<?>> underWay = new ConcurrentHashMap<>();

  private record Try(Leadership leader, Object sender, Object request) {}

  public Submitter(Outage outage, BlockingCalls calls, SqlScripts statements, Sessions sessions) {
    this.outage = outage;
    this.calls = calls;
    places = statements.places();
    planning = statements.planning();
    queries = new QueryIntake(statements.store(), planning, calls, places);
    scripts = new ScriptIntake(statements, calls, sessions);
    comparisons = new Comparisons(statements.store(), planning, calls, places, queries);
    scriptComparisons = new ScriptComparisons(statements, comparisons);
  }

  /** A job that is durable, or the answer to statements that need none. One of the two is null. */
  public record Taken(@Nullable String job, @Nullable Outcome answer) {}

  /** One request, as all its tries see it. */
  private record Asked(
      Caller caller,
      String team,
      Submission request,
      ScriptIntake.Terms terms,
      String fingerprint) {}

  /** Returns the job's id once it is durable, or throws the reason for refusing it. */
  public String submit(Leadership leader, Caller caller, String team, Submission request) {
    return requireNonNull(take(leader, caller, team, request, ScriptIntake.Terms.JOB).job());
  }

  /** The same for statements in a session, which may need no job. */
  public Taken execute(Leadership leader, Caller caller, String team, Outcome.Request request) {
    Requests.require(
        Requests.isOfStatements(request.submission()),
        "Statements have no output but '%s' or '%s'.".formatted(Rows.OUTPUT, Rows.PARQUET_OUTPUT));
    Requests.require(
        request.settings().values().stream().allMatch(Objects::nonNull),
        "A setting needs a value.");
    return take(
        leader,
        caller,
        team,
        request.submission(),
        new ScriptIntake.Terms(request.session(), request.settings(), true));
  }

  private Taken take(
      Leadership leader, Caller caller, String team, Submission request, ScriptIntake.Terms terms) {
    Requests.validate(request);
    String fingerprint =
        Requests.fingerprint(request)
            + (terms.session() == null ? "" : Stored.digest(terms.session()))
            + (terms.settings().isEmpty() ? "" : Blob.of(new TreeMap<>(terms.settings())).digest());
    var asked =
        new Asked(
            caller,
            team,
            request.inDialect(dialectOf(leader, team, request.dialect())),
            terms,
            fingerprint);
    String key = request.key();
    Supplier<Taken> work = () -> take(leader, asked);
    return key == null
        ? work.get()
        : once(
            new Try(leader, caller, List.of(team, key, fingerprint, terms.takesAnswer())),
            Taken.class,
            work);
  }

  private static @Nullable String dialectOf(
      Leadership leader, String team, @Nullable String given) {
    return given != null
        ? given
        : leader
            .ask(reports -> Optional.ofNullable(reports.log().settings().dialects().get(team)))
            .orElse(null);
  }

  /** A client that tires of long pinning or planning tries again, and joins the work under way. */
  private <T> T once(Try thisTry, Class<T> type, Supplier<T> work) {
    var mine = new CompletableFuture<T>();
    CompletableFuture<?> earlier = underWay.putIfAbsent(thisTry, mine);
    if (earlier == null) {
      var _ = mine.completeAsync(work, Runnable::run);
      underWay.remove(thisTry);
    }
    return earlier == null ? Async.join(mine) : type.cast(Async.join(earlier));
  }

  private Taken take(Leadership leader, Asked asked) {
    Precondition isNew =
        (log, _) -> log.repeatOf(asked.team(), asked.request().key(), asked.fingerprint());
    Precondition isOpen =
        asked
            .caller()
            .token()
            .and(isNew)
            .and(CancelledKeys.lack(asked.team(), asked.request().key()))
            .and(asked.caller().notRefused())
            .and(
                ForgottenKeys.lack(
                    asked.team(), asked.request().key(), asked.caller().incarnation()));
    while (true) {
      // An earlier verdict goes through the log too: it may not be witnessed yet.
      Taken taken =
          holds(leader, isOpen)
              ? attempt(leader, asked, isOpen)
              : takenBy(
                  leader.propose(isOpen.and((_, _) -> Verdict.TOO_LATE), new Change.Barrier()));
      if (taken != null) {
        return taken;
      }
    }
  }

  /** Null if a grant was revoked, or the output was written, while the job was prepared. */
  private static @Nullable Taken takenBy(Verdict verdict) {
    return switch (verdict) {
      case Verdict.Repeated(String job) -> new Taken(job, null);
      case Verdict.Refused(ErrorCode code, String message) -> throw new JobException(code, message);
      case Verdict.TooLate(), Verdict.Accepted() -> null;
    };
  }

  private static boolean holds(Leadership leader, Precondition precondition) {
    return leader.ask(reports -> precondition.judge(reports.log(), Instant.now()) == null);
  }

  /** Prepares the job and logs it, under the grants of this moment. */
  private @Nullable Taken attempt(Leadership leader, Asked asked, Precondition isOpen) {
    Caller caller = asked.caller();
    String team = asked.team();
    Sender sender = caller.actingFor(team, leader);
    Precondition stands = isOpen.and(Precondition.stillGranted(team, sender.grants()));
    String job = "j" + HexFormat.of().formatHex(randomBytes());
    Instant now = Instant.ofEpochMilli(System.currentTimeMillis());
    long looked = leader.ask(reports -> reports.log().position().version());
    Verdict verdict;
    try {
      Prepared prepared = inTurn(leader, team, () -> prepare(leader, job, sender, asked, now));
      if (prepared instanceof Prepared.Answered(Outcome answer)) {
        var _ = leader.currentSettings();
        return holds(leader, stands) ? new Taken(null, answer) : null;
      }
      Change[] changes = ((Prepared.Job) prepared).changes().toArray(Change[]::new);
      String output = ((Change.Submitted) changes[0]).submission().output();
      Precondition isAsSeen =
          (log, _) -> log.mayHavePublished(output, looked) ? Verdict.TOO_LATE : null;
      verdict = leader.propose(stands.and(isAsSeen), changes);
      if (!(verdict instanceof Verdict.Accepted)
          && changes[changes.length - 1] instanceof Change.Pinned(_, Blob query, _)
          && query.bytes() == null) {
        calls.plans().discard(job);
      }
    } catch (JobException e) {
      verdict = Caller.refusalOf(forRequest(e));
    } catch (StoreException e) {
      verdict = Caller.refusalOf(forRequest(e.asJobException()));
    } finally {
      queries.newTables().forget(job);
    }
    return takenBy(
        switch (verdict) {
          case Verdict.Accepted() -> new Verdict.Repeated(job);
          // Another try may have got in meanwhile, under any leader, and even have written its
          // output.
          case Verdict.Refused refusal -> caller.refuse(leader, stands, refusal);
          default -> verdict;
        });
  }

  private Prepared inTurn(Leadership leader, String team, Supplier<Prepared> work) {
    long cameNanos = System.nanoTime();
    return turnstile.pass(
        team,
        () -> {
          long beganNanos = System.nanoTime();
          try {
            return work.get();
          } finally {
            leader.account(
                new Input.Prepared(
                    (beganNanos - cameNanos) / 1000, (System.nanoTime() - beganNanos) / 1000));
          }
        });
  }

  private Prepared prepare(Leadership leader, String job, Sender sender, Asked asked, Instant now) {
    Resuming resuming =
        asked.request().resumes() instanceof String earlier
            ? resuming(leader, asked, earlier)
            : null;
    return Requests.isOfStatements(asked.request())
        ? HeapBudget.OF_PROCESS.keeping(
            sender.team(),
            () ->
                scripts.prepare(
                    leader,
                    job,
                    sender,
                    asked.request(),
                    asked.terms(),
                    resuming,
                    asked.fingerprint(),
                    now))
        : new Prepared.Job(
            List.of(
                queries.prepare(leader, job, sender, asked.request(), asked.fingerprint(), now)));
  }

  private Resuming resuming(Leadership leader, Asked asked, String earlier) {
    Requests.require(!asked.terms().takesAnswer(), "Statements in a session cannot resume a job.");
    Resuming resuming = leader.ask(reports -> Resuming.of(reports.log(), asked.team(), earlier));
    return planning.aside(
        () -> {
          resuming.requireSameStart(asked.request());
          return resuming;
        });
  }

  /**
   * Keys that the store has stopped accepting, as in a rotation, are worth another try. Those that
   * it never did are likelier mistyped, which the user should hear at once.
   */
  private JobException forRequest(JobException failure) {
    ErrorCode code = outage.hasServed() ? failure.codeAtLeader() : failure.code();
    return code == failure.code() ? failure : new JobException(code, failure.getMessage(), failure);
  }

  /** The plan that a submission would get now. */
  public Explanation explain(
      Leadership leader, Caller caller, String team, Explanation.Request request) {
    Requests.require(request.sql() != null, "The request needs 'sql'.");
    var inDialect =
        new Explanation.Request(
            request.sql(),
            request.tables(),
            request.parameters(),
            request.team(),
            dialectOf(leader, team, request.dialect()));
    return new Explanation(
        answer(
            leader,
            caller,
            team,
            request,
            String.class,
            sender -> {
              Submission job = queries.unwritten(leader, sender, inDialect);
              Query query = calls.compile(job, Instant.now(), sender.grants());
              return planning.aside(() -> planning.explain(query));
            }));
  }

  /** How a job differs from the one that the request would start now. */
  public Comparison compare(Leadership leader, Caller caller, LoggedJob job, Submission request) {
    Requests.validate(request);
    if (!Requests.fingerprint(request).equals(job.submitted().fingerprint())) {
      return new Comparison(true, false, false);
    }
    Submission asked = request.inDialect(job.submission().dialect());
    Object question = List.of(job.id(), job.state(), request);
    return answer(
        leader,
        caller,
        job.team(),
        question,
        Comparison.class,
        sender ->
            Requests.isOfStatements(request)
                ? scriptComparisons.compare(leader, sender, job, asked)
                : comparisons.compare(leader, sender, job, asked));
  }

  /** Answers a question that changes nothing, under grants that still hold when it is answered. */
  private <T> T answer(
      Leadership leader,
      Caller caller,
      String team,
      Object question,
      Class<T> type,
      Function<Sender, T> work) {
    while (true) {
      Sender sender = caller.actingFor(team, leader);
      var answer = new CompletableFuture<T>();
      var _ =
          answer.completeAsync(
              () -> once(new Try(leader, sender, question), type, () -> work.apply(sender)),
              Runnable::run);
      // A refusal too may tell of what is no longer granted.
      var _ = leader.currentSettings();
      if (holds(leader, Precondition.stillGranted(team, sender.grants()))) {
        try {
          return Async.join(answer);
        } catch (JobException e) {
          throw forRequest(e);
        } catch (StoreException e) {
          throw forRequest(e.asJobException());
        }
      }
    }
  }

  public Sessions sessions() {
    return scripts.sessions();
  }

  /** Refuses a table that the sender could not use. */
  public void check(Sender sender, TableDefinition table) {
    places.check(table, sender.grants());
  }

  private byte[] randomBytes() {
    byte[] bytes = new byte[ID_BYTES];
    random.nextBytes(bytes);
    return bytes;
  }
}
