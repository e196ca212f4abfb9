package dev.daybreak.storage.parquet;

import static dev.daybreak.storage.parquet.DuckDbParquetTest.test;
import static dev.daybreak.testkit.DuckDb.quote;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.Reading;
import dev.daybreak.storage.parquet.JavaWrittenFile.Style;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.hadoop.ParquetReader;
import org.apache.parquet.hadoop.example.GroupReadSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files from parquet-java give the same rows in every encoding, and it reads ours. */
class JavaParquetTest {
  private static final int ROWS = 12_000;
  private static final List<String> ALL = List.copyOf(JavaWrittenFile.COLUMNS.keySet());

  @TempDir static Path folder;
  static DuckFiles files;
  static Path simplest;

  @BeforeAll
  static void start() throws IOException {
    simplest = folder.resolve("simplest.parquet");
    JavaWrittenFile.write(
        simplest,
        Style.V1_DICTIONARY_THEN_PLAIN,
        CompressionCodecName.UNCOMPRESSED,
        ALL,
        ROWS,
        true);
    files = new DuckFiles(folder);
    files.db.execute("CREATE TABLE t AS FROM " + quote(simplest));
  }

  @AfterAll
  static void stop() {
    files.close();
  }

  @ParameterizedTest
  @CsvSource({
    "V1_DICTIONARY_THEN_PLAIN, SNAPPY",
    "V1_DICTIONARY_THEN_PLAIN, LZ4",
    "V2_DICTIONARY_THEN_DELTA, ZSTD",
    "V2_DELTA, GZIP",
    "V2_DELTA, UNCOMPRESSED",
    "V2_BYTE_STREAM_SPLIT, LZ4_RAW"
  })
  void everyStyleGivesTheSameRows(Style style, CompressionCodecName codec) throws IOException {
    Path file = folder.resolve("styled.parquet");
    JavaWrittenFile.write(file, style, codec, ALL, ROWS, true);
    Reading reading = Reading.of(file);
    files.assertSame(reading.csv(), "FROM t");
    files.assertSame(reading.where(reading.column("flag")).csv(), "FROM t WHERE flag");
    reading.where(
        test(Function.GREATER, reading.column("precise"), new Literal.Real(Type.DOUBLE, 2)));
    files.assertSame(reading.csv(), "FROM t WHERE isnan(precise)");
  }

  @Test
  void unsignedAndTruncatedBoundsPruneNoMatchingRow() {
    Reading reading = Reading.of(simplest);
    reading.where(
        test(
            Function.GREATER, reading.column("unsigned"), Literal.of(Type.BIGINT, 4_200_000_000L)));
    files.assertSame(reading.csv(), "FROM t WHERE unsigned > 4200000000");
    reading.where(test(Function.GREATER, reading.column("text"), Literal.of("日本99")));
    files.assertSame(reading.csv(), "FROM t WHERE text > '日本99'");
    reading.where(
        test(
            Function.LESS,
            reading.column("decimal_fixed"),
            Literal.of(Type.decimal(11, 3), -68_000_000_000L)));
    files.assertSame(reading.csv(), "FROM t WHERE decimal_fixed < -68000000");
  }

  @Test
  void aFlippedBitIsCaughtByThePageChecksum() throws IOException {
    byte[] bytes = Files.readAllBytes(simplest);
    bytes[200] ^= 1;
    Path damaged = Files.write(folder.resolve("damaged.parquet"), bytes);
    assertThatThrownBy(() -> Reading.of(damaged).csv())
        .hasMessageContaining(
            "damaged.parquet, row group 0, column \"id\": a page fails its checksum");
  }

  @Test
  void parquetJavaReadsOurOutput() throws IOException {
    Reading reading =
        Reading.of(files.write("in.parquet", DuckFiles.everyType(70_000), "FORMAT parquet"));
    Path ours =
        Files.write(
            folder.resolve("ours.parquet"), reading.encode(OutputFormat.PARQUET, reading.pieces()));
    long rows = 0;
    long mediumSum = 0;
    long labelBytes = 0;
    try (var reader =
        ParquetReader.builder(new GroupReadSupport(), new org.apache.hadoop.fs.Path(ours.toUri()))
            .build()) {
      for (Group row = reader.read(); row != null; row = reader.read()) {
        assertThat(row.getLong("id", 0)).isEqualTo(rows++);
        mediumSum += row.getFieldRepetitionCount("medium") == 0 ? 0 : row.getInteger("medium", 0);
        labelBytes +=
            row.getFieldRepetitionCount("label") == 0 ? 0 : row.getBinary("label", 0).length();
      }
    }
    assertThat(rows + " " + mediumSum + " " + labelBytes)
        .isEqualTo(
            files.db.value(
                "SELECT concat_ws(' ', count(*), sum(medium), sum(strlen(label))) FROM (%s)"
                    .formatted(DuckFiles.everyType(70_000))));
  }
}
