package dev.daybreak.coordinator;

import dev.daybreak.api.Api;
import dev.daybreak.api.Rates;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.leader.BlockingCall;
import dev.daybreak.coordinator.leader.BlockingCalls;
import dev.daybreak.coordinator.leader.Effect;
import dev.daybreak.coordinator.leader.Input;
import dev.daybreak.coordinator.leader.LeaderCore;
import dev.daybreak.coordinator.leader.Moment;
import dev.daybreak.coordinator.leader.Reports;
import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.submit.PathGuard;
import dev.daybreak.coordinator.submit.PlanningBudget;
import dev.daybreak.coordinator.submit.SqlPlanning;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Type;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Event;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.output.OutputEncoder;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.wire.Codec;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a job through a private leader, as far as its first tasks, and cancels it. A follower that
 * has done so has the parser, the planner, the scheduler and the codecs loaded when it is elected.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final String JOB = "warm-up";
  private static final String SQL =
      """
      SELECT a.k, count(DISTINCT b.s) AS n, sum(CASE WHEN b.k > 0 THEN 1.5 END) AS total,
        rank() OVER (ORDER BY a.k) AS place
      FROM (SELECT k FROM t UNION ALL SELECT 1) a LEFT JOIN t b ON a.k = b.k
      WHERE NOT EXISTS (SELECT 1 FROM t c WHERE c.k = a.k AND c.s LIKE 'x%')
      GROUP BY a.k ORDER BY 2 DESC""";

  private final ObjectStore store = ObjectStores.fromEnvironment();
  private final Path folder;
  private final BlockingCalls calls;
  private final LeaderCore leader =
      new LeaderCore(JOB, 1, new JobLog(), Tuning.DEFAULT, Rates.UNKNOWN, now());
  private final Deque<Input> inputs = new ArrayDeque<>();
  private int tasks;
  private long micros;

  public WarmUp(Path folder) {
    this.folder = folder.toAbsolutePath();
    var guard = new PathGuard(List.of(this.folder.toString()), List.of());
    calls =
        new BlockingCalls(
            store,
            this.folder.toString(),
            new SqlPlanning(store, Catalog.NONE, guard, PlanningBudget.unlogged()),
            guard::recheck);
  }

  static void inBackground(Path folder) {
    Thread.ofPlatform()
        .name(JOB)
        .daemon()
        .uncaughtExceptionHandler((_, e) -> LOG.warn("The warm-up stopped: {}", e.toString()))
        .start(() -> new WarmUp(folder).run());
  }

  /** Returns the number of tasks that the worker was given. */
  int run() {
    var columns = List.of(new Field("k", Type.BIGINT), new Field("s", Type.VARCHAR));
    OutputEncoder encoder = OutputEncoder.of(OutputFormat.PARQUET, columns);
    var file = new ByteArrayOutputStream();
    file.writeBytes(encoder.header());
    file.writeBytes(encoder.footer(List.of()));
    String table = folder.resolve("t.parquet").toString();
    store.put(table, file.toByteArray(), Condition.ALWAYS);

    run(List.of(SQL), Map.of("t", TableDefinition.of(table)), 1, () -> false);
    store.delete(table);
    return tasks;
  }

  /**
   * Takes these queries, of tables in the folder, and returns how many it took. Call it once.
   *
   * @param stop is asked before each
   */
  public int run(
      List<String> queries,
      Map<String, TableDefinition> tables,
      int workers,
      BooleanSupplier stop) {
    for (int i = 0; i < workers; i++) {
      runOut(new Input.FromPool(new Event.WorkerConnected(JOB + i)));
    }
    int taken = 0;
    for (; taken < queries.size() && !stop.getAsBoolean(); taken++) {
      take(JOB + taken, queries.get(taken), tables);
    }
    // The leader cleans up after a pause.
    micros += Duration.ofMinutes(1).toNanos() / 1000;
    runOut(new Input.FromPool(new Event.WorkerDisconnected(JOB + 0)));
    var _ = Blob.of(leader.reports().log().since(0)).decode(Snapshot.class);
    return taken;
  }

  private void take(String id, String sql, Map<String, TableDefinition> tables) {
    String output = folder.resolve(id + ".csv").toString();
    var job =
        new Submission(sql, tables, Map.of(), output, false, JOB, null, null, null, List.of());
    Submission parsed = Api.JSON.readValue(Api.JSON.writeValueAsBytes(job), Submission.class);
    runOut(new Input.Proposed(1, List.of(Change.Submitted.of(id, parsed, null, now().wall()))));
    Reports reports = leader.reports();
    if (reports.log().get(id).ending() instanceof Ending failed) {
      throw new IllegalStateException(failed.reason());
    }
    var _ = Api.JSON.writeValueAsBytes(reports.detail(reports.log().get(id)));
    runOut(new Input.CancelAsked(2, id, ""));
  }

  private void runOut(Input first) {
    inputs.add(first);
    while (!inputs.isEmpty()) {
      leader.step(now(), List.of(inputs.remove())).forEach(this::perform);
    }
  }

  private void perform(Effect effect) {
    switch (effect) {
      case Effect.Append(Batch batch) -> {
        var _ = Blob.of(batch).decode(Batch.class);
        inputs.add(new Input.Appended());
      }
      case Effect.Testify() ->
          inputs.add(new Input.Witnessed(leader.reports().log().position().version()));
      case Effect.Run(BlockingCall call) -> inputs.add(new Input.CallDone(call, calls.run(call)));
      case Effect.Send(String worker, List<ToWorker> messages) ->
          messages.forEach(message -> send(worker, message));
      default -> {}
    }
  }

  private void send(String worker, ToWorker message) {
    var _ = Codec.encode(message);
    tasks += message instanceof ToWorker.RunTask ? 1 : 0;
    if (message instanceof ToWorker.Lead) {
      var disk = new ToLeader.Disk(0, Integer.MAX_VALUE);
      var register =
          new ToLeader.Register(
              new Peer(worker, "", 0),
              1,
              1,
              Integer.MAX_VALUE,
              disk,
              1,
              List.of(),
              List.of(),
              List.of(),
              List.of());
      ToLeader received = Codec.decode(Codec.encode(register), ToLeader.class);
      inputs.add(new Input.FromPool(new Event.Received(worker, received)));
    }
  }

  private Moment now() {
    return new Moment(micros, Instant.EPOCH);
  }
}
