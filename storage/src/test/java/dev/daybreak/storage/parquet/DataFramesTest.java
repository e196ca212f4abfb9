package dev.daybreak.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.Reading;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.format.KeyValue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Columns that pandas and Polars describe only in their own entries of the footer. */
class DataFramesTest {
  @TempDir Path folder;

  private Path write(String name, String query) {
    try (DuckFiles files = new DuckFiles(folder)) {
      return files.write("t/" + name + ".parquet", query, "FORMAT parquet, ROW_GROUP_SIZE 4096");
    }
  }

  /** The column kg counts the rows from 0. */
  private void indexed(String name, int rows, int start, int stop, int step) throws IOException {
    String entry =
        """
        {"columns": [{"name": "kg"}],
         "index_columns": [{"kind": "range", "name": "hub", "start": %d, "stop": %d, "step": %d}]}"""
            .formatted(start, stop, step);
    FooterEdits.edit(
        write(name, "FROM range(%d) t(kg)".formatted(rows)),
        footer -> footer.setKey_value_metadata(List.of(new KeyValue("pandas").setValue(entry))));
  }

  private Reading table(Field... declared) {
    return Reading.of(folder.resolve("t"), declared);
  }

  private String where(String column, long value) {
    Reading reading = table();
    return reading
        .where(Exprs.test(Function.EQUAL, reading.column(column), Literal.of(Type.BIGINT, value)))
        .csv();
  }

  @Test
  void aRangeGivesTheKeysThatOtherFilesStore() throws IOException {
    indexed("a", 3, 1, 4, 1);
    write("b", "SELECT 5::BIGINT kg, 7 hub");
    indexed("c", 2, 9, 4, -3);
    String all = "kg,hub\n0,1\n1,2\n2,3\n5,7\n0,9\n1,6\n";
    assertThat(table().csv()).isEqualTo(all);
    assertThat(table(new Field("kg", Type.BIGINT), new Field("hub", Type.VARCHAR)).csv())
        .isEqualTo(all);
    assertThat(where("hub", 2)).isEqualTo("kg,hub\n1,2\n");
  }

  @Test
  void itCountsTheRowsThatAreSkipped() throws IOException {
    indexed("a", 20_000, 100, 40_100, 2);
    write("b", "SELECT 5::BIGINT kg, 7::BIGINT hub");
    assertThat(where("kg", 15_001)).isEqualTo("kg,hub\n15001,30102\n");
    assertThat(where("hub", 30_102)).isEqualTo("kg,hub\n15001,30102\n");
  }

  @Test
  void aRangeOfOtherRowsIsRefusedWhereItIsUsed() throws IOException {
    indexed("a", 2, 1, 4, 1);
    write("b", "SELECT 5::BIGINT kg, 7::BIGINT hub");
    assertThatThrownBy(table()::csv).hasMessageContainingAll("a.parquet", "hub", "index=True");
    assertThat(table().select("kg").csv()).isEqualTo("kg\n0\n1\n5\n");
  }

  @Test
  void aNamedRangeIsAColumn() throws IOException {
    indexed("a", 2, 1, 3, 1);
    assertThat(table().csv()).isEqualTo("kg,hub\n0,1\n1,2\n");
  }

  /** Polars 1.44.2 wrote it. */
  @Test
  void anIntegerOf128BitsIsNoText() {
    Path file = Path.of("src/test/resources/polars-int128.parquet");
    assertThatThrownBy(() -> Reading.of(file).table().schema().requireUsable("late"))
        .hasMessageContaining("cannot be read");
    assertThat(Reading.of(file).select("id").csv()).isEqualTo("id\n1\n2\n");
  }
}
