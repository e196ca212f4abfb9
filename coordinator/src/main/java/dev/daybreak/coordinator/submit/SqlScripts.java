package dev.daybreak.coordinator.submit;

import com.google.common.collect.Maps;
import dev.daybreak.api.Grants;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.leader.Planning;
import dev.daybreak.coordinator.leader.ScriptCalls;
import dev.daybreak.coordinator.leader.ScriptPlanning;
import dev.daybreak.coordinator.leader.Seeds;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.results.Results;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.planner.QueryTarget;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.script.Bound;
import dev.daybreak.script.CatalogChanges;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.script.Inserts;
import dev.daybreak.script.Resources;
import dev.daybreak.script.ScriptTargets;
import dev.daybreak.script.SessionState;
import dev.daybreak.script.StatementBinder;
import dev.daybreak.script.ViewQueries;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.TableNeeds;
import dev.daybreak.storage.iceberg.commit.Targets;
import dev.daybreak.storage.iceberg.metadata.SharedLooks;
import dev.daybreak.storage.store.HeapBudget;
import dev.daybreak.storage.store.ObjectStore;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds and carries out statements with the real compiler and catalog. */
public record SqlScripts(ObjectStore store, Planning planning, Places places, Results results)
    implements ScriptPlanning {
  @Override
  public List<StatementText> statements(Job job) {
    Submission script = job.submission();
    return planning.aside(
        () -> StatementText.split(script.sql(), Language.named(script.dialect())));
  }

  /** The same, once all that needs no table has been checked. */
  StatementBinder.Checked check(Job job, SessionState session) {
    String sql = job.submission().sql();
    return planning.withinBudget(
        job.team(),
        Stored.digest(job.team() + " parses " + sql),
        List.of(),
        () -> StatementBinder.check(sql, session, environmentOf(job)));
  }

  @Override
  public Bound bind(Job job, StatementText statement, SessionState session) {
    Resources resources = resourcesOf(job, statement.sql());
    Environment environment = environmentOf(job);
    OutputFormat format = ScriptCalls.formatOf(job.submission());
    return SharedLooks.during(
        () ->
            job.begun() instanceof Inserts begun
                ? StatementBinder.bindRest(statement, session, environment, resources, begun)
                : StatementBinder.bind(statement, session, environment, resources, format));
  }

  @Override
  public SessionState before(Job job, StatementText statement, SessionState session) {
    return StatementBinder.before(
        statement, session, environmentOf(job), resourcesOf(job, statement.sql()));
  }

  @Override
  public SessionState during(Job job, StatementText statement, int number, SessionState session) {
    return StatementBinder.during(
        statement, number, session, environmentOf(job), resourcesOf(job, statement.sql()));
  }

  @Override
  public List<Query> filteredScans(Job job, StatementText statement, SessionState session) {
    return StatementBinder.filteredScans(
        statement, session, environmentOf(job), resourcesOf(job, statement.sql()));
  }

  @Override
  public Map<String, Long> tableBytes(Job job, Set<String> names) {
    Map<String, TableDefinition> given =
        Requests.visible(job.submission().tables(), job.namedTables(), job.grants());
    Map<String, TableDefinition> tables = new TreeMap<>(Maps.filterKeys(given, names::contains));
    names.stream()
        .filter(IcebergUrl::isName)
        .forEach(name -> tables.putIfAbsent(name, TableDefinition.of(IcebergUrl.inCatalog(name))));
    return planning.tableBytes(job.team(), tables, job.grants());
  }

  @Override
  public Query planWithViews(Job job, JobException missing) {
    Submission asked = job.submission();
    Map<String, TableDefinition> given =
        Maps.filterEntries(
            asked.tables(),
            table ->
                table.getValue().grants() != null
                    || !table.getValue().path().equals(IcebergUrl.inCatalog(table.getKey())));
    var resources =
        new TeamResources(
            store,
            results.sessions(),
            planning,
            places,
            job.team(),
            job.grants(),
            SqlPlanning.asReadBy(asked, given),
            Stored.digest(job.team() + " " + asked.sql()),
            job.listed(),
            job.named(),
            job.folderOutputs());
    TableWrite write = TableWrite.of(asked.output(), asked.overwrite(), asked.write());
    var target =
        new QueryTarget(
            OutputFormat.of(asked.output()),
            write,
            write == null
                ? null
                : Targets.look(
                    store, planning.catalog(), asked.output(), write, resources::checkWrite));
    Query query =
        HeapBudget.OF_PROCESS.keeping(
            job.team(), () -> ViewQueries.plan(asked.sql(), target, environmentOf(job), resources));
    return query.madeFrom(
        Stored.digest(
            job.listed().values().stream()
                .filter(used -> used.kindOfDefinition().isPresent())
                .toList()
                .toString()));
  }

  @Override
  public void change(
      String team,
      CatalogIntent intent,
      Attempt attempt,
      @Nullable Grants grants,
      Function<String, TableNeeds> use) {
    CatalogChanges.apply(intent, attempt, ofCatalog(team, grants, attempt.job()), use);
  }

  /** What a change of the catalog reaches, which names no table outside it. */
  private TeamResources ofCatalog(String team, @Nullable Grants grants, String job) {
    return new TeamResources(
        store,
        results.sessions(),
        planning,
        places,
        team,
        grants,
        Map.of(),
        job,
        new TreeMap<>(),
        new TreeSet<>(),
        false);
  }

  ScriptTargets targetsOf(Job job, List<StatementText> statements, SessionState start) {
    return planning.aside(
        () -> new ScriptTargets(statements, start, environmentOf(job), resourcesOf(job, "")));
  }

  @Override
  public boolean sweep(
      String team,
      CatalogIntent intent,
      String job,
      @Nullable Grants grants,
      Function<String, TableNeeds> use) {
    return CatalogChanges.sweep(intent, job, ofCatalog(team, grants, job), use);
  }

  @Override
  public String resultOf(String job, OutputFormat format) {
    return results.urlFor(job, format);
  }

  @Override
  public String rowsFolderOf(String job) {
    return results.rowFolders().folderOf(job);
  }

  @Override
  public Optional<Literal> valueOf(String job, Type type) {
    return results.valueOf(job, type);
  }

  SessionState configure(Job job, SessionState session, Map<String, String> settings) {
    return StatementBinder.configure(session, settings, environmentOf(job));
  }

  TeamResources resourcesOf(Job job, String sql) {
    Submission script = job.submission();
    return new TeamResources(
        store,
        results.sessions(),
        planning,
        places,
        job.team(),
        job.grants(),
        SqlPlanning.asReadBy(
            script, Requests.visible(script.tables(), job.namedTables(), job.grants())),
        Stored.digest(job.team() + " " + sql + Seeds.parametersOf(script)),
        job.listed(),
        job.named(),
        job.folderOutputs());
  }

  private static Environment environmentOf(Job job) {
    Submission script = job.submission();
    return new Environment(
        job.at(), ZoneOffset.UTC, script.parameters(), Language.named(script.dialect()));
  }
}
