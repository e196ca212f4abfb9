package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.EmbeddedCatalog;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.faults.StoreProxy;
import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TableWrite.Mode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes use the tables of Iceberg's own REST server, which is behind a login that expires. */
@Timeout(value = 8, unit = TimeUnit.MINUTES)
class CatalogTablesTest {
  private static final byte[] NO_REPLY = {};
  private static final String SECRET = "s3cret-of-the-pool";
  private static final String TOKEN_PREFIX = "t0ken-";

  /** What becomes of the next request that commits. */
  private static final AtomicReference<StoreProxy.Rule> NEXT_COMMIT = new AtomicReference<>();

  @TempDir static Path folder;
  private static volatile String token = TOKEN_PREFIX + UUID.randomUUID();
  private static volatile BooleanSupplier lockedWhen = () -> false;
  private static Path warehouse;
  private static EmbeddedCatalog catalog;
  private static StoreProxy proxy;
  private static RealCluster cluster;
  private static Client client;

  @BeforeAll
  static void start() throws Exception {
    warehouse = folder.toRealPath().resolve("warehouse");
    catalog = new EmbeddedCatalog("file:" + warehouse, "lake", 0);
    proxy = new StoreProxy(catalog.uri());
    proxy.follow(CatalogTablesTest::answer);
    Path dir = folder.resolve("cluster");
    cluster = new RealCluster(dir, Map.of());
    cluster.up("--workers", 2, "--slots", 2, "--memory", "512m", "--catalog", proxy.endpoint());
    cluster.close();
    Files.writeString(folder.resolve("secret.csv"), "pool:" + SECRET + "\n");
    Path pool = dir.resolve("pool.json");
    Files.writeString(
        pool,
        Files.readString(pool)
            .replace("\"uri\"", "\"credential_file\": \"../secret.csv\", \"uri\""));
    cluster.up();
    client = cluster.client();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
    proxy.close();
    catalog.close();
  }

  private static byte[] answer(StoreRequest request) throws IOException, InterruptedException {
    String body = new String(request.body(), UTF_8);
    if (request.target().endsWith("/oauth/tokens")) {
      return body.contains("client_secret=" + SECRET)
          ? request.reply(
              200, "{\"access_token\": \"%s\", \"token_type\": \"bearer\"}".formatted(token))
          : request.reply(401, "{\"error\": \"invalid_client\"}");
    }
    if (!request.header("Authorization").orElse("").equals("Bearer " + token)) {
      return request.reply(401, "Expired");
    }
    if (request.target().contains("/tables/locked") && lockedWhen.getAsBoolean()) {
      return request.reply(403, "The pool has lost this table");
    }
    if (request.target().contains("/tables/echo")) {
      return request.reply(403, "Not with " + token + " or " + SECRET);
    }
    StoreProxy.Rule rule = CatalogCommitTest.commits(request) ? NEXT_COMMIT.getAndSet(null) : null;
    return rule == null ? request.pass() : rule.answer(request);
  }

  private static Submission writing(String sql, String table, Mode mode, String... partitionBy) {
    return Submission.of(sql, Map.of(), table).writing(new TableWrite(mode, List.of(partitionBy)));
  }

  private static void succeed(Client sender, Submission job) {
    JobStatus status = Waiting.finish(sender, job);
    assertThat(status.state()).as(status.reason()).isEqualTo(JobState.SUCCEEDED);
  }

  private static void append(int n, String table) {
    succeed(client, writing("SELECT %d AS n".formatted(n), table, Mode.APPEND));
  }

  private static List<String> rows(String sql) throws IOException {
    Path answer = folder.resolve(UUID.randomUUID() + ".csv");
    succeed(client, Submission.of(sql, Map.of(), answer.toString()));
    return Files.readAllLines(answer).stream().skip(1).toList();
  }

  private static Table table(String name) {
    return catalog.tables().loadTable(TableIdentifier.parse(name));
  }

  private static List<Path> filesBelow(Path top) {
    return Stream.ofNullable(top.toFile().listFiles())
        .flatMap(Stream::of)
        .flatMap(
            file -> file.isFile() ? Stream.of(file.toPath()) : filesBelow(file.toPath()).stream())
        .toList();
  }

