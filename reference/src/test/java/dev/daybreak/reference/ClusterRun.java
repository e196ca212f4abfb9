package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/**
 * With {@code -Dcluster=DIR/cluster.json}, submits the queries that a test has checked to that
 * cluster, as one night. Each output must have the bytes that were checked.
 */
final class ClusterRun {
  private static final String CLUSTER = System.getProperty("cluster", "");
  private static final String COMMAND = System.getProperty("daybreak.command", "../daybreak");
  private static final double SUBMIT_GAP_S = 0.025;

  private record Job(String sql, HashCode digest) {}

  private final Path tables;
  private final Path scratch;
  private final Map<String, Job> jobs = Collections.synchronizedMap(new LinkedHashMap<>());

  ClusterRun(Path tables, Path scratch) {
    this.tables = tables;
    this.scratch = scratch;
  }

  static boolean isWanted() {
    return !CLUSTER.isEmpty();
  }

  void add(String name, String sql, HashCode digest) {
    jobs.put(name, new Job(sql, digest));
  }

  void check() throws IOException, InterruptedException {
    Path night = writeNight();
    Path outputs = scratch.resolve("outputs");
    Path log = scratch.resolve("night.log");
    new ProcessBuilder(
            COMMAND,
            "night",
            night.toString(),
            "--cluster",
            CLUSTER,
            "--data",
            tables.toString(),
            "--output",
            outputs.toString())
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start()
        .waitFor();
    List<String> failed = new ArrayList<>();
    List<String> different = new ArrayList<>();
    for (var job : jobs.entrySet()) {
      Path output = outputs.resolve(job.getKey() + ".parquet");
      if (Files.notExists(output)) {
        failed.add(job.getKey());
      } else if (!Warehouse.digest(output).equals(job.getValue().digest)) {
        different.add(job.getKey());
      }
    }
    System.out.printf(
        "On the cluster: %d jobs, %d failed, %d with other bytes%n",
        jobs.size(), failed.size(), different.size());
    assertThat(different).as("outputs with other bytes").isEmpty();
    assertThat(failed)
        .as(
            "failed jobs: %s",
            Files.readAllLines(log).stream()
                .filter(line -> line.contains("failed"))
                .limit(20)
                .toList())
        .isEmpty();
  }

  private Path writeNight() throws IOException {
    List<Map<String, Object>> entries = new ArrayList<>();
    for (var job : jobs.entrySet()) {
      String file = job.getKey() + ".sql";
      Files.writeString(scratch.resolve(file), job.getValue().sql);
      entries.add(
          Map.of(
              "name",
              job.getKey(),
              "team",
              "team" + entries.size() % 30,
              "sql",
              file,
              "submit_at_s",
              entries.size() * SUBMIT_GAP_S));
    }
    Map<String, String> folders = Maps.toMap(Warehouse.tableNames(tables), name -> name);
    return Files.writeString(
        scratch.resolve("night.json"),
        JsonMapper.shared().writeValueAsString(Map.of("tables", folders, "jobs", entries)));
  }
}
