package dev.daybreak.reference;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.table.Tables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Of a table with many files and manifests, a job pins only the files that it reads. */
class ManyFilesTest {
  private static final int DAYS = 70;
  private static final int FILES_A_DAY = 15;

  @TempDir Path folder;

  /** Each file has the rows 1 and 2, and the first file of day 3 has lost its first. */
  private void build(TestTable t) throws IOException {
    var schema =
        new Schema(
            optional(1, "day", Types.IntegerType.get()), optional(2, "n", Types.IntegerType.get()));
    Table table = t.create(schema, PartitionSpec.builderFor(schema).identity("day").build(), 2);
    Path rows = t.parquet("FROM (VALUES (1), (2)) v(n)", "n: 2");
    DataFiles.Builder entry = t.dataFile(table, rows);
    Files.createDirectories(fileOf(t, 0, 0).getParent());
    for (int day = 0; day < DAYS; day++) {
      AppendFiles append = table.newFastAppend();
      for (int i = 0; i < FILES_A_DAY; i++) {
        Path file = Files.copy(rows, fileOf(t, day, i));
        append.appendFile(entry.withPath(file.toString()).withPartitionPath("day=" + day).build());
      }
      append.commit();
    }
    Path deleted =
        t.parquet(
            "SELECT '%s' AS file_path, 0::BIGINT AS pos".formatted(fileOf(t, 3, 0)),
            "file_path: 2147483546, pos: 2147483545");
    table
        .newRowDelta()
        .addDeletes(
            FileMetadata.deleteFileBuilder(table.spec())
                .ofPositionDeletes()
                .withPath(deleted.toString())
                .withPartitionPath("day=3")
                .withFileSizeInBytes(Files.size(deleted))
                .withRecordCount(1)
                .build())
        .commit();
  }

  private static Path fileOf(TestTable t, int day, int number) {
    return t.root.resolve("data/%d-%d.parquet".formatted(day, number));
  }

  @Test
  void aVersionIsReadOnceButEachPinPassesEveryCheckAndSeesEveryChange() throws IOException {
    try (var t = new TestTable(folder)) {
      build(t);
      var tables = new Tables(ObjectStores.fromEnvironment());
      TableSpec spec = TableSpec.of(IcebergUrl.of(t.root.toString()));
      PinnedTable first = tables.pin(spec);
      assertThat(tables.pin(spec)).isSameAs(first);

      for (String closed : List.of("9-0.parquet", "-m0.avro")) {
        assertThatThrownBy(() -> tables.pin(spec, url -> !url.endsWith(closed)))
            .hasMessageContaining("may not read");
      }
      t.table().updateSchema().renameColumn("n", "renamed").commit();
      assertThat(tables.pin(spec).schema().columns().getLast().name()).isEqualTo("renamed");
      t.table().newDelete().deleteFile(fileOf(t, 9, 0).toString()).commit();
      assertThat(tables.pin(spec).files()).hasSize(first.files().size() - 1);
    }
  }

  @Test
  void everyScanGetsItsFilesAndNoOtherIsLookedAt() throws IOException {
    try (var t = new TestTable(folder)) {
      build(t);
      assertThat(t.query("SELECT count(*) FROM t")).containsExactly("2099");

      Files.delete(fileOf(t, 9, 0));
      assertThatThrownBy(() -> t.query("FROM t WHERE day = 9")).hasMessageContaining("9-0.parquet");
      assertThat(t.query("SELECT count(*), max(n) FROM t WHERE day = 99")).containsExactly("0,");
      String severalScans =
          """
          WITH early AS (FROM t WHERE day IN (2, 3))
          SELECT (SELECT count(*) FROM early WHERE day = 3), (SELECT sum(n) FROM early), sum(day)
          FROM t WHERE day = 20 AND n IN (SELECT n FROM t WHERE day > 68 AND n = 1)""";
      assertThat(t.query(severalScans)).containsExactly("29,89,300");
    }
  }
}
