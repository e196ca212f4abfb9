package dev.daybreak.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import com.google.common.io.Resources;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** TPC-H's tables and queries, from Trino's package. Scale 1 is 6 million line items. */
public final class TpchSuite {
  private static final int QUERIES = 22;

  private TpchSuite() {}

  /** By name, from q01. */
  public static Map<String, String> queries(double scale) throws IOException {
    Map<String, String> queries = new LinkedHashMap<>();
    for (int query = 1; query <= QUERIES; query++) {
      queries.put("q%02d".formatted(query), sql(query, scale));
    }
    return queries;
  }

  public static List<GeneratedTable> tables(double scale) {
    return TpchTable.getTables().stream().map(table -> table(table, scale)).toList();
  }

  private static GeneratedTable table(TpchTable<?> table, double scale) {
    int parts = Math.max(1, (int) Math.ceil(scale * filesPerScale(table)));
    List<String> columns =
        table.getColumns().stream()
            .map(column -> GeneratedTable.column(column.getColumnName(), sqlType(column)))
            .toList();
    return new GeneratedTable(
        table.getTableName(),
        columns,
        parts,
        part -> Streams.stream(table.createGenerator(scale, part, parts)).map(TpchEntity::toLine));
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

  /** Keeps a file to 2 million rows or fewer. */
  private static double filesPerScale(TpchTable<?> table) {
    return switch (table.getTableName()) {
      case "lineitem" -> 3;
      case "orders", "partsupp" -> 1;
      case "part", "customer" -> 0.2;
      default -> 0;
    };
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
