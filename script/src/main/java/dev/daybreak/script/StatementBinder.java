package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.planner.Explain;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.RowChange;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.Substitution;
import dev.daybreak.storage.store.StoreException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;

/** The way into this module. */
public final class StatementBinder {
  public static final int MAX_STATEMENTS = 1000;

  /**
   * A script whose syntax is right.
   *
   * @param writes whether any statement could change stored data, even if it now finds nothing to
   *     do. Such a script is logged under its key, or a second copy could drop a newer table
   */
  public record Checked(List<StatementText> statements, boolean writes) {}

  private StatementBinder() {}

  /** The session with settings that were given as values. Each may name those before it. */
  public static SessionState configure(
      SessionState start, Map<String, String> settings, Environment environment) {
    if (settings.size() > MAX_STATEMENTS) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED, "Give at most %d settings.".formatted(MAX_STATEMENTS));
    }
    SessionState session = start;
    for (String name : Substitution.inOrderOfUse(settings)) {
      session =
          Settings.with(
              name,
              Substitution.plain(requireNonNull(settings.get(name)).strip(), session.settings()),
              session,
              environment);
    }
    return session;
  }

  /**
   * A script's statements. It refuses all that can be told without a table, so that a mistyped last
   * statement does not stop a script whose first have had their effects.
   */
  public static Checked check(String script, SessionState start, Environment environment) {
    List<StatementText> statements = StatementText.split(script, environment.language());
    if (statements.size() > MAX_STATEMENTS) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "The script has %d statements, and the limit is %d."
              .formatted(statements.size(), MAX_STATEMENTS));
    }
    SessionState session = start;
    boolean writes = false;
    var flow = new ParameterFlow(environment);
    for (StatementText written : statements) {
      StatementText source = Settings.fill(written, session, environment);
      SqlText text = source.placed();
      SessionState before = session;
      Statement statement = source.parse(environment.language(), environment.parameters());
      flow.follow(written, statement, session);
      Foresight.requireKnownTargets(statement, session, text);
      session = text.at(statement, () -> Foresight.after(statement, before, environment));
      if (statement instanceof Statement.Command command) {
        throw text.unsupported(command, command.name());
      }
      writes |=
          statement instanceof Statement.Export
              || !Foresight.targetsOf(statement, before).isEmpty();
    }
    return new Checked(statements, writes);
  }

  /**
   * Binds a statement whose turn has come. It may read the store and the catalog, and writes
   * nothing.
   *
   * @param format of the object in which a query's rows would be returned
   */
  public static Bound bind(
      StatementText written,
      SessionState session,
      Environment environment,
      Resources resources,
      OutputFormat format) {
    return bindWith(written, session, environment, resources, format, StatementBinder::fillOrBind);
  }

  /** For a statement that cannot be bound yet. See {@link FilteredScans}. */
  public static List<dev.daybreak.plan.Query> filteredScans(
      StatementText written, SessionState session, Environment environment, Resources resources) {
    return bindWith(
        written,
        session,
        environment,
        resources,
        OutputFormat.PARQUET,
        (statement, binding) -> new FilteredScans(binding).of(statement));
  }

  private static Bound fillOrBind(Statement statement, Binding binding) {
    Optional<Bound> fill = CachedRows.dueBefore(statement, binding);
    return fill.isPresent() ? fill.get() : bind(statement, binding);
  }

  /** The session in which to bind a statement, and which to keep if that succeeds. */
  public static SessionState before(
      StatementText written, SessionState session, Environment environment, Resources resources) {
    return withCaches(written, session, environment, resources, CachedRows::before);
  }

  /**
   * The session to keep while a statement changes a table or the catalog, until it is {@linkplain
   * CachedViews#settled settled}.
   *
   * @param number the statement's, from 1
   */
  public static SessionState during(
      StatementText written,
      int number,
      SessionState session,
      Environment environment,
      Resources resources) {
    return withCaches(
        written,
        session,
        environment,
        resources,
        (statement, binding) -> CachedViews.during(statement, number, binding));
  }

  private static SessionState withCaches(
      StatementText written,
      SessionState session,
      Environment environment,
      Resources resources,
      BiFunction<Statement, Binding, SessionState> change) {
    return session.definitions().stream().allMatch(each -> each.clock() == null)
        ? session
        : bindWith(written, session, environment, resources, OutputFormat.PARQUET, change);
  }

  /** Binds what is left of an insert into several tables. */
  public static Bound bindRest(
      StatementText written,
      SessionState session,
      Environment environment,
      Resources resources,
      Inserts begun) {
    var then =
        new Environment(
            begun.clock(), environment.zone(), environment.parameters(), environment.language());
    return bindWith(
        written,
        session,
        then,
        resources,
        OutputFormat.PARQUET,
        (statement, binding) -> new RowChanges(binding).bindRest((RowChange) statement, begun));
  }

  private static <T> T bindWith(
      StatementText written,
      SessionState session,
      Environment environment,
      Resources resources,
      OutputFormat format,
      BiFunction<Statement, Binding, T> binder) {
    StatementText source = Settings.fill(written, session, environment);
    Statement statement =
        resources.withinBudget(
            List.of(), () -> source.parse(environment.language(), environment.parameters()));
    for (int attempts = 1; ; attempts++) {
      try {
        return binder.apply(
            statement, new Binding(source, session, environment, resources, format));
      } catch (StoreException e) {
        throw e.asJobException();
      } catch (JobException e) {
        // A name may pass to another table between two looks at it.
        if (!Failed.mayRunAgain(e.code(), attempts)) {
          throw e;
        }
      }
    }
  }

  private static Bound bind(Statement statement, Binding binding) {
    SessionState session = binding.session();
    SqlText text = binding.text();
    return switch (statement) {
      case Query query ->
          new Bound.Rows(binding.plan(binding.scriptOf(query), binding.rowsTarget()));
      case Statement.Setting setting ->
          new Bound.SessionChange(
              text.at(setting, () -> Settings.after(setting, session, binding.environment())));
      case Statement.Temporary definition -> SessionStatements.define(definition, binding);
      case Statement.Reset reset -> new Bound.SessionChange(Settings.after(reset, session));
      case Statement.ShowSettings show -> Settings.show(show.name(), binding);
      case Statement.Explain(var _, var query) -> {
        var planned = binding.plan(binding.scriptOf(query), binding.rowsTarget());
        yield TextRows.of("plan")
            .add(binding.resources().withinBudget(List.of(), () -> Explain.of(planned)))
            .done();
      }
      case Statement.Use use ->
          new Bound.SessionChange(session.using(CatalogNames.used(use.namespace(), binding)));
      case Statement.DropTemporary drop -> SessionStatements.drop(drop, binding);
      case Statement.SetVariables several -> SessionStatements.assign(several, binding);
      case Statement.DropView(var at, var name, var ifExists) ->
          bind(
              new CatalogStatement.Drop(
                  at,
                  CatalogStatement.Kind.VIEW,
                  new Expression.Name(at, name),
                  ifExists,
                  false,
                  false),
              binding);
      case CatalogStatement.Drop drop
          when SessionStatements.drop(drop, session).orElse(null) instanceof Bound dropped ->
          dropped;
      case CatalogStatement.CreateView view
          when view.alters()
              && session.find(SessionState.Kind.VIEW, view.name().toString()).isPresent() ->
          SessionStatements.alter(view, binding);
      case Statement.Tuning tuning -> CachedViews.bind(tuning, binding);
      case Statement.Repair repair -> CatalogStatements.bind(repair, binding);
      case Statement.Export export -> Exports.bind(export, binding);
      case RowChange change -> new RowChanges(binding).bind(change);
      case CatalogStatement.CreateTable create when create.query() instanceof Query query ->
          new RowChanges(binding).bind(create, query);
      case CatalogStatement other -> CatalogStatements.bind(other, binding);
      case Statement.Command command -> throw text.unsupported(command, command.name());
    };
  }
}