  @Test
  void theCommandsWriteInEachModeAndSqlNamesTheTable() throws Exception {
    Path sql =
        Files.writeString(
            folder.resolve("day.sql"), "SELECT $day::INTEGER AS day, $n::INTEGER AS n");
    for (String[] day : new String[][] {{"1", "10"}, {"2", "20"}, {"1", "30"}}) {
      cluster
          .run(
              "submit",
              sql,
              "--param=day=" + day[0],
              "--param=n=" + day[1],
              "--output=lake.days",
              "--partition-by=day",
              "--overwrite-partitions",
              "--wait")
          .orThrow();
    }
    cluster
        .run(
            "reference",
            sql,
            "--param=day=2",
            "--param=n=40",
            "--output=lake.days",
            "--append",
            "--config",
            folder.resolve("cluster/pool.json"))
        .orThrow();
    assertThat(rows("SELECT days.day, lake.days.n FROM lake.days"))
        .containsExactly("1,30", "2,20", "2,40");
    assertThatThrownBy(() -> client.submit(writing("SELECT 1 AS n", "lake.days", Mode.CREATE)))
        .hasMessageContaining("there is one");
    succeed(
        client, writing("SELECT days.* FROM LAKE.Days WHERE n > 30", "lake.days", Mode.OVERWRITE));
    assertThat(rows("FROM lake.days")).containsExactly("2,40");
    assertThat(table("lake.days").snapshots()).hasSize(5);
  }

  @Test
  void aNightWritesToANamespace() throws Exception {
    Files.writeString(folder.resolve("first.sql"), "SELECT range AS id FROM range(10)");
    Files.writeString(folder.resolve("second.sql"), "SELECT count(*) AS n FROM made, lake.first");
    Path night =
        Files.writeString(
            folder.resolve("night.json"),
            """
            {"tables": {"made": "catalog:lake.first"}, "jobs": [
              {"name": "first", "sql": "first.sql"},
              {"name": "second", "sql": "second.sql", "after": ["first"]}]}""");
    cluster.run("night", night, "--data", folder, "--output", "catalog:lake").orThrow();
    assertThat(rows("FROM lake.second")).containsExactly("100");
  }

