package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.deletes.PositionDeleteIndex;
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
            WHERE file_row_number NOT IN (%s)
            """
                    .formatted(
                        file.firstRowId(),
                        file.dataSequenceNumber(),
                        DuckDb.quote(Path.of(file.location().replace("file:", ""))),
                        deletedIn(file, tables)))
        .collect(Collectors.joining(" UNION ALL "));
  }

  /** The positions in the file's deletion vector, as a list for SQL. */
  private static String deletedIn(DataFile file, TestTable tables) {
    var positions = new StringJoiner(",").add("-1");
    for (FileScanTask task : tables.table().newScan().planFiles()) {
      if (task.file().location().equals(file.location())) {
        for (DeleteFile vector : task.deletes()) {
          byte[] all = tables.store.get(vector.location()).orElseThrow().bytes();
          int start = vector.contentOffset().intValue();
          byte[] bytes =
              Arrays.copyOfRange(all, start, start + vector.contentSizeInBytes().intValue());
          PositionDeleteIndex.deserialize(bytes, vector).forEach(each -> positions.add("" + each));
        }
      }
    }
    return positions.toString();
  }

  @ParameterizedTest
  @CsvSource({
    "20,'',copy-on-write",
    "20,'PARTITIONED BY (p, bucket(2, n))',copy-on-write",
    "300000,'',copy-on-write",
    "20,'',merge-on-read",
    "300000,'',merge-on-read"
  })
  void rowsThatAreOnlyCopiedKeepTheirs(
      int rows, String partitioning, String mode, @TempDir Path folder) {
    try (var tables = new TestTable(folder.resolve("lake"))) {
      var options =
          TestTable.options().withCatalog(Catalog.warehouse(tables.store, folder.toString()));
      ReferenceScript.run(
          """
          CREATE SCHEMA lake;
          CREATE TABLE lake."table" %s TBLPROPERTIES ('format-version' = '3',
            'write.delete.mode' = '%3$s', 'write.update.mode' = '%3$s', 'write.merge.mode' = '%3$s')
          AS SELECT range AS n, range %% 2 AS p FROM range(%d);
          INSERT INTO lake."table" VALUES (-1, 0), (-2, 0)"""
              .formatted(partitioning, rows, mode),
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
