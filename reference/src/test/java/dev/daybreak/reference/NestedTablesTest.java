package dev.daybreak.reference;

import static dev.daybreak.plan.table.TableWrite.Mode.APPEND;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists, maps and structs in Iceberg tables. */
class NestedTablesTest {
  private static final Type LONG = Types.LongType.get();
  private static final Schema STOPS =
      new Schema(
          optional(
              1,
              "stops",
              Types.ListType.ofOptional(
                  2, Types.StructType.of(required(3, "hub", LONG), optional(4, "kg", LONG)))));

  private TestTable t;

  @BeforeEach
  void open(@TempDir Path folder) {
    t = new TestTable(folder);
  }

  @AfterEach
  void close() {
    t.close();
  }

  /** Appends the rows that DuckDB gives for a query. */
  private void append(String sql, String... partitionBy) {
    Reference.run(
        "FROM f",
        Map.of("f", TableSpec.of(t.parquet(sql, "").toString())),
        t.url(),
        new TableWrite(APPEND, List.of(partitionBy)),
        t.store,
        TestTable.options());
  }

  @Test
  void aNewTablesFilesHaveTheIdsOfItsFields() {
    append("SELECT [{a: [1::TINYINT], b: 'x'}] AS l, MAP {'k': {c: 1.5}} AS m, 7 AS n");
    assertThat(t.query("FROM t")).containsExactly("\"[{'a': [1], 'b': x}]\",{k={'c': 1.5}},7");
    String file = t.liveFiles().getFirst().location();
    assertThat(
            t.expected(
                "SELECT field_id, name FROM parquet_schema('%s') WHERE field_id > 0"
                    .formatted(file)))
        .containsExactlyInAnyOrderElementsOf(
            TypeUtil.indexById(t.table().schema().asStruct()).values().stream()
                .map(field -> field.fieldId() + "," + field.name())
                .toList());
    assertThat(t.filesRead("n = 7")).isOne();
    assertThat(t.filesRead("n = 8")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fieldsAreFoundAfterRenamesAndDrops(boolean imported) {
    Table table = t.create(STOPS, PartitionSpec.unpartitioned(), 2);
    String row = "SELECT [{kg: 10, hub: 1}, NULL] AS stops";
    if (imported) {
      String mapping = NameMappingParser.toJson(MappingUtil.create(STOPS));
      table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
      table.newAppend().appendFile(t.dataFile(table, t.parquet(row, "")).build()).commit();
    } else {
      append(row);
    }
    table.updateSchema().renameColumn("stops.hub", "place").deleteColumn("stops.kg").commit();
    table.updateSchema().addColumn("stops", "kg", LONG).commit();
    append("SELECT [{KG: 20, place: 2}] AS stops");
    assertThat(t.query("FROM t"))
        .containsExactly("\"[{'place': 1, 'kg': NULL}, NULL]\"", "\"[{'place': 2, 'kg': 20}]\"");
  }

  @Test
  void whatATableCannotHoldIsRefused() {
    assertThatThrownBy(() -> append("SELECT [1] AS l", "l"))
        .hasMessageContaining("Cannot partition by");
    t.create(STOPS, PartitionSpec.unpartitioned(), 2);
    assertThatThrownBy(() -> append("SELECT [{hub: NULL::INT, kg: 1}] AS stops"))
        .hasMessageContainingAll("hub", "is required");
    assertThatThrownBy(() -> append("SELECT [{hub: 1, lb: 1}] AS stops"))
        .hasMessageContaining("Cast it");
  }
}
