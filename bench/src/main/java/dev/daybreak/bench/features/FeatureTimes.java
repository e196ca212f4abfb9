package dev.daybreak.bench.features;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.reference.Reference;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Runs one query for each feature on Daybreak and on DuckDB, with one thread each, from the same
 * files to a file, and compares the answers.
 */
@Command(name = "features", description = "Time each SQL feature beside DuckDB, on one thread.")
public final class FeatureTimes implements Callable<Integer> {
  private static final int DEFAULT_MEMORY_MIB = 2048;

  /** DuckDB cannot spill every feature, so it has more unless a feature sets the limit. */
  private static final int DUCKDB_MEMORY_MIB = 8192;

  // A quick query is run more often, so that its best run is of compiled code.
  private static final int MIN_RUNS = 3;
  private static final int MAX_RUNS = 40;
  private static final long MIN_NANOS = 1_000_000_000;

  private static final Pattern MEMORY = Pattern.compile(" in ([0-9]+) MiB$");

  /** The files of the tables that {@code tables.sql} makes, and how they are written. */
  private static final List<Table> TABLES =
      List.of(
          new Table("t", "made_t", "parquet", "COMPRESSION uncompressed"),
          new Table("u", "made_u", "parquet", "COMPRESSION uncompressed"),
          new Table("f_snappy", "made_f", "parquet", "COMPRESSION snappy"),
          new Table("f_zstd", "made_f", "parquet", "COMPRESSION zstd"),
          new Table("f_v2", "made_f", "parquet", "COMPRESSION zstd, PARQUET_VERSION v2"),
          new Table("f_gzip", "made_f", "parquet", "COMPRESSION gzip"),
          new Table("f_lz4", "made_f", "parquet", "COMPRESSION lz4_raw"),
          new Table("f_csv", "made_f", "csv", "FORMAT csv"),
          new Table("f_csv_gz", "made_f", "csv.gz", "FORMAT csv"),
          new Table("f_json", "made_f", "jsonl", "FORMAT json"));

  private record Table(String name, String view, String extension, String options) {}

  @Parameters(paramLabel = "FOLDER", description = "A scratch folder. Its tables are used again.")
  private Path folder = Path.of("");

  @Option(names = "--rows", split = ",", defaultValue = "4000000,10000")
  private List<Long> sizes = List.of();

  @Option(names = "--only", description = "A regular expression for the features' names.")
  private Pattern only = Pattern.compile("");

  @Option(names = "--queries", description = "A file of other queries, each as NAME: SQL.")
  private @Nullable Path queries;

  @Option(names = "--seed")
  private int seed = 1;

  private final ObjectStore store = ObjectStores.fromEnvironment();
  private final Map<String, TableSpec> tables = new HashMap<>();

  @Override
  public Integer call() throws IOException {
    Files.createDirectories(folder);
    String features = queries == null ? resource("features.txt") : Files.readString(queries);
    int wrong = 0;
    System.out.println(
        "| Feature | Rows | Daybreak, ms | DuckDB, ms | Ratio |\n|---|--:|--:|--:|--:|");
    for (long rows : sizes) {
      try (DuckDb duck = DuckDb.open(1)) {
        makeTables(duck, rows);
        for (String line : features.lines().toList()) {
          String[] parts = line.split(": ", 2);
          if (parts.length == 2 && !line.startsWith("--") && only.matcher(parts[0]).find()) {
            wrong += time(duck, parts[0], asQuery(parts[1]), rows) ? 0 : 1;
          }
        }
      }
    }
    return wrong == 0 ? 0 : 1;
  }

  /** An expression or window call is reduced to one value, so that output costs nothing. */
  private static String asQuery(String text) {
    return text.startsWith("SELECT") || text.startsWith("WITH")
        ? text
        : "SELECT max(v) FROM (SELECT " + text + " AS v FROM t)";
  }

  private void makeTables(DuckDb duck, long rows) throws IOException {
    duck.execute("SET temp_directory = " + DuckDb.quote(folder.resolve("spill")));
    duck.execute(resource("tables.sql").replace("{rows}", "" + rows).replace("{seed}", "" + seed));
    for (Table table : TABLES) {
      String name = "%s-%d-%d.%s".formatted(table.name, rows, seed, table.extension);
      Path file = folder.resolve(name).toAbsolutePath();
      if (!Files.exists(file)) {
        duck.execute(
            "COPY %s TO %s (%s, USE_TMP_FILE)"
                .formatted(table.view, DuckDb.quote(file), table.options));
      }
      duck.execute("CREATE VIEW %s AS FROM %s".formatted(table.name, DuckDb.quote(file)));
      tables.put(table.name, TableSpec.of(file.toString()));
    }
  }

  /** Prints each engine's best run, and returns whether they agree. */
  private boolean time(DuckDb duck, String name, String sql, long rows) throws IOException {
    String extension = name.endsWith(" to CSV") ? ".csv" : ".parquet";
    Path ours = folder.resolve("daybreak" + extension).toAbsolutePath();
    String theirs = DuckDb.quote(folder.resolve("duckdb" + extension));
    Matcher limit = MEMORY.matcher(name);
    long memoryMib = DEFAULT_MEMORY_MIB;
    if (limit.find()) {
      memoryMib = Long.parseLong(requireNonNull(limit.group(1)));
      duck.execute("SET memory_limit = '%dMiB'".formatted(memoryMib));
    }
    Reference.Options options = Reference.Options.defaults().withPool(1, 1, memoryMib << 20);
    long ourNanos = Long.MAX_VALUE;
    long theirNanos = Long.MAX_VALUE;
    for (int run = 0;
        run < MIN_RUNS || (run < MAX_RUNS && run * (ourNanos + theirNanos) < MIN_NANOS);
        run++) {
      Files.deleteIfExists(ours);
      long began = System.nanoTime();
      Reference.run(sql, tables, ours.toString(), store, options);
      long between = System.nanoTime();
      duck.execute("COPY (" + sql + ") TO " + theirs);
      ourNanos = Math.min(ourNanos, between - began);
      theirNanos = Math.min(theirNanos, System.nanoTime() - between);
    }
    duck.execute("SET memory_limit = '%dMiB'".formatted(DUCKDB_MEMORY_MIB));
    boolean agree = duck.difference("FROM " + theirs, "FROM " + DuckDb.quote(ours)).isEmpty();
    System.out.printf(
        "| %s | %d | %.1f | %.1f | %.2f |%s%n",
        name,
        rows,
        (double) ourNanos / 1e6,
        (double) theirNanos / 1e6,
        (double) ourNanos / (double) theirNanos,
        agree ? "" : " THE ANSWERS DIFFER");
    return agree;
  }

  private static String resource(String name) throws IOException {
    return Resources.toString(Resources.getResource(FeatureTimes.class, name), UTF_8);
  }
}
