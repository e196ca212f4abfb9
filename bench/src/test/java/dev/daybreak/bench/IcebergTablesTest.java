package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.StageProfile;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.EmbeddedCatalog;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.faults.StoreProxy;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.reference.Reference;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.S3Settings;
import dev.daybreak.storage.table.Tables;
import dev.daybreak.testkit.DuckDb;
import dev.daybreak.testkit.EmbeddedS3;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real nodes write and read Iceberg tables in a bucket, while they are killed and lose replies. */
@Timeout(value = 8, unit = TimeUnit.MINUTES)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class IcebergTablesTest {
  private static final byte[] NO_REPLY = {};
  private static final int NIGHTS = 30;
  private static final int ROWS_A_NIGHT = 5000;
  private static final String DAY =
      "SELECT (range * 7919 + %1$d) %% (1000 * %1$d) AS id, range + %1$d AS amount FROM range("
          + ROWS_A_NIGHT
          + ")";
  private static final String TOTALS =
      "SELECT id, sum(n)::BIGINT AS n, sum(total) AS total FROM (%s) GROUP BY id";

  @TempDir static Path folder;
  private static EmbeddedS3 s3;
  private static ObjectStores reader;
  private static EmbeddedCatalog catalog;
  private static StoreProxy proxy;
  private static RealCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    s3 = EmbeddedS3.start(folder.resolve("store"));
    s3.createBucket("out");
    reader = ObjectStores.of(new S3Settings(s3.endpoint(), s3.accessKey(), s3.secretKey()));
    catalog = new EmbeddedCatalog("s3://out/warehouse", "lake", 0);
    proxy = new StoreProxy(s3.endpoint());
    cluster = new RealCluster(folder.resolve("cluster"), proxy.before(s3.environment()));
    cluster.up("--workers", 2, "--slots", 2, "--memory", "512m", "--catalog", catalog.uri());
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
    proxy.close();
    catalog.close();
    reader.close();
    s3.close();
  }

  private static JobStatus finish(Submission job) {
    return Waiting.finish(cluster.client(), job);
  }

  /** Reads a table in this process, as another engine might at any moment. */
  private static Path read(String sql, String table) {
    Path answer = folder.resolve(UUID.randomUUID() + ".csv");
    Reference.run(
        sql,
        Map.of("t", TableSpec.of(table)),
        answer.toString(),
        reader,
        Reference.Options.defaults().withPool(1, 1, 128 << 20));
    return answer;
  }

  private static List<String> rows(String sql, String table) {
    return new String(reader.get(read(sql, table).toString()).orElseThrow().bytes(), UTF_8)
        .lines()
        .skip(1)
        .toList();
  }

  private static Submission night(String table, int night, String today) {
    String rows = "SELECT id, 1 AS n, amount AS total FROM (%s)".formatted(today);
    return Submission.of(
            TOTALS.formatted(night == 1 ? rows : rows + " UNION ALL FROM old"),
            night == 1 ? Map.of() : Map.of("old", TableDefinition.of(table)),
            table)
        .writing(new TableWrite(TableWrite.Mode.OVERWRITE, List.of()));
  }

  /**
   * Kills a node, if one is given, and wipes it if it is a worker, in place of answering the first
   * write of such a file.
   */
  private static AtomicBoolean loseReplyTo(
      String ending, boolean takesEffect, ClusterFile.Node killed) {
    var struck = new AtomicBoolean();
    proxy.follow(
        request -> {
          if (!request.method().equals("PUT")
              || !request.target().endsWith(ending)
              || struck.getAndSet(true)) {
            return request.pass();
          }
          if (takesEffect) {
            var _ = request.pass();
          }
          if (killed != null) {
            if (killed.role() == NodeStatus.Role.WORKER) {
              cluster.lose(killed);
            } else {
              cluster.kill(killed);
            }
          }
          return NO_REPLY;
        });
    return struck;
  }

  /**
   * The one stage that scans them also finishes the totals, so only the writers read its rows.
   *
   * @return the job's stages
   */
  private static List<StageProfile> assertOldTotalsStayedInPlace(JobStatus job) {
    List<StageProfile> stages = cluster.client().detail(job.id()).profile().stages();
    StageProfile computing = stages.get(stages.size() - 2);
    assertThat(stages)
        .filteredOn(stage -> stage.label().contains("scan old"))
        .containsExactly(computing);
    assertThat(computing.label()).contains("aggregate");
    assertThat(stages.getLast().inputs()).containsExactly(computing.id());
    return stages;
  }

  /** Runs first: a leader that has lost workers copies runs, and copies count as peers' bytes. */
  @Test
  @Order(1)
  void onlyTodaysRowsReachLargeTotalsFromOtherWorkers() {
    String table = "iceberg:s3://out/large";
    var _ = finish(night(table, 1, "SELECT range AS id, 1 AS amount FROM range(1100000)"));
    JobStatus status = finish(night(table, 2, DAY.formatted(2)));
    List<StageProfile> stages = assertOldTotalsStayedInPlace(status);
    assertThat(stages).hasSize(3);
    StageProfile today = stages.getFirst();
    StageProfile totals = stages.get(1);
    assertThat(today.rows()).isLessThanOrEqualTo(ROWS_A_NIGHT);
    assertThat(totals.splits()).isEqualTo(8);
    assertThat(totals.rows()).isEqualTo(1_100_000);
    assertThat(requireNonNull(totals.account()).peerBytes())
        .isLessThan(requireNonNull(totals.bytes()) / 20);
    assertThat(rows("SELECT sum(n) FROM t", table)).containsExactly("1105000");
  }

  @Test
  void thirtyNightsOfRunningTotalsEqualThoseOfTheRawRows() throws Exception {
    String table = "iceberg:s3://out/totals";
    assertThat(finish(night(table, 1, DAY.formatted(1))).state()).isEqualTo(JobState.SUCCEEDED);
    var done = new AtomicBoolean();
    CompletableFuture<List<Long>> polled =
        CompletableFuture.supplyAsync(
            () -> {
              List<Long> seen = new ArrayList<>();
              while (!done.get()) {
                seen.add(Long.parseLong(rows("SELECT sum(n) FROM t", table).getFirst()));
                LockSupport.parkNanos(100_000_000);
              }
              return seen;
            },
            Thread.ofPlatform().daemon()::start);
    for (int night = 2; night <= NIGHTS; night++) {
      AtomicBoolean struck =
          switch (night) {
            case 5 -> loseReplyTo(".metadata.json", true, null);
            case 10 -> loseReplyTo(".metadata.json", true, cluster.leader());
            case 15 -> loseReplyTo(".avro", false, cluster.leader());
            case 8, 13, 20, 28 ->
                loseReplyTo(
                    ".parquet", night < 15, cluster.nodes(NodeStatus.Role.WORKER).get(night % 2));
            default -> null;
          };
      if (night == 25) {
        String failing =
            DAY.formatted(night)
                + " WHERE CAST('1' || repeat('x', range::INTEGER // 4000) AS INTEGER) = 1";
        assertThat(finish(night(table, night, failing)).errorCode()).isEqualTo("BAD_CAST");
      }
      Submission job = night(table, night, DAY.formatted(night)).withKey("night " + night);
      if (night == 17) {
        var _ = cluster.client().submit(job);
      }
      JobStatus status = finish(job);
      assertThat(status.state()).as(status.reason()).isEqualTo(JobState.SUCCEEDED);
      var _ = assertOldTotalsStayedInPlace(status);
      if (struck != null) {
        assertThat(struck).isTrue();
        assertThat(finish(job).id()).isEqualTo(status.id());
        proxy.heal();
        cluster.up();
      }
    }
    done.set(true);
    assertThat(polled.get()).isNotEmpty().isSorted().allMatch(rows -> rows % ROWS_A_NIGHT == 0);
    String raw =
        IntStream.rangeClosed(1, NIGHTS)
            .mapToObj(DAY::formatted)
            .collect(Collectors.joining(" UNION ALL "));
    try (DuckDb duck = DuckDb.open()) {
      assertThat(
              duck.difference(
                  "SELECT id, count(*), sum(amount)::BIGINT FROM (%s) GROUP BY id".formatted(raw),
                  "FROM " + DuckDb.quote(read("FROM t", table))))
          .isEmpty();
    }
    assertThat(reader.list("s3://out/totals/metadata/", 1000))
        .filteredOn(file -> file.url().endsWith(".json"))
        .hasSize(NIGHTS);
  }

  @ParameterizedTest
  @CsvSource({
    "iceberg:s3://out/cancelled, s3://out/cancelled/",
    "lake.cancelled, s3://out/warehouse/lake/cancelled/"
  })
  void aJobThatIsCancelledAsItWritesLeavesNoTableAndNoFile(String table, String place) {
    var written = new CompletableFuture<Boolean>();
    proxy.follow(
        request -> {
          byte[] reply = request.pass();
          boolean held = request.method().equals("PUT") && request.target().endsWith(".parquet");
          if (held) {
            written.complete(true);
          }
          return held ? NO_REPLY : reply;
        });
    String id = cluster.client().submit(Submission.of("SELECT 1 AS n", Map.of(), table)).id();
    written.join();
    assertThat(reader.list(place, 10)).isNotEmpty();
    assertThat(cluster.client().cancel(id).state()).isEqualTo(JobState.CANCELLED);
    proxy.heal();
    Waiting.until(() -> reader.list(place, 10).isEmpty());
    assertThat(finish(Submission.of("SELECT 2 AS n", Map.of(), table)).state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  /**
   * Hadoop's catalog has seen that version 2 is free, and copies its file there after the job's:
   * either at once, or when the job has seen its own version in the folder.
   */
  @ParameterizedTest
  @CsvSource({"raced-unseen, false", "raced-seen, true"})
  void aCopyOverTheJobsVersionLosesNoRows(String name, boolean seen) {
    String table = "iceberg:s3://out/" + name;
    String metadata = "s3://out/" + name + "/metadata/";
    var append = new TableWrite(TableWrite.Mode.APPEND, List.of());
    finish(Submission.of("SELECT 1 AS n", Map.of(), table).writing(append));
    String first = metadata + "v1.metadata.json";
    TableMetadata base =
        TableMetadataParser.fromJson(
            first, new String(reader.get(first).orElseThrow().bytes(), UTF_8));
    byte[] theirs =
        TableMetadataParser.toJson(base.replaceProperties(Map.of("comment", "theirs")))
            .getBytes(UTF_8);
    String temporary = metadata + UUID.randomUUID() + ".metadata.json";
    reader.put(temporary, theirs, Condition.IF_ABSENT);
    var due = new AtomicBoolean(true);
    proxy.follow(
        request -> {
          byte[] reply = request.pass();
          boolean springs =
              seen
                  ? new String(reply, UTF_8).contains("v2.metadata.json</Key>")
                  : request.method().equals("PUT") && request.target().endsWith("v2.metadata.json");
          if (springs && request.target().contains(name) && due.getAndSet(false)) {
            reader.put(metadata + "v2.metadata.json", theirs, Condition.ALWAYS);
            reader.delete(temporary);
          }
          return reply;
        });
    finish(Submission.of("SELECT 2 AS n", Map.of(), table).writing(append));
    assertThat(due).isFalse();
    assertThat(rows("FROM t", table)).containsExactly("1", "2");
  }

  @Test
  void aNewTableKeepsHadoopsScheme() {
    String table = "iceberg:s3a://out/for-hadoop";
    JobStatus end = finish(Submission.of("SELECT 1 AS n", Map.of(), table));
    assertThat(end.output()).isEqualTo(table);
    assertThat(rows("FROM t", table)).containsExactly("1");
    assertThat(reader.get("s3://out/for-hadoop/metadata/v1.metadata.json").orElseThrow().bytes())
        .asString(UTF_8)
        .contains("s3a://out/for-hadoop/metadata/")
        .doesNotContain("s3://");
  }

  @Test
  void aDayIsRunAgainToTheFilesOfTheReferenceRun() throws Exception {
    Path sql =
        Files.writeString(
            folder.resolve("day.sql"),
            "SELECT CAST($day AS DATE) AS day, range // 2 AS id, count(*) AS n FROM range(1100000) GROUP BY ALL");
    String table = "iceberg:s3://out/days";
    for (String day : List.of("2030-01-01", "2030-01-02", "2030-01-01")) {
      cluster
          .run(
              "submit",
              sql,
              "--param",
              "day=" + day,
              "--output",
              table,
              "--partition-by",
              "day",
              "--overwrite-partitions",
              "--wait")
          .orThrow();
    }
    assertThat(rows("SELECT day, sum(n) FROM t GROUP BY day", table))
        .containsExactly("2030-01-01,1100000", "2030-01-02,1100000");
    String local = "iceberg:" + folder.resolve("days");
    for (String day : List.of("2030-01-01", "2030-01-02")) {
      cluster
          .run(
              "reference",
              sql,
              "--param",
              "day=" + day,
              "--output",
              local,
              "--partition-by",
              "day",
              "--append")
          .orThrow();
    }
    assertThat(digests(table)).hasSize(8).isEqualTo(digests(local));
  }

  private static List<String> digests(String table) {
    return new Tables(reader)
        .pin(TableSpec.of(table)).files().stream()
            .map(file -> Stored.digest(reader.get(file.url()).orElseThrow().bytes()))
            .sorted()
            .toList();
  }

  @Test
  void aNightWritesTablesThatItsLaterJobsRead() throws Exception {
    Files.writeString(
        folder.resolve("first.sql"), "SELECT range % 2 AS p, range AS id FROM range(10)");
    Files.writeString(folder.resolve("second.sql"), "SELECT count(*) AS n FROM made");
    Path night =
        Files.writeString(
            folder.resolve("night.json"),
            """
            {"tables": {"made": "iceberg:first"}, "jobs": [
              {"name": "first", "sql": "first.sql", "write": {"mode": "append", "partition_by": ["p"]}},
              {"name": "second", "sql": "second.sql", "after": ["first"]}]}""");
    for (String expected : List.of("10", "20")) {
      cluster
          .run(
              "night",
              night,
              "--data",
              "s3://out/night",
              "--output",
              "s3://out/night",
              "--format",
              "iceberg",
              "--overwrite")
          .orThrow();
      assertThat(rows("FROM t", "iceberg:s3://out/night/second")).containsExactly(expected);
    }
  }

  @Test
  void aTeamReachesOnlyTheTablesAndFilesThatItIsGranted() throws Exception {
    String theirs = "iceberg:s3://out/theirs/t";
    assertThat(finish(Submission.of("SELECT 1 AS secret", Map.of(), theirs)).state())
        .isEqualTo(JobState.SUCCEEDED);
    // A copy of the metadata still names the other team's files.
    byte[] metadata =
        reader.get("s3://out/theirs/t/metadata/v1.metadata.json").orElseThrow().bytes();
    reader.put("s3://out/ours/copy/metadata/v1.metadata.json", metadata, Condition.ALWAYS);
    cluster
        .run("team", "grant", "ours", "--read", "s3://out/ours", "--write", "s3://out/ours")
        .orThrow();
    Path file = cluster.clusterFile();
    Client team =
        ClusterFile.read(file)
            .withToken(cluster.client().createToken("ours").secret())
            .connectFrom(file, Client.DEFAULT_PATIENCE);
    for (String table : List.of(theirs, "iceberg:s3://out/ours/copy")) {
      assertThatThrownBy(
              () ->
                  team.submit(
                      Submission.of(
                          "FROM t", Map.of("t", TableDefinition.of(table)), "s3://out/ours/a.csv")))
          .hasMessageContaining("may not read s3://out/theirs/t");
    }
    assertThatThrownBy(
            () -> team.submit(Submission.of("SELECT 1", Map.of(), "iceberg:s3://out/theirs/u")))
        .hasMessageContaining("may not write");
    String own = "iceberg:s3://out/ours/t";
    assertThat(Waiting.finish(team, Submission.of("SELECT 1", Map.of(), own)).state())
        .isEqualTo(JobState.SUCCEEDED);
    assertThat(
            Waiting.finish(
                    team, Submission.of("FROM t", Map.of("t", TableDefinition.of(own)), own + "2"))
                .state())
        .isEqualTo(JobState.SUCCEEDED);
  }
}
