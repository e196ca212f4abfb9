package dev.daybreak.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.Reading;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TypeDefinedOrder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a footer says may save work, and changes no answer. */
class DoubtfulFootersTest {
  private static final String HALF_NULL = "FROM (VALUES ('a'), (NULL), ('b'), (NULL)) t(x)";

  @TempDir Path folder;
  private DuckFiles files;

  @BeforeEach
  void open() {
    files = new DuckFiles(folder);
  }

  @AfterEach
  void close() {
    files.close();
  }

  private Path written(String name, String writer, String query, Consumer<Statistics> change)
      throws IOException {
    Path file = files.write(name, query, "FORMAT parquet");
    FooterEdits.edit(
        file,
        footer -> {
          footer.setCreated_by(writer);
          footer.setColumn_orders(List.of(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
          change.accept(chunkOf(footer).getStatistics());
        });
    return file;
  }

  private static ColumnMetaData chunkOf(FileMetaData footer) {
    return footer.getRow_groups().getFirst().getColumns().getFirst().getMeta_data();
  }

  private static void dropBounds(Statistics statistics) {
    statistics.unsetMin();
    statistics.unsetMax();
    statistics.unsetMin_value();
    statistics.unsetMax_value();
  }

  private static String where(Reading reading, Function comparison, long unscaled) {
    Type type = reading.column("x").type();
    Literal value =
        type.floating()
            ? new Literal.Real(type, unscaled)
            : new Literal.Exact(type, BigInteger.valueOf(unscaled));
    return reading.where(Exprs.test(comparison, reading.column("x"), value)).csv();
  }

  @ParameterizedTest
  @CsvSource({"Polars, true", "Polars, false", "any, true"})
  void aCountOfNullsThatIsTooHighBlanksNoColumn(String writer, boolean bounded) throws IOException {
    Path file =
        written(
            "t.parquet",
            writer,
            HALF_NULL,
            statistics -> {
              statistics.setNull_count(4);
              if (!bounded) {
                dropBounds(statistics);
              }
            });
    assertThat(Reading.of(file).csv()).isEqualTo("x\na\n\nb\n\n");
  }

  @Test
  void aColumnOfNullsFromPolarsStillTakesTheOtherFilesType() throws IOException {
    files.write("t/a.parquet", "SELECT 7 x", "FORMAT parquet");
    written("t/b.parquet", "Polars", "SELECT NULL::DATE x", DoubtfulFootersTest::dropBounds);
    assertThat(Reading.of(folder.resolve("t")).csv()).isEqualTo("x\n7\n\n");

    written("t/c.parquet", "Polars", HALF_NULL, s -> dropBounds(s.setNull_count(4)));
    assertThatThrownBy(Reading.of(folder.resolve("t"))::csv).hasMessageContaining("VARCHAR here");
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet-cpp-arrow version 4.0.1", "parquet-cpp version 1.5.1"})
  void oldArrowsCountOfNoNullsIsNotBelieved(String writer) throws IOException {
    Reading reading = Reading.of(written("t.parquet", writer, HALF_NULL, s -> s.setNull_count(0)));
    assertThat(reading.where(Exprs.test(Function.IS_NULL, reading.column("x"))).csv())
        .isEqualTo("x\n\n\n");
  }

  @ParameterizedTest
  @CsvSource({
    "Polars, DOUBLE",
    "Polars, BIGINT",
    "Polars, 'DECIMAL(38, 0)'",
    "Arrow2 - Native Rust implementation of Arrow, BIGINT",
    "fastparquet-python version 2025.12.0 (build 0), BIGINT",
    "unheard of, BIGINT",
    "unheard of, 'DECIMAL(38, 0)'"
  })
  void aFalseMinimumHidesNoRow(String writer, String type) throws IOException {
    Path file =
        written(
            "t.parquet",
            writer,
            "SELECT x::%s x FROM (VALUES (-5), (10)) t(x)".formatted(type),
            s -> s.setMin_value(s.getMax_value()));
    assertThat(where(Reading.of(file), Function.LESS, 0)).startsWith("x\n-5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BIGINT", "DOUBLE", "DECIMAL(38, 0)"})
  void aMinimumAboveTheMaximumHidesNoRow(String type) throws IOException {
    Path file =
        written(
            "t.parquet",
            "DuckDB",
            "SELECT x::%s x FROM (VALUES (-5), (10)) t(x)".formatted(type),
            s -> {
              byte[] min = s.getMin_value();
              s.setMin_value(s.getMax_value()).setMax_value(min);
            });
    assertThat(where(Reading.of(file), Function.LESS, 0)).startsWith("x\n-5");
  }

  @ParameterizedTest
  @CsvSource({
    "'0::DECIMAL(10, 2)', '0.004::DECIMAL(12, 4)'",
    "DATE '1970-01-01', TIMESTAMP '1970-01-01 08:00:00'",
    "TIMESTAMP '1970-01-01', '''1970-01-01 00:00:00.000000004''::TIMESTAMP_NS'"
  })
  void aFinerTypeInAFileThatWasNotExaminedIsNotRoundedAway(String usual, String finer)
      throws IOException {
    Path first = files.write("t/0.parquet", "SELECT %s x".formatted(usual), "FORMAT parquet");
    for (int i = 1; i < 4100; i++) {
      Files.copy(first, first.resolveSibling("%04d.parquet".formatted(i)));
    }
    files.write("t/0001.parquet", "SELECT %s x".formatted(finer), "FORMAT parquet");
    Reading reading = Reading.of(first.getParent());
    assertThatThrownBy(() -> where(reading, Function.GREATER, 0))
        .hasMessageContaining("0001.parquet");
  }

  private Reading annotated(ConvertedType type, int value) throws IOException {
    Path file =
        files.write("t.parquet", "FROM (VALUES (%d), (1)) t(x)".formatted(value), "FORMAT parquet");
    FooterEdits.edit(
        file,
        footer -> footer.getSchema().get(1).setConverted_type(type).setPrecision(2).setScale(0));
    return Reading.of(file);
  }

  @ParameterizedTest
  @CsvSource({"UINT_8, -56, 200", "UINT_16, -1, 65535"})
  void anUnsignedValueMayBeStoredWithItsSignExtended(ConvertedType type, int stored, int meant)
      throws IOException {
    assertThat(where(annotated(type, stored), Function.GREATER, 100))
        .isEqualTo("x\n" + meant + "\n");
  }

  @ParameterizedTest
  @CsvSource({"INT_8, 300", "INT_16, -40000", "UINT_8, 256", "UINT_8, -200", "DECIMAL, 100"})
  void aValueBeyondItsTypeIsAnError(ConvertedType type, int stored) throws IOException {
    Reading reading = annotated(type, stored);
    assertThatThrownBy(() -> where(reading, Function.EQUAL, 44))
        .hasMessageContaining(stored + " does not fit");
  }

  @Test
  void aChunkOfAnotherTypeThanTheSchemasIsDamage() throws IOException {
    Path file = files.write("t.parquet", "SELECT 5::BIGINT x", "FORMAT parquet");
    FooterEdits.edit(
        file,
        footer ->
            footer
                .getSchema()
                .get(1)
                .setType(org.apache.parquet.format.Type.INT32)
                .unsetConverted_type());
    assertThatThrownBy(() -> Reading.of(file).csv()).hasMessageContaining("damaged");
  }
}
