package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.daybreak.api.Api;
import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.api.Submission;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.oracle.Checker;
import dev.daybreak.bench.oracle.Oracle;
import dev.daybreak.bench.workload.Night;
import dev.daybreak.bench.workload.Workload;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.Words;
import dev.daybreak.cli.night.NightFile;
import dev.daybreak.cli.night.NightReport;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.reference.Reference;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import dev.daybreak.testkit.EmbeddedS3;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A small night on real processes and a real S3 service, against DuckDB and the reference run. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class NightTest {
  private static final String BUCKET = "s3://night";

  @TempDir static Path folder;
  private static EmbeddedS3 store;
  private static DuckDb duckDb;
  private static Workload night;

  private RealCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    store = EmbeddedS3.start(folder.resolve("store"));
    duckDb = Oracle.open(folder);
    night = Night.create(store.fileOf(BUCKET), Night.Jobs.DEMO, 0.02, 7, duckDb);
    Oracle.answer(night, night.expected(), false, 2, duckDb);
  }

  private void startCluster(String name, String coordinatorOptions) throws Exception {
    var environment = new HashMap<>(store.environment());
    environment.put("DAYBREAK_COORDINATOR_OPTS", coordinatorOptions);
    cluster = new RealCluster(folder.resolve("cluster-" + name), environment);
    cluster.up(
        "--workers", 4, "--slots", 2, "--memory", "768m", "--state", BUCKET + "/state-" + name);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @AfterAll
  static void stop() throws Exception {
    duckDb.close();
    store.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"PARQUET", "CSV"})
  void outputsAreRightAndEqualTheReferenceRuns(OutputFormat format) throws Exception {
    String extension = Words.lowerCase(format);
    startCluster(extension, "");
    Process running = startNight("clean-" + extension, extension);

    assertRight(running, "clean-" + extension, extension);
  }

  @Test
  void anOutputInAMissingBucketIsRefused() throws Exception {
    startCluster("no-bucket", "");
    var job = Submission.of("SELECT 1", Map.of(), "s3://missing/one.csv");

    assertThatThrownBy(() -> cluster.client().submit(job))
        .hasMessageContaining("its bucket does not exist");
  }

  /**
   * The store takes no part until the faults have landed, so every job is still running then. With
   * three workers lost some runs may survive, and with all four none does.
   */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void losingWorkersAndTheLeaderChangesNoByte(int lost) throws Exception {
    String output = "faults-" + lost;
    // Jobs this small would otherwise each be one split, and have no runs to lose.
    startCluster(output, "-Ddaybreak.laneRows=4096");
    Client client = cluster.client();
    Process running;
    try (var _ = store.holdParts()) {
      running = startNight(output, "parquet");
      List<String> holders = holdersFullestFirst(client);
      while (holders.size() < 2) {
        assertThat(running.isAlive()).isTrue();
        Thread.sleep(10);
        holders = holdersFullestFirst(client);
      }
      List<ClusterFile.Node> workers = new ArrayList<>(cluster.nodes(Role.WORKER));
      List<String> emptiestFirst = holders.reversed();
      workers.sort(Comparator.comparingInt(worker -> -emptiestFirst.indexOf(worker.name())));
      for (ClusterFile.Node worker : workers.subList(0, lost)) {
        cluster.lose(worker);
      }
      cluster.kill(cluster.leader());
      assertThat(running.isAlive()).isTrue();
    }
    cluster.up();

    assertRight(running, output, "parquet");
    NightReport report = Api.JSON.readValue(folder.resolve(output + ".json"), NightReport.class);
    assertThat(report.movedBytes()).isPositive();
    assertThat(report.account().storeReadBytes()).isPositive();
    assertThat(report.floor().timeS()).isPositive();
  }

  /** The workers that report stored bytes. */
  private static List<String> holdersFullestFirst(Client client) {
    return client.nodes().stream()
        .filter(node -> node.role() == Role.WORKER && node.storedBytes() > 0)
        .sorted(Comparator.comparingLong(NodeStatus::storedBytes).reversed())
        .map(NodeStatus::name)
        .toList();
  }

  private Process startNight(String output, String extension) throws IOException {
    return cluster
        .command(
            "night",
            night.nightFile(),
            "--data",
            BUCKET + "/data",
            "--output",
            BUCKET + "/" + output,
            "--format",
            extension,
            "--report",
            folder.resolve(output + ".json"))
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve(output + ".log").toFile())
        .start();
  }

  private static void assertRight(Process running, String output, String extension)
      throws Exception {
    assertThat(running.waitFor()).as(Files.readString(folder.resolve(output + ".log"))).isZero();
    Path outputs = store.fileOf(BUCKET + "/" + output);
    assertThat(new Checker(duckDb, Checker.Match.EXACT).problems(night, outputs)).isEmpty();
    for (NightFile.Job job : night.night().jobs()) {
      String file = job.name() + "." + extension;
      assertThat(sha256(outputs.resolve(file))).as(file).isEqualTo(sha256(reference(job, file)));
    }
    JsonNode report = Api.JSON.readTree(folder.resolve(output + ".json"));
    assertThat(report.get("jobs").findValuesAsString("state"))
        .hasSize(12)
        .containsOnly("succeeded");
    assertThat(report.get("slot_s").get("useful").asDouble()).isPositive();
    assertThat(report.get("slot_s").values()).allMatch(seconds -> seconds.asDouble() >= 0);
  }

  private static Path reference(NightFile.Job job, String file) throws IOException {
    Path output = folder.resolve("reference").resolve(file);
    if (!Files.exists(output)) {
      Map<String, TableSpec> tables = new TreeMap<>();
      night
          .night()
          .tablesBelow(night.data().toString())
          .forEach((name, table) -> tables.put(name, TableSpec.of(table.path())));
      try (ObjectStores local = ObjectStores.fromEnvironment()) {
        Reference.run(
            night.sql(job), tables, output.toString(), local, Reference.Options.defaults());
      }
    }
    return output;
  }

  private static HashCode sha256(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256());
  }
}
