package dev.daybreak.reference;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.testkit.KnownIssue;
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "SELECT TIME '24:00:00' AS k, 1 AS n | k",
        "SELECT 1 AS \"a b\", 2 AS a_x20b, 3 AS n | a b,a_x20b"
      })
  void aPartitionThatCannotBeWrittenIsNoDamage(String sql, String partition) {
    try (var tables = new TestTable(folder)) {
      JobException failure =
          catchThrowableOfType(
              JobException.class,
              () -> tables.write(sql, TableWrite.Mode.APPEND, partition.split(",", -1)));
      KnownIssue.shows(
          "odd-partition-called-damage",
          "is damaged",
          () -> assertThat(failure).hasMessageNotContaining("damaged"));
    }
  }
}
