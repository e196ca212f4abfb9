package dev.daybreak.script;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.planner.QueryTarget;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Position;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Binds the statements that define something for the rest of their session. */
final class SessionStatements {
  private SessionStatements() {}

  static Bound define(Statement.Temporary statement, Binding binding) {
    if (isTaken(statement, binding.session())) {
      throw binding
          .text()
          .error(
              ErrorCode.INVALID_ARGUMENT,
              statement,
              "%s is already defined. Write OR REPLACE.".formatted(statement.name()));
    }
    return switch (statement) {
      case Statement.Variable variable -> assign(variable, binding);
      case Statement.View view ->
          CachedViews.bind(view, binding.in(TemporaryDefinitions.withView(view, binding)));
      case Statement.ValueFunction _, Statement.TableFunction _ -> {
        // Its body is bound at each call, but its name and the tables in it can be checked now.
        var _ =
            binding.check(
                binding.scriptOf(List.of(statement), query("SELECT 1 AS %s", "one", binding)));
        yield new Bound.SessionChange(TemporaryDefinitions.withFunction(statement, binding));
      }
    };
  }

  /** A temporary view hides the catalog's from ALTER VIEW too. */
  static Bound alter(CatalogStatement.CreateView view, Binding binding) {
    String sql =
        "CREATE OR REPLACE %sTEMPORARY VIEW %s AS %s"
            .formatted(
                view.name().isSimple() ? "" : "GLOBAL ",
                quoted(view.name().last(), binding),
                view.sql());
    var source = new StatementText(sql, binding.source().line(), binding.source().column());
    Environment environment = binding.environment();
    return define(
        (Statement.View) source.parse(environment.language(), environment.parameters()),
        new Binding(
            source, binding.session(), environment, binding.resources(), OutputFormat.PARQUET));
  }

  private static boolean isTaken(Statement.Temporary statement, SessionState session) {
    return switch (statement) {
      case Statement.View view ->
          !view.replaces() && session.find(SessionState.Kind.VIEW, view.name()).isPresent();
      case Statement.Variable variable ->
          !variable.replaces() && session.variables().containsKey(Names.fold(variable.name()));
      case Statement.ValueFunction _, Statement.TableFunction _ -> false;
    };
  }

  static Bound drop(Statement.DropTemporary drop, Binding binding) {
    SessionState session = binding.session();
    SessionState next =
        drop.variable()
            ? session.withVariable(drop.name(), null)
            : session.without(SessionState.Kind.FUNCTION, drop.name());
    if (next.withTouched(session.touched()).equals(session) && !drop.ifExists()) {
      throw binding
          .text()
          .unknown(
              drop, drop.variable() ? "variable" : "temporary function", drop.name(), List.of());
    }
    return new Bound.SessionChange(next);
  }

  /** What a DROP comes to if it names a temporary view or function, which hides the catalog's. */
  static Optional<Bound> drop(CatalogStatement.Drop drop, SessionState session) {
    var kind =
        drop.kind() == CatalogStatement.Kind.FUNCTION
            ? SessionState.Kind.FUNCTION
            : SessionState.Kind.VIEW;
    return session
        .find(kind, drop.name().toString())
        .filter(_ -> drop.kind() != CatalogStatement.Kind.SCHEMA)
        .map(
            found ->
                new Bound.SessionChange(
                    (kind == SessionState.Kind.VIEW
                            ? CachedViews.withoutReadersOf(found.name(), session)
                            : session)
                        .without(kind, found.name())));
  }

  /** The value is worked out now, so later statements see it whatever becomes of its tables. */
  private static Bound assign(Statement.Variable variable, Binding binding) {
    Script script =
        binding.scriptOf(List.of(variable), query("SELECT %s AS value", variable.name(), binding));
    var query = binding.plan(script, new QueryTarget(OutputFormat.PARQUET, null, null));
    Bound.Assignment assignment = Variables.assignment(variable.name(), query);
    return KnownRows.of(query).orElse(null) instanceof Bound.Listing known
        ? new Bound.SessionChange(
            Variables.assign(
                binding.session(),
                variable.name(),
                known.rows().getFirst().getFirst(),
                assignment.marks()))
        : assignment;
  }

  /** They get one struct, of values that are cast to their types. With no row, each is null. */
  static Bound assign(Statement.SetVariables several, Binding binding) {
    Position at = several.at();
    List<Expression> fields = new ArrayList<>();
    for (Expression.Name name : several.names()) {
      Literal old = binding.session().variables().get(Names.fold(name.toString()));
      if (old == null) {
        throw binding
            .text()
            .unknown(name, "variable", name.toString(), binding.session().variables().keySet());
      }
      fields.add(new Expression.Text(at, name.last()));
      fields.add(
          Invocation.function(
              at,
              SparkDialect.ASSIGN,
              List.of(name, new Expression.Name(at, List.of("system", "session", name.last())))));
    }
    if (binding.check(binding.scriptOf(several.row())).columns().size() != several.names().size()) {
      throw binding
          .text()
          .error(
              ErrorCode.TYPE_MISMATCH,
              several.row(),
              "This must give one value for each variable.");
    }
    Source row =
        new Source.Renamed(
            at,
            new Source.Derived(at, several.row()),
            new Expression.Name(at, "row"),
            several.names());
    Expression value =
        new Expression.Subquery(
            at, Query.selecting(at, List.of(Invocation.function(at, "named_struct", fields)), row));
    Query query =
        Query.selecting(
            at, List.of(new Expression.Aliased(at, value, new Expression.Name(at, "value"))), null);
    return Variables.assignment(
        Variables.SEVERAL,
        binding.plan(binding.scriptOf(query), new QueryTarget(OutputFormat.PARQUET, null, null)));
  }

  private static String quoted(String name, Binding binding) {
    String quote = binding.environment().language() == Language.SPARK ? "`" : "\"";
    return quote + name.replace(quote, quote + quote) + quote;
  }

  static Query query(String template, String name, Binding binding) {
    String sql = template.replace("%s", quoted(name, binding));
    return (Query) new StatementText(sql, 1, 1).parse(binding.environment().language(), Map.of());
  }
}
