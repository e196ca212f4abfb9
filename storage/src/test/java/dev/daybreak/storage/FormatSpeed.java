package dev.daybreak.storage;

import static dev.daybreak.testkit.DuckDb.quote;

import com.sun.management.OperatingSystemMXBean;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.output.ChunkWriter;
import dev.daybreak.storage.output.OutputEncoder;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.table.Splits;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;

/** Times each file format beside DuckDB on one thread, and the pinning of a huge table. */
public final class FormatSpeed {
  private static final int RUNS = 7;
  private static final long LEAST_NANOS = 200_000_000;
  private static final String ROWS =
      """
      SELECT i AS id, (hash(i) %% 5000000 * 7919)::BIGINT AS key,
        'LF' || (1000000000000 + hash(i + 1) %% 900000000000) AS label,
        ['NEW', 'OPEN', 'HELD', 'CLOSED'][1 + (hash(i + 2) %% 4)::INTEGER] AS state,
        CASE WHEN hash(i + 3) %% 50 > 0 THEN (hash(i + 4) %% 30000)::INTEGER END AS weight,
        ((hash(i + 5) %% 1000000) * 0.01)::DECIMAL(12, 2) AS amount,
        DATE '2026-01-01' + (hash(i + 6) %% 365)::INTEGER AS day
      FROM range(%d) t(i)""";

  private FormatSpeed() {}

  /** Takes a scratch folder. */
  public static void main(String[] args) throws IOException {
    Path folder = Files.createDirectories(Path.of(args[0]));
    System.out.println("| File | Rows | Daybreak, ms | DuckDB, ms |\n|---|---|---|---|");
    try (DuckDb db = DuckDb.open(1)) {
      for (int rows : new int[] {2_000_000, 10_000}) {
        db.execute("CREATE OR REPLACE TABLE t AS " + ROWS.formatted(rows));
        read(db, folder.resolve("zstd-v2.parquet"), "COMPRESSION zstd, PARQUET_VERSION v2", rows);
        read(db, folder.resolve("gzip.parquet"), "COMPRESSION gzip", rows);
        read(db, folder.resolve("lz4.parquet"), "COMPRESSION lz4_raw", rows);
        read(db, folder.resolve("plain.csv"), "FORMAT csv", rows);
        read(db, folder.resolve("gzip.csv.gz"), "FORMAT csv", rows);
        read(db, folder.resolve("plain.jsonl"), "FORMAT json", rows);
        Path parquet = folder.resolve("snappy.parquet");
        read(db, parquet, "COMPRESSION snappy", rows);
        for (OutputFormat format : OutputFormat.values()) {
          rewrite(db, parquet, format, rows);
        }
      }
      pinManyFiles(db, folder.resolve("tiny.parquet"));
    }
  }

  /** Both sides infer the columns and decode every value. DuckDB also takes each column's max. */
  private static void read(DuckDb db, Path file, String options, int rows) {
    db.execute("COPY t TO %s (%s)".formatted(quote(file), options));
    String maxima =
        Reading.of(file).table().schema().columns().stream()
            .map(
                column ->
                    (column.type().bytes() ? "max(strlen(%s))" : "max(%s)")
                        .formatted(column.name()))
            .collect(Collectors.joining(", "));
    String query = "SELECT %s FROM %s WHERE id %% 2 >= 0".formatted(maxima, quote(file));
    Runnable ours =
        () -> {
          Reading reading = Reading.of(file);
          long[] seen = {0};
          reading.forEach(reading.pieces(), batch -> seen[0] += batch.rows());
          if (seen[0] != rows) {
            throw new AssertionError(file + " gave " + seen[0] + " rows");
          }
        };
    report("read " + file.getFileName(), rows, ours, () -> db.rows(query));
  }

  /** Both sides read the snappy file and throw the output away. */
  private static void rewrite(DuckDb db, Path file, OutputFormat format, int rows) {
    Runnable ours =
        () -> {
          Reading reading = Reading.of(file);
          ChunkWriter writer =
              OutputEncoder.of(format, reading.table().schema().columns()).writer(_ -> {});
          reading.forEach(reading.pieces(), writer::append);
          writer.finish();
        };
    String copy =
        "COPY (FROM %s) TO '/dev/null' (FORMAT %s, USE_TMP_FILE false)"
            .formatted(quote(file), format);
    report("read snappy.parquet, write " + format, rows, ours, () -> db.execute(copy));
  }

  private static void pinManyFiles(DuckDb db, Path tiny) throws IOException {
    db.execute("COPY (FROM t LIMIT 100) TO " + quote(tiny));
    byte[] bytes = Files.readAllBytes(tiny);
    MemoryStore store = new MemoryStore();
    for (int i = 0; i < 300_000; i++) {
      store.put("s3://b/t/part=%d/%06d.parquet".formatted(i / 100, i), bytes, Condition.ALWAYS);
    }
    TableSpec spec = TableSpec.of("s3://b/t");
    Reading reading = new Reading(store, spec);
    PinnedTable table = reading.table();
    System.out.printf(
        "%nPinning %,d files in memory: %,d reads, %,d bytes of layout, %.0f ms; cutting: %.0f ms%n",
        table.files().size(),
        store.reads.get(),
        table.layout().length(),
        medianMillis(() -> new Reading(store, spec)),
        medianMillis(() -> Splits.cut(table, reading.scan(), 1_000_000)));
  }

  private static void report(String what, int rows, Runnable ours, Runnable theirs) {
    System.out.printf(
        "| %s | %,d | %.1f | %.1f |%n", what, rows, medianMillis(ours), medianMillis(theirs));
  }

  /** The process's CPU time, so that a busy machine matters less. Its clock ticks in 10 ms. */
  private static double medianMillis(Runnable work) {
    var process = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    double[] millis = new double[RUNS];
    for (int run = 0; run < RUNS; run++) {
      long start = process.getProcessCpuTime();
      int repeats = 0;
      do {
        work.run();
        repeats++;
      } while (process.getProcessCpuTime() - start < LEAST_NANOS);
      millis[run] = (process.getProcessCpuTime() - start) / 1e6 / repeats;
    }
    Arrays.sort(millis);
    return millis[RUNS / 2];
  }
}
