package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.StageProfile;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.testkit.DuckDb;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Jobs of several teams that group one table by one key, on real processes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class SharedExchangeTest {
  private static final int JOBS = 4;
  private static final String SQL =
      "SELECT k, sum(v)::BIGINT AS total, max(w) AS most FROM t WHERE v >= %d GROUP BY k ORDER BY k";
  private static final String ROWS =
      "SELECT i * 7919 % 5003 AS k, i % 100 AS v, i % 17 AS w, 'note' || i % 3 AS note FROM range(40000) r(i)";

  @TempDir Path folder;
  private RealCluster cluster;
  private DuckDb duckDb;
  private Path table;
  private String sql = SQL;
  private String rows = ROWS;

  @BeforeEach
  void makeTable() {
    duckDb = DuckDb.open(1);
    table = folder.resolve("t.parquet");
    duckDb.execute(
        "COPY (%s) TO %s (COMPRESSION uncompressed, ROW_GROUP_SIZE 4096)"
            .formatted(ROWS, DuckDb.quote(table)));
  }

  private void start(int workers, int slots, int laneRows) throws Exception {
    cluster =
        new RealCluster(
            folder.resolve("cluster"),
            Map.of("DAYBREAK_COORDINATOR_OPTS", "-Ddaybreak.laneRows=" + laneRows));
    cluster.up("--workers", workers, "--slots", slots, "--memory", "512m", "--coordinators", 1);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
    duckDb.close();
  }

  @Test
  void theOthersAreRightWhenTheFirstJobIsCancelled() throws Exception {
    start(3, 1, 256);
    List<String> jobs = submitWhileWorkersAreDrained(first -> cluster.client().cancel(first));

    for (int job = 1; job < JOBS; job++) {
      assertRight(jobs, job);
      assertThat(cluster.client().detail(jobs.get(job)).profile().stages())
          .extracting(StageProfile::label)
          .contains("gather");
    }
  }

  @Test
  void damageInAColumnThatIsOnlyCarriedFailsNobody() throws Exception {
    start(3, 1, 256);
    byte[] bytes = Files.readAllBytes(table);
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf("note1")] = (byte) 0xFF;
    Files.write(table, bytes);
    List<String> jobs = submitWhileWorkersAreDrained(_ -> {});

    for (int job = 0; job < JOBS; job++) {
      assertRight(jobs, job);
      assertThat(cluster.client().detail(jobs.get(job)).profile().stages())
          .extracting(StageProfile::label)
          .doesNotContain("gather");
    }
  }

  @Test
  void aTotalInAFileThatTheFilterSkipsFailsNobody() throws Exception {
    table = folder.resolve("t");
    sql =
        SQL.replace("ORDER BY k", "ORDER BY total DESC, k LIMIT 9")
            .replace("WHERE", "WHERE depot <> 'north' AND");
    Path east = Files.createDirectories(table.resolve("depot=east")).resolve("0.csv");
    Path north = Files.createDirectories(table.resolve("depot=north")).resolve("0.csv");
    rows =
        "SELECT note, k, v, w FROM (%s)"
            .formatted(ROWS.replace("40000", "3500000").replace("5003", "3000017"));
    duckDb.execute("COPY (%s) TO %s".formatted(rows, DuckDb.quote(east)));
    // Only a file that is cut among tasks is judged by the leader.
    duckDb.execute(
        "COPY (WITH r AS (%s WHERE v < 40) FROM r UNION ALL SELECT 'Total', sum(k), sum(v), sum(w) FROM r) TO %s"
            .formatted(rows, DuckDb.quote(north)));
    start(3, 1, 16_384);
    List<String> jobs = submitWhileWorkersAreDrained(_ -> {});

    for (int job = 0; job < JOBS; job++) {
      assertRight(jobs, job);
    }
  }

  /** A reader has work for only two workers of so many slots. */
  @Test
  void aSmallTableIsGatheredTwiceFromOneScan() throws Exception {
    start(4, 16, 2048);
    List<String> jobs = submitWhileWorkersAreDrained(_ -> {});

    Map<String, Set<String>> sharedByLabel = new HashMap<>();
    for (int job = 0; job < JOBS; job++) {
      assertRight(jobs, job);
      for (StageProfile stage : cluster.client().detail(jobs.get(job)).profile().stages()) {
        if (stage.shared() instanceof String name) {
          sharedByLabel.computeIfAbsent(stage.label(), _ -> new HashSet<>()).add(name);
        }
        if (stage.label().equals("gather")) {
          assertThat(stage.splits()).isEqualTo(2);
        }
      }
    }
    assertThat(sharedByLabel.get("scan t")).hasSize(1);
    assertThat(sharedByLabel.get("gather")).hasSize(2);
  }

  /** Drained workers start nothing, so every job is still there when the last is planned. */
  private List<String> submitWhileWorkersAreDrained(Consumer<String> withFirst) throws Exception {
    List<ClusterFile.Node> workers = cluster.nodes(NodeStatus.Role.WORKER);
    Client client = cluster.client();
    workers.forEach(worker -> client.setDraining(worker.name(), true));
    List<String> jobs = new ArrayList<>();
    for (int job = 0; job < JOBS; job++) {
      jobs.add(
          client
              .submit(
                  Submission.of(
                      sql.formatted(job),
                      Map.of("t", TableDefinition.of(table.toString())),
                      output(job).toString()))
              .id());
    }
    for (String job : jobs) {
      while (client.detail(job).profile().stages().stream()
          .noneMatch(stage -> stage.label().equals("scan t"))) {
        Thread.sleep(10);
      }
    }
    withFirst.accept(jobs.getFirst());
    workers.forEach(worker -> client.setDraining(worker.name(), false));
    return jobs;
  }

  private void assertRight(List<String> jobs, int job) throws Exception {
    cluster.run("wait", jobs.get(job)).orThrow();
    assertThat(duckDb.rows("FROM " + DuckDb.quote(output(job))))
        .isEqualTo(
            duckDb.rows(
                "WITH t AS (%s) %s"
                    .formatted(rows, sql.replace("depot", "'east'").formatted(job))));
  }

  private Path output(int job) {
    return folder.resolve(job + ".parquet");
  }
}
