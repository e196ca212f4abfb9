package dev.daybreak.script;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.table.AsOf;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.planner.Optimizer;
import dev.daybreak.planner.QueryTarget;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.FileTables;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.sql.SqlException;
import dev.daybreak.sql.bind.ValuelessColumns;
import dev.daybreak.sql.bind.names.TableColumn;
import dev.daybreak.sql.scalar.TimeParameters;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.Substitution;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.sql.syntax.TypeName;
import dev.daybreak.sql.syntax.ViewRows;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.commit.Targets;
import dev.daybreak.storage.iceberg.rest.ChosenFolders;
import dev.daybreak.storage.store.ObjectStores;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One statement's surroundings while it is bound, and the steps that all kinds of statement share.
 */
public final class Binding {
  private final StatementText source;
  private final SessionState session;
  private final Environment environment;
  private final Resources resources;
  private final OutputFormat format;
  private final Origin origin;

  /** So that all queries of one statement read the same files. */
  private final Map<String, PinnedTable> pinned = new TreeMap<>();

  private final Map<TableSpec, PinnedTable> pinnedParts = new HashMap<>();

  /** Whether several of the statement's queries give rows, and so need one listing of a table. */
  boolean readsWholeTables;

  private final RecordedFiles recordedFiles;

  /** A folder that the statement replaces, and so must read as it is now. */
  @Nullable String overwritten;

  /**
   * @param source with its variables filled in
   * @param format of the object in which a query's rows are returned
   */
  Binding(
      StatementText source,
      SessionState session,
      Environment environment,
      Resources resources,
      OutputFormat format) {
    this.source = source;
    this.session = session;
    this.environment = environment;
    this.resources = resources;
    this.format = format;
    this.origin =
        new Origin(source.placed(), Settings.spark(session, environment), session.namespace());
    this.recordedFiles = new RecordedFiles(resources, origin);
  }

  /** The same statement in another session. */
  Binding in(SessionState other) {
    return new Binding(source, other, environment, resources, format);
  }

  /** The statement, with its variables filled in. */
  public StatementText source() {
    return source;
  }

  /** For errors that point into the statement. */
  public SqlText text() {
    return origin.text();
  }

  public Origin origin() {
    return origin;
  }

  public SessionState session() {
    return session;
  }

  public Environment environment() {
    return environment;
  }

  public Resources resources() {
    return resources;
  }

  /** What SET has given, such as {@code spark.sql.sources.partitionOverwriteMode}. */
  public Optional<String> setting(String name) {
    return Optional.ofNullable(session.settings().get(name))
        .map(value -> Substitution.plain(value, environment.parameters()));
  }

  /** The {@code namespace.table} that a name means in the catalog. */
  public String tableName(Name name) {
    return TableNames.qualified(name, origin);
  }

  /** The URL of a table to write, with its folder. It need not exist, but must be granted. */
  public String locate(Name name) {
    return locate(IcebergUrl.inCatalog(tableName(name)), null);
  }

  /** The same for a table's URL, with any folder that a new table is asked to have. */
  String locate(String url, @Nullable String location) {
    String located =
        IcebergUrl.moved(resources.catalog().locate(url, location), ObjectStores::absolute);
    String granted = Catalog.checkFolder(located, "write", () -> resources.writable(located));
    if (location != null) {
      // A folder of its own must not give a team a name in another's schema.
      var _ = locate(url, null);
      new ChosenFolders(resources.catalog(), resources.store()).requireOwn(located);
    }
    return granted;
  }

  /** Looks at a located table. Call this before pinning any input, which may be that table. */
  public QueryTarget target(String located, TableWrite write) {
    return new QueryTarget(
        OutputFormat.PARQUET,
        write,
        Targets.look(
            resources.store(), resources.catalog(), located, write, resources::checkWrite));
  }

  /** The target of a query whose rows are returned or discarded. */
  public QueryTarget rowsTarget() {
    return new QueryTarget(format, null, null);
  }

  /**
   * A query of this statement, or one made up for it, with the views and functions that it uses.
   */
  public Script scriptOf(Query query) {
    return scriptOf(List.of(), query);
  }

  /** The same, where the query may also use these. */
  Script scriptOf(List<Statement.Temporary> own, Query query) {
    var used = new UsedDefinitions(session, environment, resources).readingCaches();
    own.forEach(definition -> used.add(new Script.Definition(origin, definition)));
    used.addThoseOf(query, origin);
    var variables =
        origin.spark() == null
            ? TimeParameters.passedOn(
                session.variables(), session.marks(), environment.parameters())
            : session.variables();
    return new Script(origin, used.inOrder(), variables, query);
  }

  /** The tables that a query reads. Each is pinned once for the whole statement. */
  public Map<String, PinnedTable> pin(Script script) {
    return pin(script, Map.of());
  }

