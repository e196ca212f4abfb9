package dev.daybreak.script;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.planner.QueryTarget;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlException;
import dev.daybreak.sql.bind.BuiltIns;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.Syntax;
import dev.daybreak.sql.syntax.SyntaxTrees;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Plans a job that has an output and uses stored views or functions. Its submission has taken the
 * views' names for those of tables, and its first planning knew no stored function.
 */
public final class ViewQueries {
  private ViewQueries() {}

  /**
   * Whether a job may have failed to be planned only for want of stored definitions, or of the
   * files that it names.
   */
  public static boolean mayExplain(
      JobException failure, Stream<String> tableUrls, boolean hasCatalog, Supplier<Script> parsed) {
    if (failure instanceof SqlException
        && SyntaxTrees.find(parsed.get(), Source.Files.class).findAny().isPresent()) {
      return true;
    }
    return failure.code() == ErrorCode.TABLE_NOT_FOUND
        ? tableUrls.anyMatch(IcebergUrl::isInCatalog)
        : failure instanceof SqlException && hasCatalog && callsIntoCatalog(parsed.get());
  }

  private static boolean callsIntoCatalog(Script script) {
    return callsIntoCatalog(script.query(), script.origin())
        || script.defined().stream()
            .anyMatch(each -> callsIntoCatalog(each.statement(), each.origin()));
  }

  private static boolean callsIntoCatalog(Syntax user, Origin origin) {
    return SyntaxTrees.find(user, Invocation.class)
        .flatMap(call -> BuiltIns.inCatalog(call, origin, BuiltIns.dialectOf(origin)).stream())
        .anyMatch(call -> call.name().contains("."));
  }

  /** The target must have been looked at already. */
  public static Query plan(
      String sql, QueryTarget target, Environment environment, Resources resources) {
    Script own = resources.withinBudget(List.of(), () -> environment.parse(sql));
    var used = new UsedDefinitions(SessionState.INITIAL, environment, resources);
    own.defined().forEach(used::add);
    used.addThoseOf(own.query(), own.origin());
    var binding =
        new Binding(
            new StatementText(sql, 1, 1),
            SessionState.INITIAL,
            environment,
            resources,
            target.format());
    return binding.plan(
        new Script(own.origin(), used.inOrder(), own.variables(), own.query()), target);
  }
}
