package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes a table whose files are partitioned by a column that it no longer has. */
class DroppedSourcesTest {
  @Test
  void deletedRowsStayDeleted(@TempDir Path folder) {
    try (var tables = new TestTable(folder)) {
      tables.write(
          "SELECT range AS id, 'h' || range // 3 AS hub FROM range(6)",
          TableWrite.Mode.CREATE,
          "hub");
      DataFile first =
          tables.liveFiles().stream()
              .filter(file -> file.partition().get(0, Object.class).toString().equals("h0"))
              .findFirst()
              .orElseThrow();
      Path deletes =
          tables.parquet(
              "SELECT '%s' AS file_path, 0::BIGINT AS pos".formatted(first.location()),
              "file_path: 2147483546, pos: 2147483545");
      tables
          .table()
          .newRowDelta()
          .addDeletes(
              FileMetadata.deleteFileBuilder(tables.table().spec())
                  .ofPositionDeletes()
                  .withPath("file:" + deletes)
                  .withPartition(first.partition())
                  .withFileSizeInBytes(deletes.toFile().length())
                  .withRecordCount(1)
                  .build())
          .commit();
      tables.table().updateSpec().removeField("hub").commit();
      tables.table().updateSchema().deleteColumn("hub").commit();
      assertThat(tables.query("SELECT id FROM t")).containsExactly("1", "2", "3", "4", "5");

      var named = Map.of("t", TableSpec.of(tables.url()));
      ReferenceScript.run(
          "DELETE FROM t WHERE id = 4", named, null, tables.store, TestTable.options());
      assertThat(tables.query("SELECT id FROM t")).containsExactly("1", "2", "3", "5");
      tables.table().updateSchema().addColumn("hub", Types.IntegerType.get()).commit();
      ReferenceScript.run(
          "DELETE FROM t WHERE id = 2", named, null, tables.store, TestTable.options());
      assertThat(tables.query("SELECT id FROM t")).containsExactly("1", "3", "5");
    }
  }
}
