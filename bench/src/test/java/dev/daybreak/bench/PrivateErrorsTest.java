package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Api;
import dev.daybreak.api.Grants;
import dev.daybreak.api.JobState;
import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.faults.StoreProxy;
import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.testkit.DuckDb;
import dev.daybreak.testkit.EmbeddedS3;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A store's errors name URLs. While they last, every route that shows jobs or nodes, and so all
 * that the UI has, is read with other teams' tokens.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class PrivateErrorsTest {
  private static final String TABLE = "private-table";
  private static final String OUTPUT = "private-output";
  private static final String OUTSIDER = "outsider";
  private static final String SQL =
      "SELECT k, sum(v)::BIGINT AS total, max(w) AS most FROM t WHERE v >= %d GROUP BY k";

  @TempDir Path folder;
  private final HttpClient http = HttpClient.newHttpClient();
  private final Map<String, String> tokens = new HashMap<>();
  private final Map<String, Client> clients = new HashMap<>();
  private final List<String> jobs = new ArrayList<>();
  private EmbeddedS3 s3;
  private StoreProxy proxy;
  private RealCluster cluster;
  private Client operator;

  @BeforeEach
  void start() throws Exception {
    s3 = EmbeddedS3.start(folder.resolve("store"));
    s3.createBucket("lake");
    Path file = s3.fileOf("s3://lake/" + TABLE + "/t.parquet");
    Files.createDirectories(file.getParent());
    try (DuckDb duckDb = DuckDb.open(1)) {
      duckDb.execute(
          """
          COPY (SELECT i * 7919 %% 5003 AS k, i %% 100 AS v, i %% 17 AS w FROM range(40000) r(i))
          TO %s (COMPRESSION uncompressed, ROW_GROUP_SIZE 4096)"""
              .formatted(DuckDb.quote(file)));
    }
    proxy = new StoreProxy(s3.endpoint());
    Map<String, String> environment = proxy.before(s3.environment());
    environment.put("DAYBREAK_COORDINATOR_OPTS", "-Ddaybreak.laneRows=256");
    cluster = new RealCluster(folder.resolve("cluster"), environment);
    cluster.up("--workers", 3, "--slots", 1, "--memory", "512m", "--coordinators", 1);
    operator = cluster.client();
    // Nothing is read but the footer until the store has been told to fail.
    drain(true);
    join(OUTSIDER, List.of());
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
    proxy.close();
    s3.close();
    http.close();
  }

  @Test
  void notWhileAJobWaitsForTheStoreNorOnceItHasFailed() throws Exception {
    String job = submit("blue");
    Submission later =
        new Submission(
            "SELECT 1",
            Map.of(),
            Map.of(),
            outputOf(OUTSIDER),
            false,
            null,
            null,
            null,
            null,
            List.of(job));
    String dependent = clientOf(OUTSIDER).submit(later).id();
    jobs.add(dependent);

    failWith(500, "InternalError", PrivateErrorsTest::readsTable);
    drain(false);
    watchUntil(() -> reasonOf(job).contains(TABLE));
    failWith(403, "AccessDenied", PrivateErrorsTest::readsTable);
    watchUntil(() -> operator.status(dependent).state() == JobState.FAILED);

    assertThat(reasonOf(job)).contains(TABLE);
  }

  @Test
  void notWhileItsOutputCannotBePublished() throws Exception {
    String job = submit("blue");

    failWith(
        500,
        "InternalError",
        request -> request.completesUpload() && request.target().contains(OUTPUT));
    drain(false);
    watchUntil(() -> reasonOf(job).contains(OUTPUT));
  }

  @Test
  void notWhenAWorkerIsSetAsideForIt() throws Exception {
    String job = submit("blue");

    var first = new AtomicBoolean(true);
    failWith(403, "AccessDenied", request -> readsTable(request) && first.getAndSet(false));
    drain(false);
    watchUntil(() -> operator.status(job).state() == JobState.SUCCEEDED);

    assertThat(operator.nodes()).anyMatch(node -> String.valueOf(node.reason()).contains(TABLE));
    assertThat(operator.pool().events()).anyMatch(event -> event.text().contains(TABLE));
  }

  @Test
  void notWhenASharedExchangeMeetsIt() throws Exception {
    List.of("blue", "green", "grey", "red").forEach(this::submit);
    watchUntil(() -> jobs.stream().allMatch(this::sharesAStage));

    failWith(500, "InternalError", PrivateErrorsTest::readsTable);
    drain(false);
    watchUntil(() -> jobs.stream().anyMatch(job -> reasonOf(job).contains(TABLE)));
    failWith(403, "AccessDenied", PrivateErrorsTest::readsTable);
    watchUntil(() -> jobs.stream().allMatch(job -> operator.status(job).state().ended()));

    assertThat(jobs).allMatch(job -> reasonOf(job).contains(TABLE));
  }

  private boolean sharesAStage(String job) {
    return operator.detail(job).profile().stages().stream()
        .anyMatch(stage -> stage.shared() != null);
  }

  private static boolean readsTable(StoreRequest request) {
    return request.method().equals("GET") && request.target().contains(TABLE + "/t.parquet");
  }

  private void failWith(int status, String code, Predicate<StoreRequest> which) {
    proxy.follow(request -> which.test(request) ? request.error(status, code) : request.pass());
  }

  /** The last look is taken once the condition holds. */
  private void watchUntil(BooleanSupplier condition) throws Exception {
    for (boolean over = false; !over; Thread.sleep(50)) {
      over = condition.getAsBoolean();
      for (String team : tokens.keySet()) {
        String seen = allThatIsShownTo(team).replace(folderOf(team), "");
        assertThat(seen).as(team).contains(jobs).doesNotContain(OUTPUT);
        if (team.equals(OUTSIDER)) {
          assertThat(seen).doesNotContain(TABLE, "s3://");
        }
      }
    }
  }

  private String allThatIsShownTo(String team) throws IOException, InterruptedException {
    List<String> paths =
        new ArrayList<>(
            List.of(Api.JOBS, Api.OUTLOOK, Api.POOL, Api.NODES, Api.METRICS, Api.GRANTS));
    jobs.forEach(job -> paths.add(Api.JOBS + "/" + job));
    jobs.forEach(job -> paths.add(Api.JOBS + "/" + job + "/detail"));
    String leader = operator.health().leader();
    var seen = new StringBuilder();
    for (String path : paths) {
      HttpResponse<String> reply =
          http.send(
              HttpRequest.newBuilder(URI.create(leader + path))
                  .header("Authorization", "Bearer " + tokens.get(team))
                  .build(),
              HttpResponse.BodyHandlers.ofString());
      assertThat(reply.statusCode()).as(path).isIn(200, path.endsWith("/detail") ? 403 : 200);
      seen.append(reply.body());
    }
    seen.append(Api.JSON.writeValueAsString(clientOf(team).watch(jobs, Duration.ZERO)));
    return seen.toString();
  }

  private String reasonOf(String job) {
    return String.valueOf(operator.status(job).reason());
  }

  private String submit(String team) {
    join(team, List.of("s3://lake/" + TABLE));
    Map<String, TableDefinition> tables = Map.of("t", TableDefinition.of("s3://lake/" + TABLE));
    Submission job = Submission.of(SQL.formatted(jobs.size()), tables, outputOf(team));
    jobs.add(clientOf(team).submit(job).id());
    return jobs.getLast();
  }

  private void join(String team, List<String> reads) {
    tokens.put(team, operator.createToken(team).secret());
    operator.grant(team, new Grants(reads, List.of(folderOf(team))));
  }

  private static String folderOf(String team) {
    return "s3://lake/" + OUTPUT + "/" + team;
  }

  private static String outputOf(String team) {
    return folderOf(team) + "/out.parquet";
  }

  private void drain(boolean draining) {
    cluster
        .nodes(NodeStatus.Role.WORKER)
        .forEach(worker -> operator.setDraining(worker.name(), draining));
  }

  private Client clientOf(String team) {
    return clients.computeIfAbsent(
        team,
        _ -> {
          Path file = cluster.clusterFile();
          return ClusterFile.read(file)
              .withToken(tokens.get(team))
              .connectFrom(file, Client.DEFAULT_PATIENCE);
        });
  }
}
