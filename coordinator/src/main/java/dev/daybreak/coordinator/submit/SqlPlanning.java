package dev.daybreak.coordinator.submit;

import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.leader.Planning;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.Stager;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.planner.AdaptiveStager;
import dev.daybreak.planner.Explain;
import dev.daybreak.planner.Optimizer;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.table.Tables;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Planning with the real SQL compiler, tables and stager. */
public final class SqlPlanning implements Planning {
  private final Tables pinner;
  private final PathGuard guard;
  // The property lets small tables be cut as finely as large ones, to test a pool's limits.
  private final Stager stager =
      new AdaptiveStager(new Sizing(Long.getLong("daybreak.laneRows", Sizing.DEFAULT.laneRows())));

  public SqlPlanning(ObjectStore store, PathGuard guard) {
    this.pinner = new Tables(store);
    this.guard = guard;
  }

  @Override
  public Query compile(Submission job, Instant at) {
    Map<String, PinnedTable> pinned = new TreeMap<>();
    Map<String, CompletableFuture<PinnedTable>> pinning = new TreeMap<>();
    job.tables().forEach((name, table) -> pinning.put(name, Aside.start(() -> pin(table))));
    pinning.forEach((name, table) -> pinned.put(name, Aside.join(table)));
    var environment = new Environment(at, ZoneOffset.UTC, job.parameters());
    return plan(job.sql(), pinned, OutputFormat.of(job.output()), environment);
  }

  private PinnedTable pin(TableDefinition table) {
    // The guard throws its own reason rather than answering no.
    return pinner.pin(table.toSpec(SqlCompiler::type), url -> !guard.check(url).isEmpty());
  }

  private static Query plan(
      String sql, Map<String, PinnedTable> pinned, OutputFormat format, Environment environment) {
    Map<String, TableSchema> schemas = new TreeMap<>();
    pinned.forEach((name, table) -> schemas.put(name, table.schema()));
    Select select = SqlCompiler.compile(sql, schemas, environment);
    return new Query(Optimizer.optimize(select, pinned), pinned, format);
  }

  @Override
  public Stager stager() {
    return stager;
  }

  @Override
  public String explain(Query query) {
    return Explain.of(query);
  }

  @Override
  public String explain(Stage stage) {
    return Explain.of(stage);
  }
}
