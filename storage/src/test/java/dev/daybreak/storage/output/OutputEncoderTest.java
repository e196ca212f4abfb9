package dev.daybreak.storage.output;

import static dev.daybreak.testkit.DuckDb.quote;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.Reading;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class OutputEncoderTest {
  private static final int ROWS = OutputEncoder.CHUNK_ROWS + 1001;

  @TempDir static Path folder;
  static DuckFiles files;
  static Path input;

  @BeforeAll
  static void start() {
    files = new DuckFiles(folder);
    files.db.execute("CREATE TABLE t AS " + DuckFiles.everyType(ROWS));
    input = files.write("in.parquet", "FROM t", "FORMAT parquet");
  }

  @AfterAll
  static void stop() {
    files.close();
  }

  private static Path parquetOf(Reading reading) throws IOException {
    return Files.write(
        folder.resolve("out.parquet"), reading.encode(OutputFormat.PARQUET, reading.pieces()));
  }

  @Test
  void duckDbAndOurReaderReadTheParquetBack() throws IOException {
    Path output = parquetOf(Reading.of(input));
    assertThat(files.db.columns("FROM " + quote(output))).isEqualTo(files.db.columns("FROM t"));
    assertThat(files.db.difference("FROM t", "FROM " + quote(output))).isEmpty();
    files.assertSame(Reading.of(output).csv(), "FROM t");
    for (String filter :
        List.of("precise > 1e300", "name > 'key-9'", "label = ''", "medium < -2147000000")) {
      assertThat(
              files.db.difference(
                  "FROM t WHERE " + filter, "FROM " + quote(output) + " WHERE " + filter))
          .isEmpty();
    }
  }

  /** Users compare digests across releases. Other bytes need a new version in the file's footer. */
  @Test
  void theSavedOutputIsStillWrittenByteForByte() {
    Reading rows = Reading.of(saved(1));
    assertThat(saved(2)).hasBinaryContent(rows.encode(OutputFormat.PARQUET, rows.pieces()));
  }

  @Test
  void soIsOneOfListsMapsAndStructs() {
    Path sample = Path.of("src/test/resources/output-v2-nested.parquet");
    Reading rows = Reading.of(sample);
    files.assertSame(rows.csv(), "FROM " + quote(sample));
    assertThat(sample).hasBinaryContent(rows.encode(OutputFormat.PARQUET, rows.pieces()));
  }

  /** The second version is of a table that 0.5.0 wrote. */
  @Test
  void soIsTheFileOfATable() {
    Path sample = Path.of("src/test/resources/table-v" + Sink.Layout.VERSION + ".parquet");
    Reading rows = Reading.of(Path.of("src/test/resources/table-v2.parquet"));
    files.assertSame(rows.csv(), "FROM " + quote(sample));
    assertThat(sample).hasBinaryContent(rows.encodeForTable());
  }

  private static Path saved(int version) {
    return Path.of("src/test/resources/output-v" + version + ".parquet");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "DELTA_BYTE_ARRAY; 'é-shared-' || i // 3 * 3 + (i % 3 > 0)::INT || repeat('x', i % 3)",
        "DELTA_BYTE_ARRAY; CASE i % 11 WHEN 0 THEN '' WHEN 1 THEN NULL ELSE repeat('a', i % 19) || i END",
        "DELTA_LENGTH_BYTE_ARRAY; nullif(left(md5(i::VARCHAR), i % 31), 'a')",
        "DELTA_LENGTH_BYTE_ARRAY; CASE i WHEN 77 THEN '' END",
        "PLAIN; NULL::VARCHAR"
      })
  void stringsOfEachEncodingAreReadBack(String encoding, String text) throws IOException {
    String query = "SELECT i, " + text + " s FROM range(20000) t(i)";
    Path output = parquetOf(Reading.of(files.write("text.parquet", query, "FORMAT parquet")));
    String chunk = " FROM parquet_metadata(" + quote(output) + ") WHERE path_in_schema = 's'";
    assertThat(files.db.rows("SELECT encodings" + chunk).getFirst().getFirst()).contains(encoding);
    assertThat(files.db.difference(query, "FROM " + quote(output))).isEmpty();
    files.assertSame(Reading.of(output).csv(), query);
    assertThat(
            files.db.rows(
                "SELECT nullif(stats_min_value, ''), nullif(stats_max_value, '')" + chunk))
        .isEqualTo(
            files.db.rows("SELECT nullif(min(s), ''), nullif(max(s), '') FROM (" + query + ")"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "true; (hash(i) % 16000)::BIGINT << 33",
        "false; i % 16000",
        "true; 'name ' || i // 5",
        "false; 'name ' || i // 3",
        "true; 'town ' || hash(i) % 3000",
        "true; ['', 'a', chr(0), 'a' || chr(0), repeat('é', 7), repeat('é', 8), repeat('é', 9) || i % 7][1 + i % 7]",
        "true; [chr(0) || i % 3, NULL, 'a' || chr(0) || chr(0), '']",
        "true; (hash(i) % 10000) / 100",
        "false; 'name ' || CASE WHEN i < 40000 THEN i // 9 ELSE i END",
        "true; nullif(i % 5 - 2, 0)::INT",
        "true; DATE '2026-01-01'",
        "true; (i % 1000)::DECIMAL(12, 2)",
        "true; [0, -0.0::DOUBLE, 1.5, 'NaN'][1 + i % 4]::DOUBLE",
        "true; (i % 9 / 4)::FLOAT",
        "true; [i % 3, NULL, 7]",
        "false; CASE WHEN i < 9000 THEN i % 3 ELSE i END",
        "false; 1767225600 + nullif(hash(i) % 2000000, i % 9)::BIGINT",
        "false; NULL::BIGINT"
      })
  void aTablesValuesGetADictionaryIfFewAreDistinct(boolean coded, String value) throws IOException {
    String query = "SELECT " + value + " v FROM range(65536) t(i)";
    Reading rows =
        Reading.of(
            files.write("numbers.parquet", query, "FORMAT parquet, DICTIONARY_SIZE_LIMIT 1"));
    Path output = Files.write(folder.resolve("table.parquet"), rows.encodeForTable());
    assertThat(files.db.rows("SELECT encodings FROM parquet_metadata(" + quote(output) + ")"))
        .singleElement()
        .matches(row -> row.getFirst().contains("RLE_DICTIONARY") == coded);
    assertThat(files.db.difference(query, "FROM " + quote(output))).isEmpty();
    files.assertSame(Reading.of(output).csv(), query);
  }

  /**
   * Dictionaries are given up at other rows in each column, also after a group has been extended.
   */
  @Test
  void aWideTablesRowGroupsAreLongAndDependOnTheRowsAlone() throws IOException {
    String columns =
        IntStream.range(0, 40)
            .mapToObj(
                c ->
                    """
                    CASE WHEN i < #000 THEN i % 7 ELSE i * (# % 2) END a#, nullif(i % (# + 1), 0) / 8 b#, \
                    'w' || i % (# * 9 + 1) c#, CASE WHEN i % 10 = 0 OR i > #000 * 9 THEN 'r' || i END d#"""
                        .replace("#", "" + c))
            .collect(Collectors.joining(", "));
    String query = "SELECT " + columns + " FROM range(45000) t(i)";
    byte[] written =
        Reading.of(files.write("coded.parquet", query, "FORMAT parquet")).encodeForTable();
    Reading plain =
        Reading.of(
            files.write("cut.parquet", query, "ROW_GROUP_SIZE 5000, DICTIONARY_SIZE_LIMIT 0"));
    assertThat(Arrays.mismatch(written, plain.encodeForTable())).isEqualTo(-1);
    Path output = Files.write(folder.resolve("long.parquet"), written);
    assertThat(files.db.difference(query, "FROM " + quote(output))).isEmpty();
    long unextended = ChunkWriter.CHUNK_BYTES / (160 * Long.BYTES);
    assertThat(
            files.db.rows(
                "SELECT max(row_group_num_rows) > %d FROM parquet_metadata(%s)"
                    .formatted(unextended * 3 / 2, quote(output))))
        .containsExactly(List.of("true"));
  }

  @Test
  void aUsedContextOfZstdGivesTheBytesOfANewOne() {
    var random = new Random(1);
    for (int i = 0; i < 200; i++) {
      var page = new ByteSink();
      for (int left = random.nextInt(1 << random.nextInt(17)), bound = 1 << random.nextInt(20);
          left > 0;
          left--) {
        page.writeFixed(random.nextInt(bound), Integer.BYTES);
      }
      var out = new ByteSink();
      new ZstdEncoder().compress(page, out);
      assertThat(out.toArray()).isEqualTo(Zstd.compress(page.toArray(), 1));
    }
  }

  @Test
  void noRowsMakeAValidFile() throws IOException {
    Reading none = Reading.of(input).where(Literal.of(false));
    Path output = parquetOf(none);
    assertThat(files.db.columns("FROM " + quote(output))).isEqualTo(files.db.columns("FROM t"));
    assertThat(files.db.rows("FROM " + quote(output))).isEmpty();
    files.assertSame(none.csv(), "FROM t LIMIT 0");
    files.assertSame(Reading.of(output).csv(), "FROM t LIMIT 0");
  }

  @ParameterizedTest
  @EnumSource(names = {"PARQUET", "CSV"})
  void bytesDependOnNeitherBatchesNorColumnFormsNorWriters(OutputFormat format) {
    Reading whole = Reading.of(input);
    Reading other =
        Reading.of(
            files.write("plain.parquet", "FROM t", "ROW_GROUP_SIZE 5000, DICTIONARY_SIZE_LIMIT 0"));
    OutputEncoder encoder = OutputEncoder.of(format, whole.table().schema().columns());
    ByteArrayOutputStream stitched = new ByteArrayOutputStream();
    stitched.writeBytes(encoder.header());
    List<byte[]> metadata = new ArrayList<>();
    for (Function side : List.of(Function.LESS, Function.GREATER_EQUAL)) {
      Literal boundary = Literal.of(Type.BIGINT, OutputEncoder.CHUNK_ROWS);
      other.where(Call.of(side, Type.BOOLEAN, other.column("id"), boundary));
      ChunkWriter writer =
          encoder.writer(
              chunk -> {
                stitched.writeBytes(chunk.bytes());
                metadata.add(chunk.metadata());
              });
      other.forEach(other.pieces(), writer::append);
      writer.finish();
    }
    stitched.writeBytes(encoder.footer(metadata));
    assertThat(Arrays.mismatch(stitched.toByteArray(), whole.encode(format, whole.pieces())))
        .isEqualTo(-1);
  }

  @Test
  void wideRowsEndChunksEarly() throws IOException {
    String query = "SELECT repeat(i::VARCHAR, 100000) s FROM range(100, 220) t(i)";
    Path output = parquetOf(Reading.of(files.write("wide.parquet", query, "FORMAT parquet")));
    assertThat(
            files.db.rows("SELECT row_group_num_rows FROM parquet_metadata(" + quote(output) + ")"))
        .containsExactly(List.of("56"), List.of("56"), List.of("8"));
    assertThat(files.db.difference(query, "FROM " + quote(output))).isEmpty();
  }

  @Test
  void theEncodingIsPinned() throws Exception {
    Reading reading = Reading.of(input);
    byte[] bytes = reading.encode(OutputFormat.PARQUET, reading.pieces());
    assertThat(HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes)))
        .isEqualTo("a7c096c0cea79160879f87c8d2c73f7276a96d81d82df995045ebb748122c266");
  }
}
