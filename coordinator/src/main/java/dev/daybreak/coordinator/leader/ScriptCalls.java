package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.daybreak.api.Grants;
import dev.daybreak.api.Rows;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.InputDigest;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.log.TableDigest;
import dev.daybreak.coordinator.log.Turn;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.script.Bound;
import dev.daybreak.script.CachedRows;
import dev.daybreak.script.CachedViews;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.script.Discarded;
import dev.daybreak.script.Inserts;
import dev.daybreak.script.KnownRows;
import dev.daybreak.script.SessionState;
import dev.daybreak.script.Variables;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.LenientText;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.store.HeapBudget;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Makes the blocking calls of scripts: binds their statements to jobs, and changes the catalog. */
public final class ScriptCalls {
  /** Compressed. A session goes into the log, and back and forth with a client's requests. */
  private static final int MAX_SESSION_BYTES = 256 << 10;

  private static final BlockingCall.Failed FULL_SESSION =
      new BlockingCall.Failed(
          ErrorCode.LIMIT_EXCEEDED,
          "A session's settings, variables, views and functions can take %d KiB when compressed. Drop some."
              .formatted(MAX_SESSION_BYTES >> 10));

  /** Two bytes, and as much again while a value is copied. */
  private static final int HEAP_PER_CHARACTER = 4;

  private static final int MAX_SHOWN_SQL = 16 << 10;

  /**
   * What a turn holds of a job whose output goes to the session: a variable, or a cached view. Or
   * else, of one that writes a new table's files, what then names them.
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Assigned(
      @Nullable String name,
      @Nullable Type type,
      @Nullable List<Boolean> marks,
      CachedRows.@Nullable Filling filling,
      @Nullable CatalogIntent then) {}

  /** What a turn holds of a change of the catalog. Like a commit, it outlives its grants. */
  record Intent(String id, CatalogIntent change, @Nullable Grants grants) {}

  /**
   * Where binding has stopped.
   *
   * @param work what that statement does; null at the script's end, or if it has failed
   */
  public record Next(
      int statement, SessionState session, @Nullable Bound work, @Nullable JobException failure) {}

  private final ScriptPlanning planning;
  private final StoredPlans plans;

  ScriptCalls(ScriptPlanning planning, StoredPlans plans) {
    this.planning = planning;
    this.plans = plans;
  }

  ScriptPlanning planning() {
    return planning;
  }

  /** Binds statements, as long as they only change the session or give rows that nobody wants. */
  public Next advance(
      ScriptPlanning.Job job, List<StatementText> statements, int from, SessionState start) {
    SessionState session = CachedViews.settled(start, from, job.at());
    long counted = start.characters();
    ScriptPlanning.Job later = job;
    for (int n = from; n < statements.size(); n++) {
      boolean wanted = n == statements.size() - 1 && !job.submission().output().isEmpty();
      try {
        StatementText statement = statements.get(n);
        ScriptPlanning.Job turn = later;
        SessionState before = planning.before(turn, statement, session);
        Bound bound =
            plans
                .unlogged()
                .planning(
                    () -> {
                      Bound whole = planning.bind(turn, statement, before);
                      return wanted ? whole : Discarded.rowsOf(whole, before);
                    },
                    ScriptCalls::queriesOf);
        switch (bound) {
          case Bound.SessionChange(SessionState next) -> {
            HeapBudget.current()
                .take(HEAP_PER_CHARACTER * Math.max(0, next.characters() - counted));
            counted = Math.max(counted, next.characters());
            if (!next.variables().equals(session.variables())
                || !next.definitions().equals(session.definitions())) {
              // The session may now hold this statement's clock. The next one's must be later, but
              // not ahead of the real one, and in whole milliseconds, as Parquet's intervals are.
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
              later = turn.after(1);
            }
            session = next;
          }
          case Bound.Writes _, Bound.Export _, Bound.CatalogChange _ -> {
            return new Next(n, planning.during(turn, statement, n + 1, before), bound, null);
          }
          case Bound work -> {
            return new Next(n, before, work, null);
          }
        }
      } catch (JobException e) {
        if (e.codeAtLeader().fault() == ErrorCode.Fault.ENVIRONMENT) {
          throw e;
        }
        return new Next(n, session, null, e);
      }
    }
    return new Next(statements.size(), session, null, null);
  }

