package dev.daybreak.bench.faults;

import dev.daybreak.api.TableDefinition;
import dev.daybreak.bench.workload.Workload;
import dev.daybreak.cli.night.NightFile;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.reference.Reference;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A night's queries, with their tables in the store and the digests of their reference runs. */
final class Queries {
  /** One query, written in one format. */
  record Query(String name, String team, String sql, String extension, String sha256) {}

  private static final int CSV_ONE_IN = 4;

  private final Workload workload;
  private final Map<String, TableDefinition> tables;
  private final List<Query> queries = new ArrayList<>();

  /** Uploads the tables, and makes each reference run from their local files. */
  Queries(Workload workload, Bucket bucket, Random random) throws IOException {
    this.workload = workload;
    NightFile night = workload.night();
    tables = night.tablesBelow(bucket.url("data"));
    Map<String, TableSpec> local = new TreeMap<>();
    for (String table : tables.keySet()) {
      local.put(table, TableSpec.of(workload.data().resolve(table).toString()));
      for (Path file : files(table)) {
        bucket.put(bucket.url("data/" + workload.data().relativize(file)), file);
      }
    }
    try (ObjectStores files = ObjectStores.fromEnvironment()) {
      for (NightFile.Job job : night.jobs()) {
        String extension = random.nextInt(CSV_ONE_IN) == 0 ? "csv" : "parquet";
        Path output = workload.folder().resolve(job.name() + "." + extension);
        String sql = workload.sql(job);
        Reference.run(sql, local, output.toString(), files, Reference.Options.defaults());
        String sha256 = Bucket.sha256(Files.readAllBytes(output));
        queries.add(new Query(job.name(), String.valueOf(job.team()), sql, extension, sha256));
        Files.delete(output);
      }
    }
  }

  Query any(Random random) {
    return queries.get(random.nextInt(queries.size()));
  }

  Map<String, TableDefinition> tables() {
    return tables;
  }

  /** The local copy of a table. */
  List<Path> files(String table) throws IOException {
    try (Stream<Path> files = Files.list(workload.data().resolve(table))) {
      return files.sorted().toList();
    }
  }
}
