package dev.daybreak.coordinator.submit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.daybreak.api.Comparison;
import dev.daybreak.api.JobState;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.leader.ScriptCalls;
import dev.daybreak.coordinator.leader.ScriptPlanning;
import dev.daybreak.coordinator.log.Action;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Cursor;
import dev.daybreak.coordinator.log.InputDigest;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.TableDigest;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.AsOf;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableRead;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.script.ScriptTargets;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.iceberg.commit.CommittedRows;
import dev.daybreak.storage.iceberg.commit.StatementId;
import dev.daybreak.storage.store.HeapBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether others have changed what a script has read or written so far.
 *
 * <p>Invariant: what cannot be compared has changed. A table that the script writes itself is
 * unchanged if the script's commit is its latest and no others have changed its rows or columns
 * since it was read, or if the script has dropped it. So is one that it was the last to alter, if
 * no others have changed its rows.
 */
record ScriptComparisons(SqlScripts scripts, Comparisons queries) {
  private static final Comparison UNKNOWN = new Comparison(false, true, true);

  /** A statement's job, and its output under the name that the script has since given it. */
  private record Write(LoggedJob job, String url) {
    boolean succeeded() {
      return job.state() == JobState.SUCCEEDED;
    }
  }

  Comparison compare(Leadership leader, Sender sender, LoggedJob script, Submission request) {
    Submission asked = script.submission();
    var job =
        new ScriptPlanning.Job(
            Requests.settled(request, script.team(), request.tables(), asked.output()),
            script.submitted().at(),
            leader.ask(reports -> reports.log().settings().tablesOf(script.team())),
            sender.grants());
    List<LoggedJob> jobs = jobsOf(script.id(), leader);
    while (jobs != null) {
      Comparison found = compare(script, job, jobs);
      List<LoggedJob> since = jobsOf(script.id(), leader);
      // A statement that began meanwhile may have made the change.
      if (!found.inputChanged() || (since != null && since.size() == jobs.size())) {
        return found;
      }
      jobs = since;
    }
    return UNKNOWN;
  }

  private static @Nullable List<LoggedJob> jobsOf(String id, Leadership leader) {
    return leader.ask(reports -> Optional.ofNullable(jobsOf(id, reports.log()))).orElse(null);
  }

  /** Null if the history has dropped any of what they listed. */
  private static @Nullable List<LoggedJob> jobsOf(String id, JobLog log) {
    if (!(log.find(id) instanceof LoggedJob script) || script.stripped()) {
      return null;
    }
    List<LoggedJob> jobs =
        script.cursor() instanceof Cursor cursor
            ? cursor.jobs().flatMap(job -> Stream.ofNullable(log.find(job))).toList()
            : List.of(script);
    boolean whole = !(script.cursor() instanceof Cursor all) || all.jobs().count() == jobs.size();
    return whole
            && jobs.stream()
                .allMatch(job -> job.input() instanceof InputDigest input && input.tables() != null)
        ? jobs
        : null;
  }

  private Comparison compare(LoggedJob script, ScriptPlanning.Job job, List<LoggedJob> jobs) {
    Change.Submitted.Script start = script.submitted().script();
    ScriptTargets targets =
        scripts.targetsOf(
            job,
            scripts.statements(job),
            ScriptCalls.unpack(start == null ? null : start.session(), job.submission().dialect()));
    int done = script.cursor() instanceof Cursor cursor ? cursor.done() : 0;
    List<Write> writes = new ArrayList<>();
    for (LoggedJob each : jobs) {
      if (!(each.action() instanceof Action.ReturnRows)) {
        int next = StatementId.of(each.id()).map(StatementId::statement).orElse(done);
        writes.add(new Write(each, targets.renamed(each.output(), next, done)));
      }
    }
    // By table, its last writer that may have committed, and the last that has.
    Map<String, Write> writing = new HashMap<>();
    Map<String, Write> written = new HashMap<>();
    for (Write each : writes) {
      (each.succeeded() ? written : writing).put(keyOf(each.url), each);
    }
    boolean inputChanged =
        jobs.stream()
            .flatMap(each -> requireNonNull(requireNonNull(each.input()).tables()).stream())
            .filter(table -> table.needs() != TableDigest.Right.WRITE)
            .distinct()
            .anyMatch(
                table ->
                    table.kindOfDefinition().orElse(null) instanceof StoredSql.Kind kind
                        ? isRedefined(kind, table, script.id(), job, targets)
                        : !isLastToChange(written.get(keyOf(table.url())), table, script.id(), job)
                            && !targets.hasRemoved(table.url())
                            && !isAsListed(table, job)
                            && !isAltered(table, script.id(), job)
                            && !isLastToChange(
                                writing.get(keyOf(table.url())), table, script.id(), job));
    Set<String> touchedSince =
        Maps.filterValues(written, last -> !targets.endsWithout(last.url) && !isLatest(last, job))
            .keySet();
    boolean outputChanged =
        script.state() == JobState.SUCCEEDED
            && writes.stream()
                .filter(each -> each.succeeded() && touchedSince.contains(keyOf(each.url)))
                .anyMatch(
                    each ->
                        !Comparisons.stands(
                            queries.published(each.job, each.url, job.grants()),
                            each.job,
                            each.job.submission().write()));
    return new Comparison(false, inputChanged, outputChanged);
  }

