package dev.daybreak.bench.workload;

import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Four operators, each over even keys and over the same rows with half of them on one key. */
public final class Skew {
  private static final long ROWS_PER_SCALE = 100_000_000;
  private static final int ROWS_PER_KEY = 20;

  private static final Map<String, String> QUERIES =
      new TreeMap<>(
          Map.of(
              "aggregate",
              "SELECT n, count(*) AS keys, max(top) AS top FROM (SELECT k, count(*) AS n, max(v) AS top FROM %s GROUP BY k) t GROUP BY n",
              "distinct",
              "SELECT n, count(*) AS keys FROM (SELECT k, count(DISTINCT v) AS n FROM %s GROUP BY k) t GROUP BY n",
              "join",
              "SELECT region, count(*) AS n, max(v) AS top FROM %s f JOIN owners o ON f.k = o.k GROUP BY region",
              "window",
              "SELECT count(gap) AS n, max(gap) AS widest FROM (SELECT v - lag(v) OVER (PARTITION BY k ORDER BY v) AS gap FROM %s) t"));

  private Skew() {}

  /** Every job comes twice, so that the second, named {@code _again}, finds its code compiled. */
  public static Workload create(Path folder, double scale, int seed, DuckDb duckDb)
      throws IOException {
    List<Workload.Job> jobs = new ArrayList<>();
    for (String round : List.of("", "_again")) {
      QUERIES.forEach(
          (name, sql) -> {
            for (String table : List.of("even", "hot")) {
              jobs.add(
                  new Workload.Job(name + "_" + table + round, "default", sql.formatted(table), 0));
            }
          });
    }
    Workload workload = new Workload(folder);
    workload.write(List.of("even", "hot", "owners"), jobs);
    long rows = Math.round(ROWS_PER_SCALE * scale);
    long keys = rows / ROWS_PER_KEY;
    String facts =
        "SELECT (CASE WHEN hash(i, %1$d) %% 100 < %2$d THEN 0 ELSE hash(i, %1$d, 1) %% %3$d END)::BIGINT * 1000003 AS k, (hash(i, %1$d, 2) >> 24)::BIGINT AS v FROM range(%4$d) t(i)";
    workload.writeTable("even", facts.formatted(seed, 0, keys, rows), duckDb);
    workload.writeTable("hot", facts.formatted(seed, 50, keys, rows), duckDb);
    workload.writeTable(
        "owners",
        "SELECT i * 1000003 AS k, (i %% 100)::INTEGER AS region FROM range(%d) t(i)"
            .formatted(keys),
        duckDb);
    return workload;
  }
}