  static List<Query> queriesOf(Bound bound) {
    return switch (bound) {
      case Bound.Rows(Query query) -> List.of(query);
      case Bound.Fill fill -> List.of(fill.query());
      case Bound.Export export -> List.of(export.query());
      case Bound.Assignment(var _, Query query, var _) -> List.of(query);
      case Bound.Writes(var writes, var _) -> writes.stream().map(Bound.Write::query).toList();
      case Bound.SessionChange _, Bound.Listing _, Bound.CatalogChange _ -> List.of();
    };
  }

  /** A session as the log holds it. */
  public static Blob pack(SessionState session) {
    Blob blob = Blob.of(session);
    if (blob.size() > MAX_SESSION_BYTES) {
      throw new JobException(FULL_SESSION.code(), FULL_SESSION.message());
    }
    return blob;
  }

  /** It takes room in the thread's {@link HeapBudget}, since a session can grow a thousandfold. */
  public static SessionState unpack(@Nullable Blob session, @Nullable String dialect) {
    HeapBudget.current().take(session == null ? 0 : HEAP_PER_CHARACTER * session.plainBytes());
    if (session == null) {
      return SessionState.INITIAL;
    }
    SessionState state = session.decode(SessionState.class);
    return Stored.hasShortComments(requireNonNull(session.bytes()))
        ? state.withSources(sql -> LenientText.withShortComments(sql, Language.named(dialect)))
        : state;
  }

  public static List<Rows.Column> columnsOf(List<Field> fields) {
    return fields.stream()
        .map(field -> new Rows.Column(field.name(), field.type().toString()))
        .toList();
  }

  /** What was listed keeps its room until the plan is stored. */
  BlockingCall.Result bind(
      BlockingCall.Bind call, Function<JobException, BlockingCall.Failed> judge) {
    var job =
        new ScriptPlanning.Job(
            Seeds.seeded(call.script().submission(), call.job()),
            call.now(),
            call.tables(),
            call.grants(),
            call.begun(),
            call.folderOutputs());
    List<StatementText> statements = planning.statements(job);
    if (statements.size() != requireNonNull(call.script().script()).statements()) {
      return new BlockingCall.Unbound(
          call.statement(),
          new BlockingCall.Failed(
              ErrorCode.NOT_SUPPORTED,
              "Since an upgrade this script has other statements. Check its text, and submit what is left."));
    }
    return HeapBudget.OF_PROCESS.keeping(
        job.team(),
        () -> {
          SessionState before = unpack(call.session(), job.submission().dialect());
          Next next = afterAssignment(call, job, statements, before);
          Blob session = next.session().equals(before) ? null : Blob.of(next.session());
          if (session != null && session.size() > MAX_SESSION_BYTES) {
            return overfilling(
                call,
                next.statement(),
                n -> afterAssignment(call, job, statements.subList(0, n), before).session());
          }
          if (next.failure() instanceof JobException failure) {
            BlockingCall.Failed cause = judge.apply(failure);
            return cause.code().fault() == ErrorCode.Fault.ENVIRONMENT
                ? cause
                : new BlockingCall.Unbound(next.statement(), cause, session);
          }
          return turnOf(call, job, next, statements, session);
        });
  }

  /**
   * Bisects for the statement that has made the session too large, which it is before {@code end}.
   */
  private static BlockingCall.Unbound overfilling(
      BlockingCall.Bind call, int end, IntFunction<SessionState> sessionBefore) {
    int fits = call.assigned() instanceof Turn turn ? turn.statement() : call.statement();
    Blob session = null;
    for (int over = end; over - fits > 1; ) {
      int middle = (fits + over) / 2;
      Blob then = Blob.of(sessionBefore.apply(middle));
      if (then.size() > MAX_SESSION_BYTES) {
        over = middle;
      } else {
        fits = middle;
        session = then;
      }
    }
    return new BlockingCall.Unbound(fits, FULL_SESSION, session);
  }

  /** The same for this effect of any script that has the same team, key and text. */
  private static String requestOf(Change.Submitted script, int statement, int insert) {
    Submission whole = script.submission();
    return "%s %s %d.%d %s"
        .formatted(whole.team(), script.fingerprint(), statement, insert, whole.key());
  }

