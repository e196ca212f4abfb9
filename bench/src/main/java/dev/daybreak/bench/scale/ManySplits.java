package dev.daybreak.bench.scale;

import dev.daybreak.api.StageProfile;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one job with as many files and splits as the largest real one, and a few rows in each. */
@Command(
    name = "splits",
    showDefaultValues = true,
    description = "Run one job over very many files on a new local cluster, and check its answer.")
public final class ManySplits implements Callable<Integer> {
  private static final int FILES_PER_FOLDER = 1000;
  private static final int ROWS_PER_FILE = 20;

  /** So few that the planner gives every file a split. */
  private static final int LANE_ROWS = 32;

  /** Each level groups by a key that the level below has computed, so each moves every row. */
  private static final String SQL =
      """
      SELECT n % 1000 AS c, count(*) AS keys, sum(total) AS total FROM (
        SELECT total % 20011 AS b, sum(n) AS n, sum(total) AS total FROM (
          SELECT (k * 31 + d * 7919) % 100003 AS a, count(*) AS n, sum(v + d) AS total
          FROM t GROUP BY 1) x
        GROUP BY 1) y
      GROUP BY 1""";

  @Parameters(paramLabel = "FOLDER", description = "A new folder.")
  Path folder = Path.of("");

  @Option(names = "--files", description = "A multiple of 1000.")
  int files = 300_000;

  @Option(names = "--workers")
  int workers = 4;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path dir = Files.createDirectory(folder).toAbsolutePath();
    var environment = Map.of("DAYBREAK_COORDINATOR_OPTS", "-Ddaybreak.laneRows=" + LANE_ROWS);
    try (DuckDb duckDb = DuckDb.open();
        RealCluster cluster = new RealCluster(dir.resolve("cluster"), environment)) {
      writeTable(dir, duckDb);
      cluster.up("--workers", workers, "--slots", 2, "--memory", "1g");
      Client client = cluster.client();
      Path output = dir.resolve("out.parquet");
      var tables = Map.of("t", TableDefinition.of(dir.resolve("t").toString()));
      long began = System.nanoTime();
      String id = client.submit(Submission.of(SQL, tables, output.toString())).id();
      Waiting.awaitSuccess(client, List.of(id));
      double totalS = Waiting.secondsSince(began);
      if (!duckDb.difference(SQL, "FROM " + DuckDb.quote(output)).isEmpty()) {
        throw new IOException(output + " is wrong");
      }
      List<StageProfile> stages = client.detail(id).profile().stages();
      Terminal.printJson(
          Map.of(
              "total_s", totalS,
              "stage_splits", stages.stream().map(StageProfile::splits).toList(),
              "stage_slot_s", stages.stream().map(stage -> Math.round(stage.slotS())).toList()));
    }
    return 0;
  }

  /** Every folder {@code d=N} links to the same files, and d makes its rows differ. */
  private void writeTable(Path dir, DuckDb duckDb) throws IOException {
    int folders = files / FILES_PER_FOLDER;
    duckDb.execute(
        """
        CREATE TABLE base AS SELECT i // %d AS file, (hash(i) %% 1000000)::BIGINT AS k, i AS v FROM range(%d) r(i);
        CREATE VIEW t AS SELECT k, v, d FROM base, range(%d) r(d)"""
            .formatted(ROWS_PER_FILE, ROWS_PER_FILE * FILES_PER_FOLDER, folders));
    for (int d = 0; d < folders; d++) {
      Files.createDirectories(dir.resolve("t/d=" + d));
    }
    for (int file = 0; file < FILES_PER_FOLDER; file++) {
      Path first = dir.resolve("t/d=0/" + file + ".parquet");
      duckDb.execute(
          "COPY (SELECT k, v FROM base WHERE file = %d) TO %s"
              .formatted(file, DuckDb.quote(first)));
      for (int d = 1; d < folders; d++) {
        Files.createLink(dir.resolve("t/d=" + d + "/" + file + ".parquet"), first);
      }
    }
  }
}
