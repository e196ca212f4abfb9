package dev.daybreak.reference;

import static dev.daybreak.plan.table.TableWrite.Mode.APPEND;
import static dev.daybreak.plan.table.TableWrite.Mode.OVERWRITE_PARTITIONS;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tables that are partitioned by transforms, or whose partitioning has changed. */
class TransformsTest {
  private TestTable t;

  @BeforeEach
  void open(@TempDir Path folder) {
    t = new TestTable(folder);
  }

  @AfterEach
  void close() {
    t.close();
  }

  /** The buckets follow from the hashes that Iceberg's specification gives as examples. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          year(v)          | DATE '1969-12-31'                       | -1
          months(v)        | TIMESTAMP '1971-02-28 23:59:59'         | 13
          DAY(v)           | TIMESTAMPTZ '1970-01-02 23:00:00-02'    | 2
          hour(v)          | TIMESTAMP '1969-12-31 23:59:59.999999'  | -1
          bucket(100, v)   | 34                                      | 79
          bucket(100, v)   | 'iceberg'                               | 89
          bucket(100, v)   | 14.20                                   | 59
          bucket(100, v)   | TIME '22:31:08'                         | 59
          truncate(10, v)  | -1::BIGINT                              | -10
          truncate(50, v)  | 10.65                                   | 10.50
          truncate(2, v)   | 'é😀x'                                   | é😀
          """)
  void aFileLiesInThePartitionOfItsRows(String transform, String value, String partition) {
    t.write("SELECT %s AS v".formatted(value), APPEND, transform);
    t.write("SELECT NULL AS v", APPEND);
    assertThat(t.liveFiles())
        .map(file -> String.valueOf(file.partition().get(0, Object.class)))
        .containsExactlyInAnyOrder(partition, "null");
    assertThat(t.query("SELECT count(*) FROM t WHERE v = " + value)).containsExactly("1");
  }

  @Test
  void aDayOfTimesIsReplaced() {
    String hours =
        "SELECT TIMESTAMP '2026-01-30' + INTERVAL (range) HOUR AS ts, %d AS n FROM range(%s)";
    t.write(hours.formatted(1, "72"), OVERWRITE_PARTITIONS, "day(ts)");
    t.write(hours.formatted(2, "30, 32"), OVERWRITE_PARTITIONS, "days(ts)");
    assertThat(t.query("SELECT n, count(*) FROM t GROUP BY n")).containsExactly("1,48", "2,2");
    assertThat(t.filesRead("ts < '2026-01-31'")).isOne();
  }

  @Test
  void whatIcebergHasNoTransformForIsRefused() {
    assertThatThrownBy(() -> t.write("SELECT 1 AS v", APPEND, "day(v)"))
        .hasMessageContaining("takes no INTEGER");
    assertThatThrownBy(() -> t.write("SELECT 1 AS v", APPEND, "bucket(0, v)"))
        .hasMessageContaining("Cannot partition by");
    assertThatThrownBy(() -> t.write("SELECT current_date AS v", APPEND, "day(v)", "year(v)"))
        .hasMessageContaining("Keep the shorter");
  }

  @Test
  void aFieldThatVersionOneHasDroppedIsNoPartition() {
    var schema = new Schema(optional(1, "n", Types.IntegerType.get()));
    t.create(schema, PartitionSpec.builderFor(schema).identity("n").build(), 1)
        .updateSpec()
        .removeField("n")
        .commit();
    t.write("FROM range(2) v(n)", APPEND);
    assertThat(t.liveFiles()).hasSize(1);
    assertThatThrownBy(() -> t.write("SELECT 1 AS n", OVERWRITE_PARTITIONS))
        .hasMessageContaining("no partitions");
  }

  @Test
  void filesOfAnOlderPartitioningStopOnlyAnOverwriteOfTheirRows() {
    t.write("SELECT 'a' AS day, 1 AS hub", APPEND, "day");
    t.table().updateSpec().addField("hub").commit();
    t.write("SELECT 'b' AS day, 1 AS hub", OVERWRITE_PARTITIONS);
    t.write("SELECT 'b' AS day, 1 AS hub", OVERWRITE_PARTITIONS);
    assertThatThrownBy(() -> t.write("SELECT 'a' AS day, 1 AS hub", OVERWRITE_PARTITIONS))
        .hasMessageContaining("older way");
    assertThat(t.query("FROM t")).containsExactly("a,1", "b,1");
  }
}