  @Test
  void aDotInTheNameOfANightsJobChangesNoNamespace() throws Exception {
    Files.writeString(folder.resolve("dotted.sql"), "SELECT 1 AS n");
    Path night =
        Files.writeString(
            folder.resolve("dotted.json"),
            "{\"jobs\": [{\"name\": \"a.b\", \"sql\": \"dotted.sql\"}]}");
    RealCluster.Result result =
        cluster.run("night", night, "--data", folder, "--output", "catalog:lake");
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.out() + result.err()).contains("a.b has a dot");
  }

  @Test
  void aCommitCountsOnceWhateverBecomesOfItsRequest() throws Exception {
    var late = new AtomicReference<StoreRequest>();
    List<StoreProxy.Rule> mishaps =
        List.of(
            request -> after(request.pass(), NO_REPLY),
            request -> after(request.pass(), request.reply(409, "A proxy sent it twice")),
            request -> after(request.pass(), request.reply(403, "A proxy sent it twice")),
            request -> after(late.getAndSet(request), request.reply(504, "It is still under way")),
            request -> {
              byte[] reply = request.pass();
              cluster.kill(cluster.leader());
              return reply;
            });
    for (int i = 0; i < mishaps.size(); i++) {
      String name = "lake.once" + i;
      // The first creates the table.
      for (int n = 1; n <= 2; n++) {
        NEXT_COMMIT.set(mishaps.get(i));
        append(n, name);
        assertThat(NEXT_COMMIT.get()).isNull();
        if (late.getAndSet(null) instanceof StoreRequest request) {
          String version = versionOf(name);
          // A second rename finds no table under the job's own name.
          assertThat(new String(request.pass(), UTF_8))
              .startsWith(n == 1 ? "HTTP/1.1 404" : "HTTP/1.1 409");
          assertThat(versionOf(name)).isEqualTo(version);
        }
        if (i == mishaps.size() - 1) {
          cluster.up();
        }
      }
      assertThat(rows("FROM " + name)).containsExactly("1", "2");
      assertThat(table(name).snapshots()).hasSize(2);
    }
  }

  private static String versionOf(String name) {
    return ((HasTableOperations) table(name)).operations().current().metadataFileLocation();
  }

  private static byte[] after(Object unused, byte[] reply) {
    return reply;
  }

  @Test
  void jobsThatAppendAtOnceAllCommit() throws Exception {
    IntStream.range(0, 6)
        .mapToObj(
            n ->
                CompletableFuture.runAsync(
                    () -> append(n, "lake.crowd"), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(rows("FROM lake.crowd")).containsExactly("0", "1", "2", "3", "4", "5");
  }

  @Test
  void whatAnotherWriterDoesJustBeforeTheCommitIsNeverLost() throws Exception {
    append(1, "lake.raced");
    NEXT_COMMIT.set(
        request -> {
          append(2, "lake.raced");
          return request.pass();
        });
    assertThat(
            Waiting.finish(client, writing("FROM lake.raced", "lake.raced", Mode.OVERWRITE))
                .errorCode())
        .isEqualTo("OUTPUT_EXISTS");
    NEXT_COMMIT.set(
        request -> {
          table("lake.raced").updateSchema().renameColumn("n", "m").commit();
          return request.pass();
        });
    assertThat(Waiting.finish(client, writing("SELECT 3 AS n", "lake.raced", Mode.APPEND)).reason())
        .contains("changed column \"m\"");
    assertThat(rows("FROM lake.raced")).containsExactly("1", "2");
    Waiting.until(() -> filesBelow(warehouse.resolve("lake/raced/data")).size() == 2);
  }

  @Test
  void anAppendOutlivesAWideningAndANewPartitioning() throws Exception {
    append(1, "lake.evolved");
    table("lake.evolved").updateSpec().addField("n").commit();
    NEXT_COMMIT.set(
        request -> {
          table("lake.evolved").updateSchema().updateColumn("n", Types.LongType.get()).commit();
          table("lake.evolved")
              .updateSpec()
              .removeField("n")
              .addField(Expressions.bucket("n", 4))
              .commit();
          return request.pass();
        });
    append(2, "lake.evolved");
    assertThat(rows("FROM lake.evolved WHERE n = 2")).containsExactly("2");
    NEXT_COMMIT.set(
        request -> {
          table("lake.evolved").updateSpec().addField("n").commit();
          return request.pass();
        });
    assertThat(
            Waiting.finish(client, writing("SELECT 3 AS n", "lake.evolved", Mode.OVERWRITE))
                .reason())
        .contains("how it is partitioned");
    assertThat(rows("FROM lake.evolved")).containsExactly("1", "2");
  }

  @Test
  void soItDoesAFieldThatComesAndGoesInFormatOne() throws Exception {
    var schema = new Schema(Types.NestedField.optional(1, "n", Types.IntegerType.get()));
    catalog
        .tables()
        .buildTable(TableIdentifier.parse("lake.voided"), schema)
        .withProperty("format-version", "1")
        .create();
    NEXT_COMMIT.set(
        request -> {
          table("lake.voided").updateSpec().addField("n").commit();
          table("lake.voided").updateSpec().removeField("n").commit();
          return request.pass();
        });
    append(1, "lake.voided");
    assertThat(rows("FROM lake.voided WHERE n = 1")).containsExactly("1");
  }

  @Test
  void aCancellationDuringTheCommitLoses() throws Exception {
    var id = new CompletableFuture<String>();
    var answer = new CompletableFuture<JobState>();
    NEXT_COMMIT.set(request -> after(answer.complete(client.cancel(id.join()).state()), NO_REPLY));
    Submission job = writing("SELECT 1 AS n", "lake.late", Mode.CREATE).withKey("late");
    id.complete(client.submit(job).id());
    succeed(client, job);
    assertThat(answer).isCompletedWithValue(JobState.COMMITTING);
    assertThat(rows("FROM lake.late")).containsExactly("1");
  }

  @Test
  void aTeamReachesOnlyTablesThatLieWithinItsGrants() throws Exception {
    catalog.tables().createNamespace(Namespace.of("ours"));
    // With no rows it has no data file, yet its columns are not for others.
    succeed(client, writing("SELECT 1 AS n WHERE false", "lake.theirs", Mode.CREATE));
    Path own = warehouse.resolve("ours");
    cluster.run("team", "grant", "ours", "--read", own, "--write", own).orThrow();
    Path file = cluster.clusterFile();
    Client team =
        ClusterFile.read(file)
            .withToken(client.createToken("ours").secret())
            .connectFrom(file, Client.DEFAULT_PATIENCE);
    succeed(team, writing("SELECT 1 AS n", "ours.t", Mode.CREATE));
    succeed(team, writing("FROM ours.t", "ours.t", Mode.APPEND));

    for (String path : List.of("catalog:lake.theirs", "catalog:lake.theirs@" + own)) {
      assertThatThrownBy(
              () ->
                  team.submit(
                      Submission.of("FROM t", Map.of("t", TableDefinition.of(path)), "ours.u")))
          .hasMessageContaining("may not read lake.")
          .hasMessageNotContaining(warehouse.toString());
    }
    assertThatThrownBy(() -> team.submit(writing("FROM lake.theirs", "ours.u", Mode.CREATE)))
        .hasMessageContaining("may not read lake.")
        .hasMessageNotContaining(warehouse.toString());
    for (String output : List.of("lake.theirs", "lake.new", "catalog:lake.new@" + own + "/new")) {
      assertThatThrownBy(() -> team.submit(writing("SELECT 1 AS n", output, Mode.APPEND)))
          .hasMessageContaining("may not write lake.")
          .hasMessageNotContaining(warehouse.toString());
    }
  }

  @Test
  void aJobThatTheCatalogComesToRefuseFailsAndLeavesNoFile() {
    Path data = warehouse.resolve("lake/locked/data");
    lockedWhen = () -> !filesBelow(data).isEmpty();
    JobStatus status = Waiting.finish(client, writing("SELECT 1 AS n", "lake.locked", Mode.CREATE));
    assertThat(status.errorCode()).isEqualTo("ACCESS_DENIED");
    assertThat(status.reason()).contains("The pool has lost this table");
    lockedWhen = () -> false;
    Waiting.until(() -> filesBelow(data).isEmpty());
  }

  @Test
  void aFolderNeverHoldsATableOfEachKindOrPlainFilesAndATable() throws IOException {
    append(1, "lake.owned");
    append(1, "iceberg:" + warehouse.resolve("lake/unowned"));
    Files.writeString(Files.createDirectories(folder.resolve("plain/data")).resolve("a.csv"), "n");
    for (String other :
        List.of(
            "iceberg:" + warehouse.resolve("lake/owned"),
            "lake.unowned",
            "iceberg:" + folder.resolve("plain"))) {
      assertThatThrownBy(() -> append(2, other)).hasMessageContaining("it has other files");
    }
  }

  @Test
  void aTableCanBeCreatedBesideADisksMarker() throws IOException {
    Path disk = Files.createDirectory(folder.resolve("marked"));
    Files.writeString(disk.resolve(".daybreak-disk"), "id\n");
    append(1, "iceberg:" + disk);
    assertThat(disk.resolve("metadata")).isNotEmptyDirectory();
  }

  @Test
  void mistakesAreNamed() {
    Map.of(
            writing("FROM lake.none", "lake.t", Mode.CREATE), "The catalog has no table lake.none",
            writing("SELECT 1", "totals.parqet", Mode.CREATE), "has no namespace totals",
            writing("SELECT 1", "catalog:t", Mode.CREATE), "write catalog:NAMESPACE.TABLE",
            writing("FROM lake.\"a/b\"", "lake.t", Mode.CREATE), "write catalog:NAMESPACE.TABLE")
        .forEach(
            (job, message) ->
                assertThatThrownBy(() -> client.submit(job)).hasMessageContaining(message));
  }

  @Test
  void anExpiredTokenIsReplacedAndNoSecretIsShownOrKept() throws Exception {
    append(1, "lake.login");
    token = TOKEN_PREFIX + UUID.randomUUID();
    append(2, "lake.login");
    assertThatThrownBy(() -> rows("FROM lake.echo"))
        .hasMessageContaining("status 403: Not with (secret) or (secret)");
    var secret = Map.of("t", TableDefinition.of(folder.resolve("secret.csv").toString()));
    assertThatThrownBy(() -> client.submit(Submission.of("FROM t", secret, "lake.copy")))
        .hasMessageContaining("closed to jobs");
    for (Path file : filesBelow(folder.resolve("cluster/logs"))) {
      assertThat(new String(Files.readAllBytes(file), UTF_8)).doesNotContain(SECRET, TOKEN_PREFIX);
    }
  }
}
