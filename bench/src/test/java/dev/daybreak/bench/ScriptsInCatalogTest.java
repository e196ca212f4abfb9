package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Api;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Submission;
import dev.daybreak.bench.cluster.EmbeddedCatalog;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.faults.StoreProxy;
import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.testkit.KnownIssue;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A pool's scripts that race for a table, or leave a change of the catalog half done. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class ScriptsInCatalogTest {
  @TempDir static Path folder;
  private static EmbeddedCatalog catalog;
  private static StoreProxy proxy;
  private static RealCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    catalog = new EmbeddedCatalog(folder.toRealPath().resolve("warehouse").toString(), "lake", 0);
    proxy = new StoreProxy(catalog.uri());
    cluster = new RealCluster(folder.resolve("cluster"), Map.of());
    up();
  }

  private static void up() throws Exception {
    cluster.up(
        "--coordinators", 1, "--workers", 1, "--memory", "512m", "--catalog", proxy.endpoint());
  }

  @AfterEach
  void heal() {
    proxy.heal();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
    proxy.close();
    catalog.close();
  }

  private static JobStatus submit(String script) {
    return cluster
        .client()
        .submit(Submission.of(script, Map.of(), Submission.NO_OUTPUT).inDialect("spark"));
  }

  private static void succeeds(JobStatus job) {
    JobStatus end = Waiting.forEnd(cluster.client(), job);
    assertThat(end.state()).as(end.reason()).isEqualTo(JobState.SUCCEEDED);
  }

  private static List<String> tables() {
    return catalog.tables().listTables(Namespace.of("lake")).stream()
        .map(TableIdentifier::name)
        .toList();
  }

  @Test
  void updatesOfOneTableAllSucceed() {
    succeeds(submit("CREATE TABLE lake.loads AS SELECT id AS team, 0 AS runs FROM range(30)"));
    var go = new AtomicBoolean();
    proxy.follow(
        request -> {
          Waiting.until(() -> go.get() || request.method().equals("GET"));
          return request.pass();
        });
    List<JobStatus> jobs =
        IntStream.range(0, 30)
            .mapToObj(team -> submit("UPDATE lake.loads SET runs = runs + 1 WHERE team = " + team))
            .toList();
    go.set(true);
    jobs.forEach(ScriptsInCatalogTest::succeeds);
    succeeds(
        submit(
            "CREATE TABLE lake.checked AS SELECT 1 AS n FROM lake.loads WHERE assert_true(runs = 1) IS NULL"));
  }

  @Test
  void soDoesAnInsertThatLosesToTenAlters() {
    succeeds(submit("CREATE TABLE lake.wide (n INT)"));
    var alters = new AtomicInteger();
    proxy.follow(
        request -> {
          if (request.target().endsWith("/wide")
              && new String(request.body(), UTF_8).contains("added-records")
              && alters.incrementAndGet() <= 10) {
            succeeds(submit("ALTER TABLE lake.wide ADD COLUMN c%s INT".formatted(alters)));
          }
          return request.pass();
        });
    JobStatus job = submit("INSERT INTO lake.wide (n) VALUES (1)");
    KnownIssue.shows("alters-use-up-tries", "another writer changed", () -> succeeds(job));
  }

  @Test
  void theNextLeaderFinishesARenameThatWasGivenUp() throws Exception {
    succeeds(submit("CREATE TABLE lake.t (n INT)"));
    var away = new AtomicBoolean();
    proxy.follow(
        request -> {
          if (away.get()) {
            return request.reply(503, "Away");
          }
          if (request.target().endsWith("/rename")) {
            away.set(true);
          }
          return request.pass();
        });
    JobStatus job = submit("ALTER TABLE lake.t RENAME TO u");
    Waiting.until(away::get);
    var _ = cluster.client().cancel(job.id());
    assertThat(Waiting.forEnd(cluster.client(), job).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    cluster.kill(cluster.leader());
    assertThat(tables()).doesNotContain("t", "u");
    proxy.heal();
    up();
    Waiting.until(() -> tables().contains("u"));
  }

  @Test
  void aCancellationDoesNotWaitForABinding() {
    succeeds(submit("CREATE TABLE lake.slow (n INT)"));
    var asked = new AtomicBoolean();
    var go = new AtomicBoolean();
    proxy.follow(
        request -> {
          if (request.target().contains("/hidden")) {
            asked.set(true);
            Waiting.until(go::get);
          }
          return request.pass();
        });
    JobStatus job = submit("INSERT INTO lake.slow SELECT * FROM lake.hidden");
    Waiting.until(asked::get);
    JobState said = cluster.client().cancel(job.id()).state();
    go.set(true);
    assertThat(said).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void theReplyToACancellationSaysHowTheScriptEnds() throws Exception {
    succeeds(submit("CREATE TABLE lake.held (n INT)"));
    var asked = new AtomicBoolean();
    var go = new AtomicBoolean();
    proxy.follow(
        request -> {
          if (request.method().equals("POST") && request.target().endsWith("/held")) {
            asked.set(true);
            Waiting.until(go::get);
          }
          return request.pass();
        });
    JobStatus job = submit("INSERT INTO lake.held VALUES (1); INSERT INTO lake.held VALUES (2)");
    Waiting.until(asked::get);
    try {
      HttpResponse<String> early = cancelOverHttp(job);
      assertThat(early.statusCode()).as(early.body()).isEqualTo(503);
      assertThat(cluster.client().cancel(job.id()).state())
          .as("with wait_ms")
          .isEqualTo(JobState.RUNNING);
    } finally {
      go.set(true);
    }
    assertThat(cluster.client().cancelAndWait(job.id()).state()).isEqualTo(JobState.CANCELLED);
    assertThat(Waiting.forEnd(cluster.client(), job).state()).isEqualTo(JobState.CANCELLED);
    assertThat(Api.JSON.readValue(cancelOverHttp(job).body(), JobStatus.class).state())
        .isEqualTo(JobState.CANCELLED);
  }

  private static HttpResponse<String> cancelOverHttp(JobStatus job) throws Exception {
    ClusterFile pool = ClusterFile.read(cluster.clusterFile());
    var request =
        HttpRequest.newBuilder(
                URI.create(pool.coordinators().getFirst() + "/v1/jobs/" + job.id() + "/cancel"))
            .header("Authorization", "Bearer " + pool.token())
            .header(Api.REQUEST_NAME, "one name for all tries")
            .POST(HttpRequest.BodyPublishers.noBody());
    try (var http = HttpClient.newHttpClient()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  @Test
  void appendsThatRaceToCreateATableInSeveralCasesAllSucceed() {
    var go = new AtomicBoolean();
    proxy.follow(
        request -> {
          Waiting.until(() -> go.get() || !request.target().endsWith("/rename"));
          return request.pass();
        });
    List<JobStatus> jobs =
        Stream.of("lake.Days", "lake.days", "lake.DAYS").map(ScriptsInCatalogTest::append).toList();
    go.set(true);
    jobs.forEach(ScriptsInCatalogTest::succeeds);
    assertThat(tables()).filteredOn("days"::equalsIgnoreCase).containsExactly("Days");
    assertThat(catalog.tables().loadTable(TableIdentifier.of("lake", "Days")).snapshots())
        .hasSize(3);
  }

  @Test
  void anExpiryKeepsAllForAJobThatIsOlderThanItsTable() {
    var go = new AtomicBoolean();
    JobStatus job = appendHeldUntil(go, "lake.months");
    succeeds(
        submit(
            """
        CREATE TABLE lake.months AS SELECT 2 AS n; INSERT INTO lake.months VALUES (3);
        CALL system.expire_snapshots('lake.months', TIMESTAMP '2100-01-01 00:00:00')"""));
    go.set(true);
    succeeds(job);
    assertThat(catalog.tables().loadTable(TableIdentifier.of("lake", "months")).snapshots())
        .hasSize(3);
  }

  @Test
  void aChangeThatLosesOverAHundredRacesIsInNoDoubt() {
    succeeds(submit("CREATE TABLE lake.busy (n INT)"));
    String rivals = String.join(",", Collections.nCopies(100, "rival"));
    var races = new AtomicInteger();
    proxy.follow(
        request -> {
          if (!request.method().equals("POST")
              || !request.target().endsWith("/busy")
              || races.incrementAndGet() > 15) {
            return request.pass();
          }
          catalog
              .tables()
              .loadTable(TableIdentifier.of("lake", "busy"))
              .updateProperties()
              .set("daybreak.receipts", rivals)
              .commit();
          return request.reply(
              409,
              "{\"error\":{\"message\":\"Changed\",\"type\":\"CommitFailedException\",\"code\":409}}");
        });
    succeeds(submit("ALTER TABLE lake.busy ADD COLUMN m INT"));
  }

  @Test
  void aCreationThatIsStillUnpublishedAsksForNoOtherTable() {
    succeeds(submit("CREATE TABLE lake.unrelated (n INT)"));
    var lost = new AtomicBoolean();
    List<String> targets = new CopyOnWriteArrayList<>();
    proxy.follow(
        request -> {
          targets.add(request.target());
          return request.target().endsWith("/rename") && !lost.getAndSet(true)
              ? request.reply(504, "Lost")
              : request.pass();
        });
    succeeds(submit("CREATE TABLE lake.delayed AS SELECT 2 AS n"));
    assertThat(lost).isTrue();
    assertThat(targets).noneMatch(target -> target.contains("unrelated"));
  }

  @Test
  void aRefusedJobGivesNoTableItsLetterCase() {
    assertThatThrownBy(() -> append("SELECT missing", "lake.YEARS"))
        .hasMessageContaining("missing");
    succeeds(append("lake.Years"));
    assertThat(tables()).filteredOn("years"::equalsIgnoreCase).containsExactly("Years");
  }

  private static JobStatus append(String table) {
    return append("SELECT 1 AS n", table);
  }

  private static JobStatus append(String sql, String table) {
    var write = new TableWrite(TableWrite.Mode.APPEND, List.of());
    return cluster
        .client()
        .submit(
            new Submission(
                sql, Map.of(), Map.of(), table, false, null, null, null, null, List.of(), write,
                null));
  }

  private static JobStatus appendHeldUntil(AtomicBoolean go, String newTable) {
    var asked = new AtomicBoolean();
    proxy.follow(
        request -> {
          if (new String(request.body(), UTF_8).contains("assert-create")
              && !asked.getAndSet(true)) {
            Waiting.until(go::get);
          }
          return request.pass();
        });
    JobStatus job = append(newTable);
    Waiting.until(asked::get);
    return job;
  }

  @Test
  void soDoesOneThatLosesToAStatement() {
    var go = new AtomicBoolean();
    JobStatus job = appendHeldUntil(go, "lake.Weeks");
    succeeds(submit("CREATE TABLE lake.weeks (n INT)"));
    go.set(true);
    var _ = Waiting.forEnd(cluster.client(), job);
    assertThat(tables()).filteredOn("weeks"::equalsIgnoreCase).hasSize(1);
    KnownIssue.shows("append-loses-to-other-case", "which table has its name", () -> succeeds(job));
  }

  @Test
  void theNextLeaderSweepsALateCreation() throws Exception {
    List<StoreRequest> held = holdFirstCreation();
    succeeds(submit("CREATE SCHEMA other; CREATE TABLE other.t (n INT)"));
    cluster.kill(cluster.leader());
    var _ = held.getFirst().pass();
    up();
    succeeds(submit("INSERT INTO other.t VALUES (1)"));
    Waiting.until(() -> catalog.tables().listTables(Namespace.of("other")).size() == 1);
    assertThat(catalog.tables().tableExists(TableIdentifier.of("other", "t"))).isTrue();
  }

  @Test
  void aJobWhoseCreationGotNoReplyKeepsSweeping() throws Exception {
    List<StoreRequest> held = holdFirstCreation();
    succeeds(submit("CREATE SCHEMA twin; CREATE TABLE twin.t AS SELECT 1 AS n"));
    BooleanSupplier swept = () -> catalog.tables().listTables(Namespace.of("twin")).size() == 1;
    succeeds(submit("INSERT INTO twin.t VALUES (2)"));
    var _ = held.getFirst().pass();
    Waiting.until(swept);

    succeeds(submit("INSERT INTO twin.t VALUES (3)"));
    cluster.kill(cluster.leader());
    var _ = ScriptRig.passWithoutKey(held.getFirst());
    assertThat(swept.getAsBoolean()).isFalse();
    up();
    Waiting.until(swept);
    succeeds(submit("INSERT INTO twin.t SELECT sum(n) FROM twin.t"));
  }

  @Test
  void aProxysLateCopiesOfAnsweredCreationsAreSwept() throws Exception {
    List<StoreRequest> creations = new CopyOnWriteArrayList<>();
    proxy.follow(
        request -> {
          String body = new String(request.body(), UTF_8);
          if (request.target().endsWith("/namespaces")
              ? body.contains("daybreak_transit")
              : body.contains("assert-create") || body.contains("view-version")) {
            creations.add(request);
          }
          return ScriptRig.passWithoutKey(request);
        });
    for (String statement :
        List.of(
            "CREATE SCHEMA echo",
            "CREATE TABLE echo.filled AS SELECT 1 AS n",
            "CREATE TABLE echo.a (n INT); ALTER TABLE echo.a RENAME TO b; DROP TABLE echo.b",
            "CREATE VIEW echo.v AS SELECT n FROM echo.filled")) {
      succeeds(submit(statement));
    }
    for (StoreRequest creation : creations) {
      assertThat(new String(ScriptRig.passWithoutKey(creation), UTF_8)).startsWith("HTTP/1.1 200");
    }
    var schema = Namespace.of("echo");
    Waiting.until(
        () ->
            !catalog.tables().listNamespaces().toString().contains("daybreak_transit")
                && catalog.tables().listTables(schema).size() == 1
                && catalog.tables().listViews(schema).size() == 1);
    succeeds(
        submit(
            "CREATE TABLE echo.checked AS SELECT assert_true(sum(n) = 1) IS NULL AS ok FROM echo.v"));

    for (StoreRequest creation : creations) {
      if (creation.target().contains("/echo/")) {
        var _ = ScriptRig.passWithoutKey(creation);
      }
    }
    // A new leader at once makes every sweep that is still due.
    cluster.kill(cluster.leader());
    up();
    succeeds(submit("INSERT INTO echo.filled VALUES (2)"));
    KnownIssue.shows(
        "late-copy-leaves-hidden-name",
        "echo.daybreak_new_",
        () -> assertThat(catalog.tables().listTables(schema)).hasSize(2));
  }

  private static List<StoreRequest> holdFirstCreation() {
    List<StoreRequest> held = new CopyOnWriteArrayList<>();
    proxy.follow(
        request ->
            new String(request.body(), UTF_8).contains("assert-create")
                    && held.isEmpty()
                    && held.add(request)
                ? request.reply(504, "Late")
                : request.pass());
    return held;
  }

  @Test
  void aCreationThatLandsAfterItsScriptIsSwept() throws Exception {
    List<StoreRequest> held = holdFirstCreation();
    succeeds(submit("CREATE TABLE lake.late (n INT)"));
    assertThat(new String(held.getFirst().pass(), UTF_8)).startsWith("HTTP/1.1 200");
    Waiting.until(() -> tables().stream().noneMatch(name -> name.startsWith("daybreak_new")));
    assertThat(tables()).contains("late");
  }
}
