package dev.daybreak.coordinator.submit;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Rows;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.leader.BlockingCalls;
import dev.daybreak.coordinator.leader.Returned;
import dev.daybreak.coordinator.leader.ScriptCalls;
import dev.daybreak.coordinator.leader.ScriptPlanning;
import dev.daybreak.coordinator.leader.Seeds;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.InputDigest;
import dev.daybreak.coordinator.log.TableDigest;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.script.Bound;
import dev.daybreak.script.KnownRows;
import dev.daybreak.script.SessionState;
import dev.daybreak.script.StatementBinder;
import dev.daybreak.sql.syntax.StatementText;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Checks a script. If it only sets up its session and then asks for rows, that is bound at once: it
 * is refused as a query is, and becomes a plain job, or needs none.
 */
record ScriptIntake(SqlScripts scripts, BlockingCalls calls, Sessions sessions) {
  /** Larger answers are paged, as a job's result is. */
  private static final int MAX_ANSWERED_CHARACTERS = 4 << 20;

  /**
   * What a client has sent beside the submission.
   *
   * @param takesAnswer whether it can do without a job
   */
  record Terms(@Nullable String session, Map<String, String> settings, boolean takesAnswer) {
    static final Terms JOB = new Terms(null, Map.of(), false);
  }

  Prepared prepare(
      Leadership leader,
      String id,
      Sender sender,
      Submission request,
      Terms terms,
      @Nullable Resuming resuming,
      String fingerprint,
      Instant now) {
    Requests.require(
        !request.overwrite() && request.write() == null,
        "A script's statements say how they write. Only a job with an output can overwrite or append.");
    Submission script =
        Requests.settled(request, sender.team(), request.tables(), request.output());
    var job =
        new ScriptPlanning.Job(
            Seeds.seeded(script, id),
            now,
            leader.ask(reports -> reports.log().settings().tablesOf(sender.team())),
            sender.grants());
    SessionState found =
        ScriptCalls.unpack(sessions.open(sender.team(), terms.session()), script.dialect());
    scripts.results().rowFolders().handOver(List.of(), found.rowFolders(), now);
    SessionState session =
        terms.takesAnswer()
            ? scripts.configure(job, found.withTouched(List.of()), terms.settings())
            : found;
    Blob packed = terms.takesAnswer() ? ScriptCalls.pack(session) : null;
    StatementBinder.Checked checked = scripts.check(job, session);
    List<StatementText> statements = checked.statements();
    Requests.require(!statements.isEmpty() || terms.takesAnswer(), "The script has no statement.");
    var start = new Change.Submitted.Script(statements.size(), packed);
    if (resuming != null && resuming.statement() > 0) {
      start =
          new Change.Submitted.Script(
              statements.size(), resuming.session(), resuming.statement(), resuming.used());
      List<String> cached = ScriptCalls.unpack(resuming.session(), script.dialect()).rowFolders();
      scripts.results().rowFolders().handOver(List.of(), cached, now);
    }
    var whole =
        new Change.Submitted(
            id, script, fingerprint, null, now, sender.grants() != null, null, start, null);
    boolean atOnce =
        start.from() == 0
            && !script.output().isEmpty()
            && script.after().isEmpty()
            && !checked.writes();
    Optional<Prepared> bound =
        atOnce ? bind(whole, job, statements, session, terms) : Optional.empty();
    return bound.orElse(new Prepared.Job(List.of(whole)));
  }

  /** Empty if it takes more than one query. */
  private Optional<Prepared> bind(
      Change.Submitted whole,
      ScriptPlanning.Job job,
      List<StatementText> statements,
      SessionState session,
      Terms terms) {
    ScriptCalls.Next next = calls.scripts().advance(job, statements, 0, session);
    boolean changed = !next.session().equals(session);
    if (next.failure() instanceof JobException failure) {
      if (changed && terms.takesAnswer()) {
        // A refusal cannot return what the statements before have set. A failed script does.
        return Optional.empty();
      }
      throw failure;
    }
    if (next.statement() < statements.size() - 1) {
      return Optional.empty();
    }
    OutputFormat format = ScriptCalls.formatOf(job.submission());
    Bound work = next.work();
    Query query =
        switch (work) {
          case Bound.Rows(Query asked) -> asked;
          case Bound.Listing listing -> KnownRows.queryOf(listing, format);
          case null, default -> null;
        };
    Returned returned = query == null ? null : Returned.of(query, job.submission(), next.session());
    Rows rows =
        returned == null
                || !returned.query().select().equals(query == null ? null : query.select())
                || format == OutputFormat.PARQUET
            ? null
            : rowsOf(
                work instanceof Bound.Listing listing
                    ? listing
                    : KnownRows.of(returned.query()).orElse(null));
    if (terms.takesAnswer() && (work == null || rows != null)) {
      scripts
          .results()
          .rowFolders()
          .handOver(session.rowFolders(), next.session().rowFolders(), job.at());
      return Optional.of(
          new Prepared.Answered(sessions.outcome(job.team(), null, next.session(), rows)));
    }
    if (changed && terms.takesAnswer()) {
      // Only a script's record keeps the session that its client will ask for.
      return Optional.empty();
    }
    return Optional.ofNullable(returned).map(result -> plain(whole, job.listed().values(), result));
  }

  private Prepared plain(Change.Submitted whole, Collection<TableDigest> listed, Returned result) {
    Query query = result.query();
    String id = whole.job();
    String output = scripts.resultOf(id, query.format());
    Submission asked = whole.submission();
    Submission job = Requests.settled(asked, requireNonNull(asked.team()), asked.tables(), output);
    var submitted =
        new Change.Submitted(
            id, job, whole.fingerprint(), null, whole.at(), whole.confined(), result.columns());
    return new Prepared.Job(
        List.of(
            submitted,
            new Change.Pinned(
                id,
                calls.plans().keep(id, query.storingIn(scripts.rowsFolderOf(id))),
                InputDigest.of(job, output, query).with(listed))));
  }

  /** Null if they need a job after all. */
  private static @Nullable Rows rowsOf(Bound.@Nullable Listing listing) {
    if (listing == null || !KnownRows.isPlain(listing)) {
      return null;
    }
    List<List<@Nullable String>> rows = KnownRows.textOf(listing);
    long characters =
        rows.stream()
            .flatMap(List::stream)
            .mapToLong(text -> text == null ? 1 : text.length() + 1)
            .sum();
    return characters > MAX_ANSWERED_CHARACTERS
        ? null
        : new Rows(ScriptCalls.columnsOf(listing.columns()), rows, null);
  }
}
