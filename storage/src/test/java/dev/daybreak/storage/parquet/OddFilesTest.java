package dev.daybreak.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.Reading;
import dev.daybreak.storage.parquet.page.Thrift;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files as old or careless writers make them. */
class OddFilesTest {
  private static final String ROWS = "SELECT 'k' || i % 3 s, i FROM range(5000) t(i)";

  private DuckFiles files;

  @BeforeEach
  void open(@TempDir Path folder) {
    files = new DuckFiles(folder);
  }

  @AfterEach
  void close() {
    files.close();
  }

  private static void eachChunk(FileMetaData footer, Consumer<ColumnMetaData> change) {
    footer
        .getRow_groups()
        .forEach(group -> group.getColumns().forEach(chunk -> change.accept(chunk.getMeta_data())));
  }

  @Test
  void earlyArrowsLz4HasNoFrames() throws IOException {
    Path file = files.write("t.parquet", ROWS, "COMPRESSION lz4_raw");
    FooterEdits.edit(
        file, footer -> eachChunk(footer, chunk -> chunk.setCodec(CompressionCodec.LZ4)));
    files.assertSame(Reading.of(file).csv(), ROWS);
  }

  @ParameterizedTest
  @CsvSource({
    "parquet-mr, true",
    "parquet-mr version 1.2.8 (build 1), true",
    "parquet-mr version 1.2.10, false",
    "parquet-mr version 1.12.3, false"
  })
  void earlyParquetMrLeftADictionarysHeaderOutOfTheSize(String writer, boolean early)
      throws IOException {
    Path file = files.write("t.parquet", ROWS, "FORMAT parquet");
    byte[] bytes = Files.readAllBytes(file);
    FooterEdits.edit(
        file,
        footer -> {
          ColumnMetaData coded =
              footer
                  .setCreated_by(writer)
                  .getRow_groups()
                  .getFirst()
                  .getColumns()
                  .getFirst()
                  .getMeta_data();
          int at = (int) coded.getDictionary_page_offset();
          coded.setTotal_compressed_size(
              coded.getTotal_compressed_size()
                  - Thrift.read(new PageHeader(), bytes, at, bytes.length - at));
        });
    if (early) {
      files.assertSame(Reading.of(file).csv(), ROWS);
    } else {
      assertThatThrownBy(Reading.of(file)::csv).hasMessageContaining("passes the end");
    }
  }

  @Test
  void namesThatDifferInCaseHinderOnlyAQueryThatNeedsOne() throws IOException {
    Path file = files.write("t.parquet", "SELECT 1 code, 4 other, 7 n", "FORMAT parquet");
    FooterEdits.edit(file, footer -> footer.getSchema().get(2).setName("CODE"));
    assertThat(Reading.of(file).select("n").csv()).isEqualTo("n\n7\n");
    assertThatThrownBy(Reading.of(file).select("code")::csv)
        .hasMessageContaining("in its own case");
    assertThatThrownBy(Reading.of(file, new Field("Code", Type.BIGINT))::csv)
        .hasMessageContaining("in its own case");
    assertThat(Reading.of(file, new Field("CODE", Type.BIGINT)).csv()).isEqualTo("CODE\n4\n");
  }

  @Test
  void bytesAreTextUnlessTheirWriterTheirBoundsOrADeclarationSayOtherwise() throws IOException {
    Path text =
        files.write("text.parquet", "SELECT encode('a' || repeat('é', 40)) b", "FORMAT parquet");
    assertThat(Reading.of(text).columns()).containsExactly("b BLOB");
    FooterEdits.edit(text, footer -> footer.setCreated_by("impala version 4.0"));
    assertThat(Reading.of(text).columns()).containsExactly("b VARCHAR");
    Path file = files.write("t.parquet", "SELECT '\\xFF'::BLOB b", "FORMAT parquet");
    FooterEdits.edit(file, footer -> footer.setCreated_by("impala version 4.0"));
    assertThat(Reading.of(file).columns()).containsExactly("b BLOB");
    FooterEdits.edit(file, footer -> eachChunk(footer, ColumnMetaData::unsetStatistics));
    assertThatThrownBy(Reading.of(file)::csv).hasMessageContaining("declare it as BLOB");
    assertThat(Reading.of(file, new Field("b", Type.BINARY)).csv()).isEqualTo("b\n\\xFF\n");
  }
}