  /** What the script itself has defined or dropped does not count. */
  private boolean isRedefined(
      StoredSql.Kind kind,
      TableDigest then,
      String script,
      ScriptPlanning.Job job,
      ScriptTargets targets) {
    TeamResources resources = scripts.resourcesOf(job, "");
    return new CatalogLookup(resources.catalog(), resources.store(), resources::checkRead, "read")
                .stored(kind, then.name())
                .orElse(null)
            instanceof CatalogLookup.Stored now
        ? !TableDigest.of(kind, now).equals(then)
            && !String.valueOf(now.receipt()).startsWith(script + "-")
        : !targets.actsOn(kind, then.name()) && !targets.dropsSchemaOf(then.name());
  }

  private boolean isLastToChange(
      @Nullable Write writer, TableDigest table, String script, ScriptPlanning.Job job) {
    TeamResources resources = scripts.resourcesOf(job, "");
    return isLatest(writer, job)
        && !(table.read() instanceof TableRead read
            && CommittedRows.isAlsoChangedByOthers(
                id -> id.startsWith(script + "-"),
                read,
                resources.store(),
                resources.catalog(),
                resources::checkRead));
  }

  private boolean isLatest(@Nullable Write writer, ScriptPlanning.Job job) {
    return writer != null
        && queries.published(writer.job, writer.url, job.grants()) == CommittedRows.LATEST;
  }

  private boolean isAltered(TableDigest table, String script, ScriptPlanning.Job job) {
    TeamResources resources = scripts.resourcesOf(job, "");
    return table.read() instanceof TableRead read
        && AsOf.in(table.name()) == null
        && job.listed().get(table.name()) instanceof TableDigest now
        && now.url().equals(table.url())
        && CommittedRows.isOnlyChangedBy(
            id -> id.startsWith(script + "-"),
            read,
            resources.store(),
            resources.catalog(),
            resources::checkRead);
  }

  private boolean isAsListed(TableDigest table, ScriptPlanning.Job job) {
    TeamResources resources = scripts.resourcesOf(job, "");
    if (table.files() instanceof TableSpec files) {
      var _ =
          HeapBudget.OF_PROCESS.keeping(job.team(), () -> resources.pinFiles(table.name(), files));
      return job.listed().get(table.name()) instanceof TableDigest now && table.isListedAs(now);
    }
    // A name that the job is given hides the catalog's, also if it is new.
    String given = AsOf.without(table.name());
    TableSpec spec =
        resources.tableNames().contains(given)
            ? resources.table(given)
            : TableSpec.of(IcebergUrl.inCatalog(given));
    Map<String, TableSpec> wanted =
        Map.of(
            table.name(),
            given.equals(table.name())
                ? spec
                : TableSpec.of(spec.url() + AsOf.suffixOf(table.name())));
    var _ = HeapBudget.OF_PROCESS.keeping(job.team(), () -> resources.pin(wanted));
    return job.listed().get(table.name()) instanceof TableDigest now && table.isListedAs(now);
  }

  /** The same for a table that is read, and for the output of a job that writes it. */
  private static String keyOf(String url) {
    return IcebergUrl.catalogName(url) instanceof String name
        ? NameCase.fold(name)
        : IcebergUrl.place(url);
  }
}
