package dev.daybreak.reference;

import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import dev.daybreak.testkit.DuckDb;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables and queries of TPC-H and TPC-DS, from the packages that hold them. */
enum Tpc {
  H {
    @Override
    List<Source> sources(double scale, int parts) {
      return TpchTable.getTables().stream().map(table -> tpchSource(table, scale, parts)).toList();
    }

    @Override
    Map<String, String> queries() throws IOException {
      Map<String, String> queries = new LinkedHashMap<>();
      for (int number = 1; number <= 22; number++) {
        // A job is one query, so the view of query 15 becomes a WITH.
        queries.put(
            "q" + number,
            tidy(Warehouse.resource("io/trino/tpch/queries/q" + number + ".sql"))
                .replaceAll("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)")
                .replaceAll("decimal '([0-9.]+)'", "$1"));
      }
      return queries;
    }
  },

  DS {
    @Override
    List<Source> sources(double scale, int parts) {
      return io.trino.tpcds.Table.getBaseTables().stream()
          .filter(table -> table != io.trino.tpcds.Table.DBGEN_VERSION)
          .map(
              table ->
                  tpcdsSource(
                      table,
                      Session.getDefaultSession()
                          .withScale(scale)
                          .withTable(table)
                          .withParallelism(parts)))
          .toList();
    }

    @Override
    Map<String, String> queries() throws IOException {
      Map<String, String> queries = new LinkedHashMap<>();
      for (int number = 1; number <= 99; number++) {
        for (String variant :
            Set.of(14, 23, 24, 39).contains(number) ? List.of("a", "b") : List.of("")) {
          // DuckDB takes neither Spark's quotes nor these two words as names, and the generator has
          // another name for one column.
          queries.put(
              "q" + number + variant,
              tidy(Warehouse.resource("tpcds/q" + number + variant + ".sql"))
                  .replace("c_last_review_date", "c_last_review_date_sk")
                  .replace('`', '"')
                  .replaceAll("\\b(returns|at|year)\\b(?!\\()", "\"$1\""));
        }
      }
      return queries;
    }
  };

  /**
   * One table's generator.
   *
   * @param columns each as DuckDB's {@code name: 'TYPE'}
   * @param part gives the lines of a part, counted from 1, with a bar after every value
   */
  record Source(String name, List<String> columns, IntFunction<Stream<String>> part) {}

  abstract List<Source> sources(double scale, int parts);

  /** By name. Both engines get the same text. */
  abstract Map<String, String> queries() throws IOException;

  /** Writes each table as a folder of Parquet files, unless its folder exists. */
  void writeTables(Path folder, double scale) throws IOException {
    int parts = (int) Math.ceil(scale * 4);
    for (Source source : sources(scale, parts)) {
      Path table = folder.resolve(source.name);
      if (Files.notExists(table)) {
        Files.createDirectories(table);
        IntStream.rangeClosed(1, parts).parallel().forEach(part -> writePart(source, part, table));
      }
    }
  }

  private static void writePart(Source source, int part, Path table) {
    Path text = table.resolve(part + ".txt");
    try (DuckDb db = DuckDb.open(1)) {
      MoreFiles.asCharSink(text, StandardCharsets.UTF_8).writeLines(source.part.apply(part));
      if (Files.size(text) > 0) {
        db.execute(
            """
            COPY (SELECT * EXCLUDE (line_end) FROM read_csv(%s, delim = '|', quote = '', header = false,
                  auto_detect = false, columns = {%s, line_end: 'VARCHAR'})) TO %s"""
                .formatted(
                    DuckDb.quote(text),
                    String.join(", ", source.columns),
                    DuckDb.quote(table.resolve(part + ".parquet"))));
      }
      Files.delete(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Source tpchSource(TpchTable<?> table, double scale, int parts) {
    List<String> columns =
        table.getColumns().stream()
            .map(
                column ->
                    column(
                        column.getColumnName(),
                        switch (column.getType().getBase()) {
                          case IDENTIFIER -> "BIGINT";
                          case DOUBLE -> "DECIMAL(15,2)";
                          default -> column.getType().getBase().name();
                        }))
            .toList();
    boolean fixed = table == TpchTable.NATION || table == TpchTable.REGION;
    return new Source(
        table.getTableName(),
        columns,
        part ->
            fixed && part > 1
                ? Stream.empty()
                : Streams.stream(table.createGenerator(scale, part, parts))
                    .map(TpchEntity::toLine));
  }

  private static Source tpcdsSource(io.trino.tpcds.Table table, Session session) {
    List<String> columns =
        Arrays.stream(table.getColumns())
            .map(
                column ->
                    column(
                        column.getName(),
                        switch (column.getType().getBase()) {
                          case IDENTIFIER -> "BIGINT";
                          case DECIMAL ->
                              "DECIMAL(%d,%d)"
                                  .formatted(
                                      column.getType().getPrecision().orElseThrow(),
                                      column.getType().getScale().orElseThrow());
                          default -> column.getType().getBase().name();
                        }))
            .toList();
    return new Source(
        table.getName(),
        columns,
        part ->
            Streams.stream(Results.constructResults(table, session.withChunkNumber(part)))
                .map(
                    rows ->
                        rows.getFirst().stream()
                            .map(value -> Strings.nullToEmpty(value) + "|")
                            .collect(Collectors.joining())));
  }

  private static String column(String name, String type) {
    return name + ": '" + type + "'";
  }

  private static String tidy(String sql) {
    return sql.replaceAll("(?m)^--.*$", "").replaceAll(";\\s*$", "").strip();
  }
}