  /** The same, for a query that also scans tables which its caller has made. */
  Map<String, PinnedTable> pin(Script script, Map<String, PinnedTable> made) {
    Map<String, PinnedTable> tables =
        pin(TableNames.usedBy(script, resources.tableNames(), resources.catalog().exists()));
    tables.putAll(recordedFiles.readingsOf(script, tables));
    tables.putAll(CachedRows.pin(script, this));
    Map<String, TableSpec> partitioned = new TreeMap<>();
    FileTables.of(script)
        .forEach(
            (name, wanted) -> {
              if (!readsWholeTables
                  && !pinned.containsKey(name)
                  && WantedPartitions.canNarrow(wanted)) {
                partitioned.put(name, wanted.spec());
                tables.put(name, pinPart(name, wanted.spec().wanting(List.of())));
              } else {
                PinnedTable whole =
                    pinned.computeIfAbsent(name, _ -> PathReads.pin(name, wanted, this));
                if (script.origin().hasLegacyTimes()) {
                  PathReads.requireNoLooseDates(wanted.spec(), whole);
                }
                tables.put(name, whole);
              }
            });
    if (!partitioned.isEmpty()) {
      Map<String, PinnedTable> all = new TreeMap<>(tables);
      all.putAll(made);
      List<Node.Scan> scans = scansOf(script, all);
      partitioned.forEach(
          (name, spec) ->
              tables.put(name, pinPart(name, WantedPartitions.narrowed(name, spec, scans))));
    }
    return tables;
  }

  private PinnedTable pinPart(String name, TableSpec spec) {
    return pinnedParts.computeIfAbsent(spec, _ -> resources.pinFiles(name, spec));
  }

  /** None for a query with a fault, which its plan will show. */
  private List<Node.Scan> scansOf(Script script, Map<String, PinnedTable> tables) {
    return resources.withinBudget(
        tables.values(),
        () -> {
          try {
            return Optimizer.scansOf(
                SqlCompiler.compile(script, QueryPlans.schemasOf(tables), environment, _ -> 0));
          } catch (SqlException _) {
            return List.of();
          }
        });
  }

  /** Takes names of the job's own tables, or of the catalog's. */
  Map<String, PinnedTable> pin(Set<String> used) {
    Set<String> given = resources.tableNames();
    Map<String, TableSpec> wanted = new TreeMap<>();
    for (String name : Sets.difference(used, pinned.keySet())) {
      wanted.put(
          name,
          given.contains(AsOf.without(name))
              ? environment.reading(given(name))
              : TableSpec.of(IcebergUrl.inCatalog(name)));
    }
    pinned.putAll(resources.pin(wanted));
    return new TreeMap<>(Maps.filterKeys(pinned, used::contains));
  }

  private TableSpec given(String name) {
    TableSpec table = resources.table(AsOf.without(name));
    if (AsOf.in(name) == null) {
      return table;
    }
    if (!IcebergUrl.is(table.url())) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "Only an Iceberg table has snapshots, and %s is plain files."
              .formatted(AsOf.without(name)));
    }
    return TableSpec.of(table.url() + AsOf.suffixOf(name));
  }

  /** The value cast to the type; empty if it takes more than the optimizer to work that out. */
  Optional<Literal> constant(Expression value, TypeName type) {
    var cast = new Expression.Cast(value.at(), value, type, false, false);
    var item = new Expression.Aliased(value.at(), cast, new Name(value.at(), "value"));
    return KnownRows.of(plan(scriptOf(StoredDefinitions.select(List.of(item), null)), rowsTarget()))
        .map(known -> known.rows().getFirst().getFirst());
  }

  /** The same statement at another time. */
  Binding at(Instant now) {
    return new Binding(
        source,
        session,
        new Environment(now, environment.zone(), environment.parameters(), environment.language()),
        resources,
        format);
  }

  /** Checks a query, and gives its names and types. It is not optimised. */
  public Select check(Script script) {
    Map<String, PinnedTable> tables = pin(script);
    return resources.withinBudget(
        tables.values(),
        () -> SqlCompiler.compile(script, QueryPlans.schemasOf(tables), environment, _ -> 0));
  }

  /** As {@link ValuelessColumns#copies}. */
  Map<String, TableColumn> copies(Script script) {
    return ofOutputs(script, ValuelessColumns::copies);
  }

  /** As {@link ValuelessColumns#naming}. */
  ViewRows.Naming naming(Script script) {
    return ofOutputs(script, ValuelessColumns::naming);
  }

  private <T> T ofOutputs(Script script, Function<ValuelessColumns, T> question) {
    Map<String, PinnedTable> tables = pin(script);
    return resources.withinBudget(
        tables.values(),
        () ->
            question.apply(
                new ValuelessColumns(
                    script,
                    QueryPlans.schemasOf(tables),
                    environment.now().atZone(environment.zone()),
                    _ -> 0)));
  }

  /** As {@link ValuelessColumns#guessed}. */
  List<String> guessed(Script script) {
    Map<String, PinnedTable> tables = pin(script);
    return resources.withinBudget(
        tables.values(), () -> QueryPlans.guessed(script, tables, _ -> 0, environment));
  }

  /** Plans a query whose input is pinned. See {@link QueryPlans#plan}. */
  dev.daybreak.plan.Query plan(
      Script script,
      Map<String, PinnedTable> tables,
      BiFunction<Select, Map<String, PinnedTable>, dev.daybreak.plan.Query> finish) {
    return resources.pinKeptFiles(
        resources.withinBudget(
            tables.values(),
            () ->
                QueryPlans.plan(
                    script, tables, QueryTarget::misfitsOfAnyTable, finish, environment)));
  }

  /** Pins a query's input, and plans it. */
  public dev.daybreak.plan.Query plan(Script script, QueryTarget target) {
    Map<String, PinnedTable> tables = pin(script);
    return resources.pinKeptFiles(
        resources.withinBudget(
            tables.values(), () -> QueryPlans.plan(script, tables, target, environment)));
  }
}
