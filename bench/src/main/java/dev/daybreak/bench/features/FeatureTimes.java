package dev.daybreak.bench.features;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Runs one query for each feature on Daybreak and on DuckDB, with one thread each, from the same
 * uncompressed Parquet to a Parquet file, and compares the answers.
 */
@Command(name = "features", description = "Time each SQL feature beside DuckDB, on one thread.")
public final class FeatureTimes implements Callable<Integer> {
  private static final long MEMORY_BYTES = 2L << 30;
  private static final int RUNS = 4;

  @Parameters(paramLabel = "FOLDER", description = "A scratch folder.")
  private Path folder = Path.of("");

  @Option(names = "--rows", split = ",", defaultValue = "4000000,10000")
  private List<Long> sizes = List.of();

  @Option(names = "--only", description = "A regular expression for the features' names.")
  private Pattern only = Pattern.compile("");

  @Option(names = "--seed")
  private int seed = 1;

  private final ObjectStore store = ObjectStores.fromEnvironment();
  private final Map<String, TableSpec> tables = new HashMap<>();

  @Override
  public Integer call() throws IOException {
    Files.createDirectories(folder);
    int wrong = 0;
    System.out.println(
        "| Feature | Rows | Daybreak, ms | DuckDB, ms | Ratio |\n|---|--:|--:|--:|--:|");
    for (long rows : sizes) {
      try (DuckDb duck = DuckDb.open(1)) {
        makeTables(duck, rows);
        for (String line : resource("features.txt").lines().toList()) {
          String[] parts = line.split(": ", 2);
          if (!line.startsWith("--") && only.matcher(parts[0]).find()) {
            wrong += time(duck, parts[0], asQuery(parts[1]), rows) ? 0 : 1;
          }
        }
      }
    }
    return wrong == 0 ? 0 : 1;
  }

  /** An expression or window call is reduced to one value, so that output costs nothing. */
  private static String asQuery(String text) {
    return text.startsWith("SELECT")
        ? text
        : "SELECT max(v) FROM (SELECT " + text + " AS v FROM t)";
  }

  private void makeTables(DuckDb duck, long rows) throws IOException {
    duck.execute(resource("tables.sql").replace("{rows}", "" + rows).replace("{seed}", "" + seed));
    for (String name : List.of("t", "u")) {
      Path file = folder.resolve(name + rows + ".parquet").toAbsolutePath();
      duck.execute(
          """
          COPY made_%s TO %s (COMPRESSION uncompressed);
          CREATE VIEW %1$s AS FROM %2$s"""
              .formatted(name, DuckDb.quote(file)));
      tables.put(name, TableSpec.of(file.toString()));
    }
  }

  /** Prints each engine's best run, and returns whether they agree. */
  private boolean time(DuckDb duck, String name, String sql, long rows) throws IOException {
    Path ours = folder.resolve("daybreak.parquet").toAbsolutePath();
    String theirs = DuckDb.quote(folder.resolve("duckdb.parquet"));
    Reference.Options options = Reference.Options.defaults().withPool(1, 1, MEMORY_BYTES);
    long ourNanos = Long.MAX_VALUE;
    long theirNanos = Long.MAX_VALUE;
    for (int run = 0; run < RUNS; run++) {
      Files.deleteIfExists(ours);
      long began = System.nanoTime();
      Reference.run(sql, tables, ours.toString(), store, options);
      long between = System.nanoTime();
      duck.execute("COPY (" + sql + ") TO " + theirs);
      ourNanos = Math.min(ourNanos, between - began);
      theirNanos = Math.min(theirNanos, System.nanoTime() - between);
    }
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
