package dev.daybreak.bench;

import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.oracle.Checker;
import dev.daybreak.bench.oracle.Oracle;
import dev.daybreak.bench.workload.Night;
import dev.daybreak.bench.workload.Workload;
import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.io.Words;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.testkit.DuckDb;
import dev.daybreak.testkit.EmbeddedS3;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A first look: real processes, a real store, a real loss, and every answer checked. */
@Command(name = "demo", description = "Run a small night on a local cluster, and lose a worker.")
final class Demo implements Callable<Integer> {
  private static final int WORKERS = 3;
  private static final String BUCKET = "s3://demo";
  private static final String TABLE = IcebergUrl.of(BUCKET + "/hubs");
  private static final String HUBS_SQL =
      "SELECT scan_date, hub_id, count(*) AS scans FROM %s WHERE scan_date >= DATE '%s' GROUP BY ALL";

  private static final String LAST_SCANS =
      "SELECT shipment_id, max_by(status, scan_id) AS status, count(*) AS scans FROM %s GROUP BY shipment_id";
  private static final String MERGE_SCRIPT =
      """
    CREATE TABLE parcels AS %s;
    MERGE INTO parcels p USING (%s) feed ON p.shipment_id = feed.shipment_id
    WHEN MATCHED THEN UPDATE SET status = feed.status, scans = p.scans + feed.scans
    WHEN NOT MATCHED THEN INSERT *;
    DELETE FROM parcels WHERE status = 'DELIVERED';"""
          .formatted(LAST_SCANS.formatted("week"), LAST_SCANS.formatted("today"));
  private static final String WEEKS_FIRST_DAY = "2026-01-31";
  private static final String WEEKS_LAST_DAY = "2026-02-06";

  @Option(names = "--stay", description = "Keep the cluster and its web UI up until Ctrl-C.")
  boolean stay;

