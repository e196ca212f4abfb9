package dev.daybreak.reference;

import static dev.daybreak.plan.table.TableWrite.Mode.APPEND;
import static dev.daybreak.plan.table.TableWrite.Mode.OVERWRITE_PARTITIONS;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that Iceberg's format has no sure way to hold. */
class OddTablesTest {
  @TempDir Path folder;

  @Test
  void anImportedFileIsRefusedOnceTwoOfItsNamesMeanOneColumn() {
    var schema =
        new Schema(
            optional(1, "a", Types.IntegerType.get()), optional(2, "b", Types.IntegerType.get()));
    try (var tables = new TestTable(folder)) {
      Table table = tables.create(schema, PartitionSpec.unpartitioned(), 2);
      Path file = tables.parquet("SELECT 1 AS a, 2 AS b", "");
      table.newAppend().appendFile(tables.dataFile(table, file).build()).commit();
      String mapping = NameMappingParser.toJson(MappingUtil.create(schema));
      table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
      table.updateSchema().renameColumn("a", "old").commit();
      table.updateSchema().renameColumn("b", "a").commit();
      for (String column : new String[] {"a", "old"}) {
        assertThatThrownBy(() -> tables.query("SELECT %s FROM t".formatted(column)))
            .hasMessageContainingAll("\"a\" and \"b\"", "name-mapping");
      }
    }
  }

  @Test
  void theEndOfTheDayIsRefusedAsAPartition() {
    try (var tables = new TestTable(folder)) {
      assertThatThrownBy(() -> tables.write("SELECT TIME '24:00:00' AS k, 1 AS n", APPEND, "k"))
          .hasMessageContaining("Cannot partition by TIME '24:00:00'");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TIME '23:59:59.999999'",
        "DATE 'infinity'",
        "DATE '-infinity'",
        "TIMESTAMP 'infinity'",
        "TIMESTAMPTZ '-infinity'",
        "'a/b%'",
        "NULL::TIME"
      })
  void anOddValueIsAPartition(String value) {
    try (var tables = new TestTable(folder)) {
      tables.write("SELECT %s AS k, 1 AS n".formatted(value), APPEND, "k");
      assertThat(tables.query("SELECT n FROM t WHERE k IS NOT DISTINCT FROM " + value))
          .containsExactly("1");
    }
  }

  @ParameterizedTest
  @CsvSource({"a b,a_x20b,a_x20b_", "a_x20b,a b,a b_", "1,_1,n", "é.😀,日本,n"})
  void namesThatManifestsSpellAlikeAreTwoPartitions(String one, String two, String third) {
    String sql = "SELECT 1 AS \"%s\", %%d AS \"%s\", %%d AS \"%s\"".formatted(one, two, third);
    try (var tables = new TestTable(folder)) {
      tables.write(sql.formatted(2, 3), APPEND, one, two);
      tables.write(sql.formatted(4, 5), APPEND, one, two);
      tables.write(sql.formatted(2, 6), OVERWRITE_PARTITIONS);
      assertThat(tables.query("FROM t")).containsExactly("1,2,6", "1,4,5");
      assertThat(tables.query("FROM t WHERE \"%s\" = 4".formatted(two))).containsExactly("1,4,5");
    }
  }

  @Test
  void aTableWhoseManifestsNobodyCanWriteIsRefused() {
    var schema =
        new Schema(
            optional(1, "a b", Types.IntegerType.get()),
            optional(2, "a_x20b", Types.IntegerType.get()));
    try (var tables = new TestTable(folder)) {
      tables.create(
          schema, PartitionSpec.builderFor(schema).identity("a b").identity("a_x20b").build(), 2);
      assertThatThrownBy(() -> tables.write("SELECT 1 AS \"a b\", 2 AS a_x20b", APPEND))
          .hasMessageContaining("[a b, a_x20b] alike");
    }
  }
}