  private Next afterAssignment(
      BlockingCall.Bind call,
      ScriptPlanning.Job job,
      List<StatementText> statements,
      SessionState session) {
    if (!(call.assigned() instanceof Turn turn)) {
      return advance(job, statements, call.statement(), session);
    }
    Assigned variable = requireNonNull(turn.assignment()).decode(Assigned.class);
    if (variable.then() instanceof CatalogIntent naming) {
      return new Next(turn.statement(), session, new Bound.CatalogChange(naming), null);
    }
    if (variable.filling() instanceof CachedRows.Filling filling) {
      return advance(
          job,
          statements,
          filling.endsStatement() ? call.statement() : turn.statement(),
          filling.doneIn(planning.rowsFolderOf(turn.jobs().getFirst()), session));
    }
    // A value that has expired is worked out again, which has no effect.
    return planning.valueOf(turn.jobs().getFirst(), requireNonNull(variable.type())).orElse(null)
            instanceof Literal value
        ? advance(
            job,
            statements,
            call.statement(),
            Variables.assign(session, requireNonNull(variable.name()), value, variable.marks()))
        : advance(job, statements, turn.statement(), session);
  }

  private BlockingCall.Bound turnOf(
      BlockingCall.Bind call,
      ScriptPlanning.Job job,
      Next next,
      List<StatementText> statements,
      @Nullable Blob session) {
    int n = next.statement();
    var jobs =
        new Jobs(
            call, job.listed().values(), n, n < statements.size() ? statements.get(n).sql() : "");
    Blob assignment = null;
    Blob intent = null;
    Blob inserts = null;
    switch (next.work()) {
      case null -> {}
      case Bound.SessionChange _ ->
          throw new IllegalStateException("Binding goes on after a change of the session");
      case Bound.Rows(Query query) ->
          jobs.returning(Returned.of(query, call.script().submission(), next.session()));
      case Bound.Listing listing ->
          jobs.returning(KnownRows.queryOf(listing, formatOf(call.script().submission())));
      case Bound.Assignment work -> {
        jobs.returning(work.query());
        assignment = Blob.of(new Assigned(work.variable(), work.type(), work.marks(), null, null));
      }
      case Bound.Fill(var filling, var query) -> {
        jobs.filling(query);
        assignment = Blob.of(new Assigned(null, null, null, filling, null));
      }
      case Bound.Writes(var writes, var several) -> {
        writes.forEach(jobs::writing);
        inserts = several == null ? null : Blob.of(several);
      }
      case Bound.Export export -> {
        jobs.add(export.url(), export.replaces(), export.query(), null);
        assignment =
            export.then() == null
                ? null
                : Blob.of(new Assigned(null, null, null, null, export.then()));
      }
      case Bound.CatalogChange(CatalogIntent change) ->
          intent = Blob.of(new Intent(jobs.nextId(), change, call.grants()));
    }
    Optional.ofNullable(next.work())
        .map(ScriptCalls::queriesOf)
        .ifPresent(plans.unlogged()::handedOn);
    List<String> tables = job.named().stream().sorted().toList();
    var bound =
        new BlockingCall.Bound(
            n, session, List.copyOf(jobs.changes), assignment, intent, inserts, tables);
    Batch.requireLoggable(
        Nodes.concat(
            bound.jobs(),
            List.of(
                new Change.Turned(
                    call.job(),
                    0,
                    session,
                    new Turn(
                        n,
                        List.of(),
                        assignment,
                        intent,
                        Instant.EPOCH,
                        inserts,
                        false,
                        tables)))));
    return bound;
  }

  static boolean cascades(@Nullable Blob intent) {
    return intent != null
        && intent.decode(Intent.class).change() instanceof CatalogIntent.DropSchema drop
        && !drop.drops().isEmpty();
  }

  /** The format in which a submission's rows are returned. */
  public static OutputFormat formatOf(Submission job) {
    return List.of(Rows.PARQUET_OUTPUT, Rows.ARROW_OUTPUT).contains(job.output())
        ? OutputFormat.PARQUET
        : OutputFormat.CSV;
  }

