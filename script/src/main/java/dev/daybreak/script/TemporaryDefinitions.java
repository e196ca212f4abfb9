package dev.daybreak.script;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Type;
import dev.daybreak.script.SessionState.Kind;
import dev.daybreak.sql.SqlException;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.SparkSettings;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.SyntaxTrees;
import dev.daybreak.sql.syntax.TableNames;
import java.util.List;
import java.util.stream.Stream;

/** Records a temporary view or function in its session, with what its names and columns mean. */
final class TemporaryDefinitions {
  private TemporaryDefinitions() {}

  static SessionState withFunction(Statement.Temporary function, Binding binding) {
    return with(Kind.FUNCTION, function, List.of(), List.of(), binding);
  }

  static SessionState withView(Statement.View view, Binding binding) {
    Binding after = binding.in(with(Kind.VIEW, view, List.of(), List.of(), binding));
    Script use = after.scriptOf(SessionStatements.query("SELECT * FROM %s", view.name(), binding));
    Select rows = after.check(use);
    // The types of plain files are inferred at each use, and DuckDB's views keep none.
    boolean keepsTypes =
        binding.origin().spark() != null
            && after.pin(use).values().stream()
                .allMatch(table -> table.schema().fieldIds() != null);
    boolean hasStar = SyntaxTrees.find(view.query(), Expression.Star.class).findAny().isPresent();
    SessionState defined =
        with(
            Kind.VIEW,
            view,
            hasStar ? sourcesOf(view, rows, binding) : List.of(),
            keepsTypes ? rows.fields().stream().map(Field::type).toList() : List.of(),
            binding);
    return binding.session().find(Kind.VIEW, view.name()).isPresent()
        ? CachedViews.withoutReadersOf(view.name(), defined)
        : defined;
  }

  /** The names that its query gives, before any list of the view's renames them. */
  private static List<String> sourcesOf(Statement.View view, Select rows, Binding binding) {
    if (view.columns().isEmpty()) {
      return rows.names();
    }
    try {
      return binding.check(binding.scriptOf(view.query())).names();
    } catch (SqlException _) {
      // Spark's name for one is not known. The view then fails if its query's width changes.
      return List.of();
    }
  }

  private static SessionState with(
      Kind kind,
      Statement.Temporary statement,
      List<String> columns,
      List<Type> types,
      Binding binding) {
    SparkSettings spark =
        requireNonNullElse(
            binding.origin().spark(), new SparkSettings(true, binding.environment().zone()));
    SessionState session = binding.session();
    return session.with(
        new SessionState.Definition(
            kind,
            Names.fold(statement.name()),
            binding.source(),
            spark.ansi(),
            spark.zone().getId(),
            session.namespace(),
            columns,
            types,
            notTemporary(
                Kind.VIEW,
                TableNames.within(statement, binding.text()).stream().map(Object::toString),
                statement,
                binding),
            notTemporary(
                Kind.FUNCTION,
                SyntaxTrees.find(statement, Invocation.class).map(Invocation::name),
                statement,
                binding),
            null,
            null));
  }

  /** Only in Spark's views do these names keep their meaning, whatever is defined later. */
  private static List<String> notTemporary(
      Kind kind, Stream<String> names, Statement.Temporary user, Binding binding) {
    return binding.origin().spark() == null || !(user instanceof Statement.View)
        ? List.of()
        : names
            .map(Names::fold)
            .distinct()
            // Stored definitions go by qualified names, which no later temporary one can take.
            .filter(name -> !name.contains(".") || name.startsWith("global_temp."))
            .filter(name -> binding.session().find(kind, name).isEmpty())
            .toList();
  }
}
