package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows that a statement only copies keep their ids, in version 3 of the format. */
class RowLineageTest {
  private static final String COMPACT =
      "CALL system.rewrite_data_files(table => 'lake.table', options => map('rewrite-all', 'true'))";

  /** As the specification has a reader find them. */
  private static String lineage(TestTable tables) {
    return tables.liveFiles().stream()
        .map(
            file ->
                """
            SELECT n, coalesce(_row_id, %d + file_row_number) AS id, coalesce(_last_updated_sequence_number, %d) AS sequence
            FROM (SELECT *, file_row_number FROM read_parquet(%s) UNION ALL BY NAME SELECT NULL::BIGINT AS _row_id, NULL::BIGINT AS _last_updated_sequence_number WHERE false)
            """
                    .formatted(
                        file.firstRowId(),
                        file.dataSequenceNumber(),
                        DuckDb.quote(Path.of(file.location().replace("file:", "")))))
        .collect(Collectors.joining(" UNION ALL "));
  }

  @ParameterizedTest
  @CsvSource({"20,''", "20,'PARTITIONED BY (p, bucket(2, n))'", "300000,''"})
  void rowsThatAreOnlyCopiedKeepTheirs(int rows, String partitioning, @TempDir Path folder) {
    try (var tables = new TestTable(folder.resolve("lake"))) {
      var options =
          TestTable.options().withCatalog(Catalog.warehouse(tables.store, folder.toString()));
      ReferenceScript.run(
          """
          CREATE SCHEMA lake;
          CREATE TABLE lake."table" %s TBLPROPERTIES ('format-version' = '3',
            'write.delete.mode' = 'copy-on-write', 'write.update.mode' = 'copy-on-write', 'write.merge.mode' = 'copy-on-write')
          AS SELECT range AS n, range %% 2 AS p FROM range(%d);
          INSERT INTO lake."table" VALUES (-1, 0), (-2, 0)"""
              .formatted(partitioning, rows),
          Map.of(),
          null,
          tables.store,
          options);
      tables.duck.execute("CREATE TABLE earlier AS " + lineage(tables));
      for (String statement :
          List.of(
              "DELETE FROM lake.\"table\" WHERE n = 3",
              "UPDATE lake.\"table\" SET n = -5 WHERE n = 5",
              COMPACT,
              "MERGE INTO lake.\"table\" t USING (SELECT 7 AS n) s ON t.n = s.n WHEN MATCHED THEN DELETE")) {
        ReferenceScript.run(statement, Map.of(), null, tables.store, options);
        assertThat(
                tables.expected(
                    "SELECT n FROM (FROM (%s) EXCEPT FROM earlier) WHERE n <> -5"
                        .formatted(lineage(tables))))
            .as(statement)
            .isEmpty();
      }
      assertThat(
              tables.expected(
                  "SELECT count(*), count(DISTINCT id) FROM (%s)".formatted(lineage(tables))))
          .containsExactly(rows + "," + rows);
    }
  }
}