  BlockingCall.OfScript change(BlockingCall.ChangeCatalog call, BooleanSupplier stillLeads) {
    Intent intent = call.intent().decode(Intent.class);
    var attempt = new Attempt(intent.id(), call.again(), stillLeads);
    try (var watch = plans.unlogged().watch()) {
      planning.change(
          call.team(),
          intent.change(),
          attempt,
          intent.grants(),
          folder ->
              call.others()
                  .needsOf(
                      folder,
                      plans,
                      watch,
                      intent.change() instanceof CatalogIntent.ExpireSnapshots
                          ? UnloggedPlans.LONGEST_WAIT
                          : UnloggedPlans.BRIEF_WAIT));
    } catch (JobException e) {
      if (!attempt.wasOnlyOutraced()) {
        throw e;
      }
      return new BlockingCall.Outraced(BlockingCall.Failed.of(e));
    }
    return new BlockingCall.CatalogChanged(attempt.needsSweep());
  }

  /** The last change comes first, since only that can have been given up. */
  BlockingCall.CatalogChanged sweep(BlockingCall.SweepCatalog call) {
    boolean waits = false;
    try (var watch = plans.unlogged().watch()) {
      for (Blob each : call.intents().reversed()) {
        Intent intent = each.decode(Intent.class);
        waits |=
            planning.sweep(
                call.team(),
                intent.change(),
                intent.id(),
                intent.grants(),
                folder -> call.others().needsOf(folder, plans, watch, UnloggedPlans.LONGEST_WAIT));
      }
    }
    return new BlockingCall.CatalogChanged(waits);
  }

  /** The jobs of one turn. */
  private final class Jobs {
    final List<Change> changes = new ArrayList<>();
    private final BlockingCall.Bind call;
    private final Collection<TableDigest> listed;
    private final int number;
    private final String sql;
    private final List<String> ids = new ArrayList<>();
    private boolean fills;

    Jobs(BlockingCall.Bind call, Collection<TableDigest> listed, int statement, String sql) {
      this.call = call;
      this.listed = listed;
      this.number = statement + 1;
      this.sql = sql.length() <= MAX_SHOWN_SQL ? sql : sql.substring(0, MAX_SHOWN_SQL) + "...";
    }

    /**
     * The script's id and the statement's number, and then whatever sets it apart from others of
     * those.
     */
    String nextId() {
      // Invariant: no statement's id is another's and then a hyphen. A sweep of a job that has not
      // committed deletes the manifests whose names begin so.
      var id = new StringJoiner("_").add(call.job() + "-" + number);
      if (call.attempt() > 1 && number == call.statement() + 1) {
        id.add("try" + call.attempt());
      }
      if (call.assigned() instanceof Turn turn && turn.statement() + 1 == number) {
        id.add(Long.toString(call.now().toEpochMilli(), Character.MAX_RADIX));
      }
      if (fills) {
        id.add("rows");
      }
      return (before() == 0 ? id : id.add("insert" + (before() + 1))).toString();
    }

    /** How many of the statement's inserts come before the next. */
    private int before() {
      return ids.size() + (call.begun() instanceof Inserts begun ? begun.done() : 0);
    }

    void returning(Query query) {
      returning(new Returned(query, columnsOf(query.select().fields())));
    }

    void returning(Returned result) {
      add(
          planning.resultOf(nextId(), result.query().format()),
          null,
          result.query(),
          result.columns());
    }

    void filling(Query query) {
      fills = true;
      returning(query);
    }

    void writing(Bound.Write write) {
      add(write.output(), null, write.query(), null);
    }

    private void add(
        String output, @Nullable String replaces, Query query, @Nullable List<Rows.Column> result) {
      TableOutput table = query.output();
      String id = nextId();
      Change.Submitted script = call.script();
      Submission whole = script.submission();
      var submission =
          new Submission(
              sql,
              Map.of(),
              Map.of(),
              output,
              replaces != null,
              whole.team(),
              requireNonNullElse(whole.name(), "statement") + " #" + number,
              null,
              null,
              ids.isEmpty() ? List.of() : List.of(ids.getLast()),
              table == null ? null : new TableWrite(table.mode(), List.of()),
              whole.dialect());
      String request = whole.key() == null ? null : requestOf(script, number, before());
      changes.add(
          new Change.Submitted(
              id,
              submission,
              "",
              replaces,
              call.now(),
              script.confined(),
              result,
              null,
              new Change.Submitted.Part(call.job(), request)));
      changes.add(
          new Change.Pinned(
              id,
              plans.keep(id, query.storingIn(planning.rowsFolderOf(id))),
              InputDigest.of(submission, output, query).with(listed)));
      ids.add(id);
    }
  }
}