  @Option(names = "--scale", description = "Of the data; 1 is 100 million rows (default: 0.1).")
  double scale = 0.1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!(scale > 0)) {
      throw UserFiles.invalid("--scale must be above 0.");
    }
    Path folder = Files.createTempDirectory("daybreak-demo");
    EmbeddedS3 store = EmbeddedS3.start(folder.resolve("store"));
    RealCluster cluster = new RealCluster(folder.resolve("cluster"), store.environment());
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(cluster, store, folder)));
    try (DuckDb duckDb = Oracle.open(folder)) {
      Terminal.note("1. Generating a small night in an S3 store, and its right answers by DuckDB.");
      Workload night = Night.create(store.fileOf(BUCKET), Night.Jobs.DEMO, scale, 1, duckDb);
      Oracle.answer(night, night.expected(), false, 2, duckDb);

      Terminal.note(
          "2. Starting 3 coordinators and %d workers, each a process.".formatted(WORKERS));
      cluster.up(
          "--workers",
          WORKERS,
          "--slots",
          2,
          "--memory",
          "1g",
          "--state",
          BUCKET + "/state",
          "--warehouse",
          BUCKET + "/warehouse");
      ClusterFile access = ClusterFile.read(cluster.clusterFile());
      Terminal.note("   The web UI is at " + access.coordinators().getFirst());

      Terminal.note("3. Running the night. One worker will be killed, and its disk wiped.");
      boolean succeeded = runNight(cluster, night);

      Terminal.note("4. Checking every output against DuckDB's answer.");
      Map<String, String> problems =
          new Checker(duckDb, Checker.Match.EXACT).problems(night, store.fileOf(BUCKET + "/out"));
      var jobs = night.night().jobs();
      jobs.forEach(
          job ->
              Terminal.print(
                  "   " + job.name() + ": " + problems.getOrDefault(job.name(), "right")));
      Terminal.print(
          "%d of %d answers are right.".formatted(jobs.size() - problems.size(), jobs.size()));

      Terminal.note("5. Writing a week to the table %s, then its last day again.".formatted(TABLE));
      boolean tableIsRight = runDayAgain(cluster, night, duckDb, folder);
      Terminal.print(tableIsRight ? "The table has each day once." : "The table is wrong.");
      Terminal.note("6. Running a script that merges a feed of changes into a table.");
      boolean mergeIsRight = mergeFeed(cluster, night, duckDb, folder);
      Terminal.print(
          mergeIsRight
              ? "The table has the last scan of each parcel under way."
              : "The merged table is wrong.");
      if (stay) {
        stayUp(cluster, access);
      }
      return succeeded && problems.isEmpty() && tableIsRight && mergeIsRight
          ? Exit.SUCCESS
          : Exit.FAILED;
    }
  }

  private static boolean runNight(RealCluster cluster, Workload night)
      throws IOException, InterruptedException {
    // The night lasts a second or two, so the slow first request is made before it.
    Client client = cluster.client();
    client.nodes();
    Process process =
        cluster
            .command(
                "night", night.nightFile(), "--data", BUCKET + "/data", "--output", BUCKET + "/out")
            .inheritIO()
            .start();
    Optional<NodeStatus> victim = Optional.empty();
    while (victim.isEmpty() && process.isAlive()) {
      Thread.sleep(10);
      victim =
          client.nodes().stream()
              .filter(node -> node.storedBytes() > 0 && node.tasksRunning() > 0)
              .max(Comparator.comparingLong(NodeStatus::storedBytes));
    }
    if (victim.isEmpty()) {
      Terminal.note("The night ended before any worker had work to lose. Try a larger --scale.");
      return false;
    }
    NodeStatus lost = victim.get();
    for (ClusterFile.Node node : cluster.nodes(NodeStatus.Role.WORKER)) {
      if (node.name().equals(lost.name())) {
        cluster.lose(node);
      }
    }
    boolean succeeded = process.waitFor() == Exit.SUCCESS;
    Terminal.print(
        "On the way, %s was killed and wiped, while busy and holding %s of finished work."
            .formatted(lost.name(), Words.bytes(lost.storedBytes())));
    return succeeded;
  }

  private static boolean runDayAgain(
      RealCluster cluster, Workload night, DuckDb duckDb, Path folder)
      throws IOException, InterruptedException {
    Path sql = folder.resolve("hubs.sql");
    for (String since : List.of(WEEKS_FIRST_DAY, WEEKS_LAST_DAY)) {
      Files.writeString(sql, HUBS_SQL.formatted("scans", since));
      cluster
          .run(
              "submit",
              sql,
              "--table=scans=" + BUCKET + "/data/scans_week",
              "--output=" + TABLE,
              "--partition-by=scan_date",
              "--overwrite-partitions",
              "--wait")
          .orThrow();
    }
    Path rows = folder.resolve("hubs.parquet");
    Files.writeString(sql, "FROM hubs");
    cluster.run("submit", sql, "--table=hubs=" + TABLE, "--output=" + rows, "--wait").orThrow();
    String scans = DuckDb.quote(night.data().resolve("scans_week/*.parquet"));
    return duckDb
        .difference(HUBS_SQL.formatted(scans, WEEKS_FIRST_DAY), "FROM " + DuckDb.quote(rows))
        .isEmpty();
  }

  private static boolean mergeFeed(RealCluster cluster, Workload night, DuckDb duckDb, Path folder)
      throws IOException, InterruptedException {
    Terminal.note(MERGE_SCRIPT.indent(3).stripTrailing());
    Path sql = Files.writeString(folder.resolve("parcels.sql"), MERGE_SCRIPT);
    cluster
        .run(
            "submit",
            sql,
            "--dialect=spark",
            "--table=week=" + BUCKET + "/data/scans_week",
            "--table=today=" + BUCKET + "/data/scans_day",
            "--wait")
        .orThrow();
    Path rows = folder.resolve("parcels.parquet");
    Files.writeString(sql, "FROM default.parcels");
    cluster.run("submit", sql, "--output=" + rows, "--wait").orThrow();
    String scans =
        "read_parquet([%s, %s])"
            .formatted(
                DuckDb.quote(night.data().resolve("scans_week/*.parquet")),
                DuckDb.quote(night.data().resolve("scans_day/*.parquet")));
    return duckDb
        .difference(
            LAST_SCANS.formatted(scans) + " HAVING max_by(status, scan_id) <> 'DELIVERED'",
            "FROM " + DuckDb.quote(rows))
        .isEmpty();
  }

  private static void stayUp(RealCluster cluster, ClusterFile access) throws InterruptedException {
    Terminal.print(
        """

        Web UI:  %s
        Token:   the "token" in %s
        Shell:   export %s=%s
        Press Ctrl-C to stop the cluster and delete everything."""
            .formatted(
                access.coordinators().getFirst(),
                cluster.clusterFile(),
                ClusterFile.VARIABLE,
                cluster.clusterFile()));
    Thread.currentThread().join();
  }

  private static void cleanUp(RealCluster cluster, EmbeddedS3 store, Path folder) {
    try {
      ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
      cluster.close();
      store.close();
      RealCluster.delete(folder);
    } catch (IOException | InterruptedException e) {
      Terminal.note("Could not clean up %s: %s".formatted(folder, e));
    }
  }
}
