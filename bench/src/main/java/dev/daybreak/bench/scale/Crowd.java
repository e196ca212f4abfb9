package dev.daybreak.bench.scale;

import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.oracle.Checker;
import dev.daybreak.bench.oracle.Oracle;
import dev.daybreak.bench.workload.Workload;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the night on as many small worker processes as one machine holds. */
@Command(
    name = "crowd",
    showDefaultValues = true,
    description = "Run a night on many small workers, then again with a twentieth of them lost.")
public final class Crowd implements Callable<Integer> {
  private static final int WORKERS_PER_LOSS = 20;

  @Parameters(index = "0", paramLabel = "NIGHT", description = "A folder from `bench prepare`.")
  Path night = Path.of("");

  @Parameters(index = "1", paramLabel = "FOLDER", description = "A new folder.")
  Path folder = Path.of("");

  @Option(names = "--workers")
  int workers = 200;

  @Option(names = "--memory")
  String memory = "384m";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = new Workload(night);
    Map<String, Object> report = new LinkedHashMap<>();
    try (RealCluster cluster =
        new RealCluster(Files.createDirectory(folder).resolve("cluster"), Map.of())) {
      long began = System.nanoTime();
      cluster.up("--workers", workers, "--slots", 1, "--memory", memory);
      report.put("up_s", Waiting.secondsSince(began));
      report.put("clean_s", run(cluster, workload, "clean", 0));
      report.put("peak_worker_rss_mb", peakResidentMebibytes(cluster));
      report.put("with_losses_s", run(cluster, workload, "losses", workers / WORKERS_PER_LOSS));
    }
    for (var job : workload.night().jobs()) {
      String file = job.name() + ".parquet";
      if (Files.mismatch(folder.resolve("clean/" + file), folder.resolve("losses/" + file)) >= 0) {
        throw new IOException("The two nights wrote different bytes to " + file);
      }
    }
    try (DuckDb duckDb = Oracle.open(folder)) {
      var problems =
          new Checker(duckDb, Checker.Match.EXACT).problems(workload, folder.resolve("losses"));
      report.put("wrong", problems);
      Terminal.printJson(report);
      return problems.isEmpty() ? 0 : 1;
    }
  }

  private double run(RealCluster cluster, Workload workload, String name, int losses)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    Process process =
        cluster
            .command(
                "night",
                workload.nightFile(),
                "--data",
                workload.data(),
                "--output",
                folder.resolve(name))
            .redirectOutput(Redirect.DISCARD)
            .redirectError(folder.resolve(name + ".log").toFile())
            .start();
    if (losses > 0) {
      loseFullestWorkers(cluster, process, losses);
    }
    if (process.waitFor() != 0) {
      throw new IOException("The night failed: see " + folder.resolve(name + ".log"));
    }
    return Waiting.secondsSince(began);
  }

  /** Waits until most workers hold runs, so that the losses cost finished work. */
  private void loseFullestWorkers(RealCluster cluster, Process night, int losses)
      throws IOException, InterruptedException {
    Client client = cluster.client();
    List<NodeStatus> holders = List.of();
    while (holders.size() < workers / 2) {
      if (!night.isAlive()) {
        throw new IOException("The night ended before half of the workers held runs");
      }
      Thread.sleep(200);
      holders = client.nodes().stream().filter(node -> node.storedBytes() > 0).toList();
    }
    List<String> victims =
        holders.stream()
            .sorted(Comparator.comparingLong(NodeStatus::storedBytes).reversed())
            .limit(losses)
            .map(NodeStatus::name)
            .toList();
    for (ClusterFile.Node node : cluster.nodes(NodeStatus.Role.WORKER)) {
      if (victims.contains(node.name())) {
        cluster.lose(node);
      }
    }
  }

  private static long peakResidentMebibytes(RealCluster cluster) throws IOException {
    long kibibytes = 0;
    for (ClusterFile.Node node : cluster.nodes(NodeStatus.Role.WORKER)) {
      for (String line : Files.readAllLines(Path.of("/proc/" + node.pid() + "/status"))) {
        if (line.startsWith("VmHWM")) {
          kibibytes = Math.max(kibibytes, Long.parseLong(line.replaceAll("\\D", "")));
        }
      }
    }
    return kibibytes >> 10;
  }
}
