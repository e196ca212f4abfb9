package dev.daybreak.bench.oracle;

import static java.util.stream.Collectors.joining;

import dev.daybreak.bench.workload.Workload;
import dev.daybreak.cli.night.NightFile;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares outputs with the right answers, as multisets of rows. */
public final class Checker {
  /** How closely an output must agree. */
  public enum Match {
    /** The same names, types and values. CSV must spell every value as DuckDB does. */
    EXACT,
    /**
     * The same values by position, with fractions equal to six places or nine digits. For queries
     * that average or divide, where each engine has its own result type.
     */
    ROUNDED
  }

  private final DuckDb duckDb;
  private final Match match;

  public Checker(DuckDb duckDb, Match match) {
    this.duckDb = duckDb;
    this.match = match;
  }

  /**
   * What is wrong with each job's output, by job name; right outputs are absent. A job's output is
   * {@code JOB.parquet}, {@code JOB.csv} or a folder {@code JOB} of Parquet files.
   */
  public Map<String, String> problems(Workload workload, Path outputs) throws IOException {
    Map<String, String> problems = new LinkedHashMap<>();
    for (NightFile.Job job : workload.night().jobs()) {
      Path expected = workload.expected().resolve(job.name() + ".parquet");
      difference(expected, files(outputs, job.name()))
          .ifPresent(problem -> problems.put(job.name(), problem));
    }
    return problems;
  }

  private static List<Path> files(Path outputs, String job) throws IOException {
    Path folder = outputs.resolve(job);
    if (!Files.isDirectory(folder)) {
      return Stream.of(".parquet", ".csv")
          .map(extension -> outputs.resolve(job + extension))
          .filter(Files::exists)
          .limit(1)
          .toList();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".parquet")).toList();
    }
  }

  private Optional<String> difference(Path expected, List<Path> files) {
    if (files.isEmpty()) {
      return Optional.of("no output");
    }
    String paths = files.stream().map(DuckDb::quote).collect(joining(", ", "[", "]"));
    String want = "FROM read_parquet(" + DuckDb.quote(expected) + ")";
    String got = "FROM read_parquet(" + paths + ", union_by_name = true)";
    if (files.getFirst().toString().endsWith(".csv")) {
      // Compared as text, so that a cast cannot round a wrong value into the right one.
      want = "SELECT COLUMNS(*)::VARCHAR " + want;
      got =
          "FROM read_csv("
              + paths
              + ", header = true, delim = ',', all_varchar = true, allow_quoted_nulls = false)";
    }
    try {
      return match == Match.EXACT ? exactDifference(want, got) : roundedDifference(want, got);
    } catch (SQLException e) {
      return Optional.of("unreadable: " + e.getMessage());
    }
  }

  private Optional<String> exactDifference(String want, String got) throws SQLException {
    var wantColumns = rows("SELECT column_name, column_type FROM (DESCRIBE " + want + ")");
    var gotColumns = rows("SELECT column_name, column_type FROM (DESCRIBE " + got + ")");
    if (!wantColumns.equals(gotColumns)) {
      return Optional.of("columns are %s, expected %s".formatted(gotColumns, wantColumns));
    }
    return rows(
            """
    SELECT sum(greatest(_surplus, 0)), sum(greatest(-_surplus, 0))
    FROM (SELECT * EXCLUDE (_side), sum(_side) AS _surplus
          FROM (SELECT *, 1 AS _side FROM (%s) UNION ALL SELECT *, -1 FROM (%s))
          GROUP BY ALL)
    HAVING bool_or(_surplus <> 0)"""
                .formatted(want, got))
        .stream()
        .findFirst()
        .map(counts -> "%s rows missing, %s unexpected".formatted(counts.get(0), counts.get(1)));
  }

  private Optional<String> roundedDifference(String want, String got) throws SQLException {
    var wantRows = rows(want + " ORDER BY ALL");
    var gotRows = rows(got + " ORDER BY ALL");
    if (wantRows.size() != gotRows.size()) {
      return Optional.of("%d rows, expected %d".formatted(gotRows.size(), wantRows.size()));
    }
    for (int row = 0; row < wantRows.size(); row++) {
      if (!close(wantRows.get(row), gotRows.get(row))) {
        return Optional.of("row is %s, expected %s".formatted(gotRows.get(row), wantRows.get(row)));
      }
    }
    return Optional.empty();
  }

  private static boolean close(List<@Nullable Object> want, List<@Nullable Object> got) {
    boolean close = want.size() == got.size();
    for (int i = 0; close && i < want.size(); i++) {
      if (want.get(i) instanceof Double exact && got.get(i) instanceof Number value) {
        close = Math.abs(value.doubleValue() - exact) <= Math.max(1e-6, 1e-9 * Math.abs(exact));
      } else {
        close = String.valueOf(want.get(i)).equals(String.valueOf(got.get(i)));
      }
    }
    return close;
  }

  private List<List<@Nullable Object>> rows(String query) throws SQLException {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    try (Statement statement = duckDb.connection().createStatement();
        ResultSet results = statement.executeQuery(query)) {
      int width = results.getMetaData().getColumnCount();
      while (results.next()) {
        List<@Nullable Object> row = new ArrayList<>();
        for (int column = 1; column <= width; column++) {
          row.add(results.getObject(column));
        }
        rows.add(row);
      }
    }
    return rows;
  }
}
