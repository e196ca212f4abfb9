package dev.daybreak.script;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.planner.QueryTarget;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.StatementText;
import java.util.List;
import java.util.stream.Stream;

/**
 * Plans a job that has an output and reads stored views. Its submission has taken their names for
 * those of tables.
 */
public final class ViewQueries {
  private ViewQueries() {}

  /** Whether a job's failure to pin its tables may mean that one of them is a view. */
  public static boolean mayExplain(JobException failure, Stream<String> tableUrls) {
    return failure.code() == ErrorCode.TABLE_NOT_FOUND
        && tableUrls.anyMatch(IcebergUrl::isInCatalog);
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
