package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.sql.SqlException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One query, and what it may use.
 *
 * @param defined each after those that it uses
 * @param variables the values that earlier statements have left, by folded name
 * @param keepsOrder whether the order of a view or subquery counts as the query's own
 * @param seed of the random values that name none
 */
public record Script(
    Origin origin,
    List<Definition> defined,
    Map<String, Literal> variables,
    Query query,
    boolean keepsOrder,
    String seed,
    String user)
    implements Syntax {
  public Script(
      Origin origin, List<Definition> defined, Map<String, Literal> variables, Query query) {
    this(origin, defined, variables, query, false, "", "");
  }

  /**
   * The same, where the order of a view counts. Its name sets its draws apart from the statement's.
   */
  public Script ofWholeView(String view) {
    return new Script(origin, defined, variables, query, true, view, user);
  }

  public Script ofJob(String jobSeed, String jobUser) {
    return new Script(origin, defined, variables, query, keepsOrder, jobSeed + seed, jobUser);
  }

  static final String NEEDS_SCRIPT =
      " cannot be explained, or given an output. Submit it with no output. `daybreak explain ID` then shows the plan of a statement's job.";

  /**
   * A view, a function or a variable, and where it was written.
   *
   * @param laterViews the folded names of the temporary views that it does not see
   * @param laterFunctions likewise
   * @param rows null unless it is a view that is cached. Its statement then has no query of note
   */
  public record Definition(
      Origin origin,
      Statement.Temporary statement,
      Set<String> laterViews,
      Set<String> laterFunctions,
      @Nullable ViewRows rows) {
    public Definition(Origin origin, Statement.Temporary statement) {
      this(origin, statement, Set.of(), Set.of(), null);
    }

    /** A view of these rows, which uses no table and no other definition. */
    public static Definition of(String view, ViewRows rows, Origin origin) {
      var at = new Position(0);
      Query none = Query.selecting(at, List.of(new Expression.Text(at, "")), null);
      return new Definition(
          origin, new Statement.View(at, view, false, List.of(), none), Set.of(), Set.of(), rows);
    }
  }

  public SqlText text() {
    return origin.text();
  }

  public List<Statement.Temporary> definitions() {
    return defined.stream().map(Definition::statement).toList();
  }

  static SqlException needsScript(SqlText text, Statement statement, String what) {
    return text.error(ErrorCode.NOT_SUPPORTED, statement, what + NEEDS_SCRIPT);
  }

  /** The text of a job that has an output. The zone holds until the text sets another. */
  public static Script parse(
      String sql, Language language, ZoneId zone, Map<String, String> parameters) {
    SqlText written = new SqlText(sql);
    boolean spark = language == Language.SPARK;
    if (!spark
        && !SparkHint.reading(written, language, parameters, () -> DuckDbSetup.begins(written))) {
      return new Script(
          new Origin(written, null, null),
          List.of(),
          Map.of(),
          SparkHint.reading(
              written, language, parameters, () -> Parser.parse(written, parameters)));
    }
    SqlText text = spark ? Substitution.fill(written, Map.of(), parameters) : written;
    SparkSettings settings = new SparkSettings(true, zone);
    List<Statement.Temporary> definitions = new ArrayList<>();
    Query query = null;
    Map<String, String> values = spark ? Map.of() : parameters;
    for (Statement statement :
        SparkHint.reading(text, language, values, () -> Parser.script(text, language, values))) {
      if (query != null
          && !(statement instanceof Statement.Tuning
              || statement instanceof Statement.DropView
              || statement instanceof RowChange
              || statement instanceof Statement.Command)) {
        throw text.unsupported(statement, "A statement after the job's query");
      }
      if (query == null && statement instanceof Statement.Tuning tuning) {
        definitions.replaceAll(definition -> cachedAs(tuning, definition));
      }
      switch (statement) {
        case Query last -> query = last;
        case Statement.View view
            when view.caching() == Statement.Caching.EAGER
                || view.caching() == Statement.Caching.CHECKPOINT -> {
          definitions.add(view);
          definitions.add(EagerCaches.of(new Expression.Name(view.at(), view.name())));
        }
        case Statement.Temporary definition -> definitions.add(definition);
        case Statement.Tuning(var _, var action, Expression.Name name)
            when action == Statement.Tuning.Action.CACHE
                && name != null
                && (!name.isSimple() || definesView(definitions, name.last())) ->
            definitions.add(EagerCaches.of(name));
        case Statement.DropView(var _, var name, var ifExists) -> {
          boolean defined = definesView(definitions, name);
          if (defined ? query == null : !(ifExists && spark)) {
            throw text.unsupported(
                statement,
                defined ? "DROP VIEW before the job's query" : "DROP VIEW of a stored view");
          }
        }
        case Statement.Tuning _ -> {}
        // Plain files are listed for each job, and a table of the catalog has a name in two parts.
        case Statement.Repair repair when repair.table().isSimple() && spark -> {}
        case Statement.Reset _,
            Statement.ShowSettings _,
            Statement.Explain _,
            Statement.Export _,
            Statement.SetVariables _,
            Statement.Use _,
            Statement.Repair _,
            Statement.DropTemporary _ ->
            throw needsScript(text, statement, "This statement");
        case RowChange _ -> throw needsScript(text, statement, "A change of a table's rows");
        case CatalogStatement _ -> throw needsScript(text, statement, "A change of the catalog");
        case Statement.Command command -> throw text.unsupported(command, command.name());
        case Statement.Setting setting when !spark -> {
          var _ = text.at(setting, () -> DuckDbSetup.harmless(Substitution.nameOf(setting.name())));
        }
        case Statement.Setting(var _, var name, var value) -> {
          SparkSettings before = settings;
          settings =
              text.at(
                  statement,
                  () ->
                      before.with(
                          Substitution.plain(name, parameters),
                          Substitution.plain(value, parameters)));
          if (!settings.equals(before) && !definitions.isEmpty()) {
            throw text.unsupported(
                statement, "A change of this setting after a view, a variable or a function");
          }
        }
      }
    }
    if (query == null) {
      throw text.malformed(new Position(0), "A job must end in a query.");
    }
    if (spark) {
      requireNoViewBehindFunction(definitions, text);
    } else {
      DuckDbSetup.requireViewsWithNewNames(definitions, text);
    }
    var origin = new Origin(text, spark ? settings : null, null);
    return new Script(
        origin,
        definitions.stream().map(each -> new Definition(origin, each)).toList(),
        Map.of(),
        query);
  }

  /** The definition once the statement has cached it, or ended its cache. */
  private static Statement.Temporary cachedAs(
      Statement.Tuning tuning, Statement.Temporary definition) {
    if (!(definition instanceof Statement.View view
            && tuning instanceof Statement.Tuning(var _, var action, var name))
        || view.caching() == Statement.Caching.CHECKPOINT
        || (name != null && !(name.isSimple() && NameCase.same(name.last(), view.name())))) {
      return definition;
    }
    Statement.Caching caching =
        switch (action) {
          case CACHE, CACHE_LAZY -> Statement.Caching.LAZY;
          case UNCACHE -> Statement.Caching.NONE;
          default -> view.caching();
        };
    return new Statement.View(
        view.at(),
        view.name(),
        view.replaces(),
        view.columns(),
        view.query(),
        view.shape(),
        caching);
  }

  private static boolean definesView(List<Statement.Temporary> definitions, String name) {
    return definitions.stream()
        .anyMatch(each -> each instanceof Statement.View && NameCase.same(each.name(), name));
  }

  /** Spark looks up a function's tables at each call, so it would read a later view. */
  private static void requireNoViewBehindFunction(
      List<Statement.Temporary> definitions, SqlText text) {
    Set<String> read = new HashSet<>();
    for (Statement.Temporary definition : definitions) {
      switch (definition) {
        case Statement.ValueFunction _, Statement.TableFunction _ ->
            TableNames.within(definition, text)
                .forEach(name -> read.add(NameCase.fold(name.toString())));
        case Statement.View view when read.contains(NameCase.fold(view.name())) ->
            throw text.unsupported(view, "A change of what an earlier view or function uses");
        default -> {}
      }
    }
  }

  @Override
  public Position at() {
    return new Position(0);
  }
}
