package dev.daybreak.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.io.Resources;
import dev.daybreak.bench.oracle.Oracle;
import dev.daybreak.testkit.DuckDb;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** A second night: the 22 TPC-H queries, submitted together, from Trino's TPC-H package. */
public final class Tpch {
  private static final int QUERIES = 22;

  private Tpch() {}

  /** Writes the jobs and the tables. Scale 1 is 6 million line items. */
  public static Workload create(Path folder, double scale, DuckDb duckDb) throws IOException {
    List<Workload.Job> jobs = new ArrayList<>();
    for (int query = 1; query <= QUERIES; query++) {
      String name = "q%02d".formatted(query);
      jobs.add(new Workload.Job(name, "team-" + name, sql(query, scale), 0));
    }
    Workload workload = new Workload(folder);
    workload.write(TpchTable.getTables().stream().map(TpchTable::getTableName).toList(), jobs);

    List<Callable<Path>> files = new ArrayList<>();
    for (TpchTable<?> table : TpchTable.getTables()) {
      Path tableFolder = Files.createDirectories(workload.data().resolve(table.getTableName()));
      int parts = (int) Math.ceil(scale * filesPerScale(table));
      for (int i = 1; i <= Math.max(1, parts); i++) {
        int part = i;
        files.add(() -> writePart(table, scale, part, Math.max(1, parts), tableFolder, duckDb));
      }
    }
    Oracle.inParallel(files, Runtime.getRuntime().availableProcessors());
    return workload;
  }

  /** The package's text, as one SELECT in the SQL that all the engines share. */
  private static String sql(int query, double scale) throws IOException {
    BigDecimal stockShare =
        new BigDecimal("0.0001").divide(BigDecimal.valueOf(scale), MathContext.DECIMAL32);
    return Resources.toString(
            Resources.getResource(TpchTable.class, "queries/q" + query + ".sql"), UTF_8)
        .replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)")
        .replaceAll("date\\(('[-0-9]+')\\)", "DATE $1")
        .replaceAll("decimal '([.0-9]+)'", "$1")
        .replace("* 0.0001", "* " + stockShare.toPlainString())
        .replace(";", "");
  }

  /** Keeps a file to 2 million rows or fewer, as in the other night. */
  private static double filesPerScale(TpchTable<?> table) {
    return switch (table.getTableName()) {
      case "lineitem" -> 3;
      case "orders", "partsupp" -> 1;
      case "part", "customer" -> 0.2;
      default -> 0;
    };
  }

  private static Path writePart(
      TpchTable<?> table, double scale, int part, int parts, Path folder, DuckDb duckDb)
      throws IOException, SQLException {
    Path text = folder.resolve("data_" + part + ".tbl");
    Path parquet = folder.resolve("data_" + part + ".parquet");
    try (Writer out = Files.newBufferedWriter(text)) {
      for (TpchEntity row : table.createGenerator(scale, part, parts)) {
        String line = row.toLine();
        out.write(line, 0, line.length() - "|".length());
        out.write('\n');
      }
    }
    String columns =
        table.getColumns().stream()
            .map(column -> "%s: '%s'".formatted(column.getColumnName(), sqlType(column)))
            .collect(joining(", "));
    Oracle.executeAside(
        """
          COPY (FROM read_csv(%s, delim = '|', quote = '', auto_detect = false, columns = {%s}))
          TO %s (FORMAT parquet, COMPRESSION snappy, ROW_GROUP_SIZE 500000)"""
            .formatted(DuckDb.quote(text), columns, DuckDb.quote(parquet)),
        duckDb);
    Files.delete(text);
    return parquet;
  }

  private static String sqlType(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> "BIGINT";
      case INTEGER -> "INTEGER";
      case DATE -> "DATE";
      case DOUBLE -> "DECIMAL(15, 2)";
      case VARCHAR -> "VARCHAR";
    };
  }
}
