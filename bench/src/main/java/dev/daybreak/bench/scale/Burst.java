package dev.daybreak.bench.scale;

import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.cli.io.Terminal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures the fixed cost of a job: planning, logging, one task and a commit. */
@Command(
    name = "burst",
    showDefaultValues = true,
    description = "Submit many tiny jobs at once to a new local cluster, and check each answer.")
public final class Burst implements Callable<Integer> {
  private static final int SUBMITTERS = 64;
  private static final int TEAMS = 30;

  @Parameters(paramLabel = "FOLDER", description = "A new folder.")
  Path folder = Path.of("");

  @Option(names = "--jobs")
  int jobs = 5000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Files.writeString(Files.createDirectory(folder).resolve("t.csv"), "k,v\na,1\nb,2\na,3\n");
    try (RealCluster cluster = new RealCluster(folder.resolve("cluster"), Map.of())) {
      cluster.up("--workers", 2, "--slots", 2, "--memory", "1g");
      Client client = cluster.client();
      long began = System.nanoTime();
      List<String> ids =
          IntStream.range(0, jobs)
              .boxed()
              .gather(Gatherers.mapConcurrent(SUBMITTERS, job -> client.submit(job(job)).id()))
              .toList();
      double submitS = Waiting.secondsSince(began);
      Waiting.awaitSuccess(client, ids);
      double totalS = Waiting.secondsSince(began);
      for (int job = 0; job < jobs; job++) {
        String expected = "k,total\na,%d\nb,%d\n".formatted(4 + job, 2 + job);
        if (!Files.readString(output(job)).equals(expected)) {
          throw new IOException(output(job) + " is wrong");
        }
      }
      Terminal.printJson(
          Map.of("submit_s", submitS, "total_s", totalS, "jobs_per_s", Math.round(jobs / totalS)));
    }
    return 0;
  }

  private Submission job(int job) {
    return new Submission(
        "SELECT k, sum(v) + %d AS total FROM t GROUP BY k".formatted(job),
        Map.of("t", TableDefinition.of(folder.resolve("t.csv").toAbsolutePath().toString())),
        Map.of(),
        output(job).toString(),
        false,
        "team" + job % TEAMS,
        null,
        null,
        null,
        List.of());
  }

  private Path output(int job) {
    return folder.resolve("out/" + job + ".csv").toAbsolutePath();
  }
}
