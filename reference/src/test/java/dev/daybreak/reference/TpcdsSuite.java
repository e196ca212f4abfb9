package dev.daybreak.reference;

import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import dev.daybreak.testkit.GeneratedTable;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.ColumnType;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** TPC-DS's tables, from Trino's generator, and its queries, from Spark's tests. */
final class TpcdsSuite {
  private static final int QUERIES = 99;
  private static final Set<Integer> IN_TWO_PARTS = Set.of(14, 23, 24, 39);

  private TpcdsSuite() {}

  static Map<String, String> queries() throws IOException {
    Map<String, String> queries = new LinkedHashMap<>();
    for (int number = 1; number <= QUERIES; number++) {
      for (String part : IN_TWO_PARTS.contains(number) ? List.of("a", "b") : List.of("")) {
        // DuckDB takes neither Spark's quotes nor these words as names, and the generator has
        // another name for one column. Both engines get the same text.
        queries.put(
            "q" + number + part,
            Warehouse.resource("tpcds/q" + number + part + ".sql")
                .replace('`', '"')
                .replaceAll("\\b(returns|at|year)\\b(?!\\()", "\"$1\"")
                .replace("c_last_review_date", "c_last_review_date_sk"));
      }
    }
    return queries;
  }

  static List<GeneratedTable> tables(double scale) {
    Session session =
        Session.getDefaultSession().withScale(scale).withParallelism((int) Math.ceil(scale * 4));
    return Table.getBaseTables().stream()
        .filter(table -> table != Table.DBGEN_VERSION)
        .map(table -> table(table, session.withTable(table)))
        .toList();
  }

  private static GeneratedTable table(Table table, Session session) {
    List<String> columns =
        Arrays.stream(table.getColumns())
            .map(column -> GeneratedTable.column(column.getName(), sqlType(column.getType())))
            .toList();
    return new GeneratedTable(
        table.getName(),
        columns,
        session.getParallelism(),
        part ->
            Streams.stream(Results.constructResults(table, session.withChunkNumber(part)))
                .map(
                    rows ->
                        rows.getFirst().stream()
                            .map(value -> Strings.nullToEmpty(value) + "|")
                            .collect(Collectors.joining())));
  }

  private static String sqlType(ColumnType type) {
    return switch (type.getBase()) {
      case IDENTIFIER -> "BIGINT";
      case DECIMAL ->
          "DECIMAL(%d, %d)"
              .formatted(type.getPrecision().orElseThrow(), type.getScale().orElseThrow());
      default -> type.getBase().name();
    };
  }
}
