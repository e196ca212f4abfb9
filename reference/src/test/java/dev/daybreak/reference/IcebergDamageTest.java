package dev.daybreak.reference;

import static dev.daybreak.plan.table.TableWrite.Mode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableWrite;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.avro.file.Codec;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.commons.compress.compressors.snappy.SnappyCompressorOutputStream;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Metadata that is damaged is not read in part, and metadata that is only unusual is read. */
class IcebergDamageTest {
  private static final int MARKER_BYTES = 16;

  private TestTable t;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    t = new TestTable(folder.toRealPath());
    t.write("SELECT 1 AS n", APPEND);
    t.write("SELECT 2 AS n", APPEND);
  }

  @AfterEach
  void stop() {
    t.close();
  }

  private static void assertFails(ErrorCode code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            JobException.class, e -> assertThat(e.code()).as(e.getMessage()).isEqualTo(code));
  }

  private Path list() {
    return Path.of(t.table().currentSnapshot().manifestListLocation());
  }

  private Path manifest() {
    Table table = t.table();
    return Path.of(table.currentSnapshot().allManifests(table.io()).getFirst().path());
  }

  /** Where the header ends, with the first copy of the marker that ends each block too. */
  private static int endOfHeader(byte[] file) {
    return endsOfBlocks(file).findFirst().orElseThrow();
  }

  private static IntStream endsOfBlocks(byte[] file) {
    int last = file.length - MARKER_BYTES;
    return IntStream.range(MARKER_BYTES, last)
        .filter(end -> Arrays.equals(file, end - MARKER_BYTES, end, file, last, file.length));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatIsCutAnywhereIsNotReadAsAShorterOne(boolean ofList) throws IOException {
    Path file = ofList ? list() : manifest();
    byte[] whole = Files.readAllBytes(file);
    int header = endOfHeader(whole);
    for (int length : new int[] {whole.length - 1, whole.length - 30, header + 1, header, 9, 0}) {
      Files.write(file, Arrays.copyOf(whole, length));
      assertFails(ErrorCode.BAD_DATA, () -> t.query("FROM t"));
      if (ofList) {
        assertFails(ErrorCode.BAD_DATA, () -> t.write("SELECT 3 AS n", APPEND));
      }
    }
    Files.write(file, whole);
    assertThat(t.query("FROM t")).containsExactly("1", "2");
  }

  @Test
  void snappyManifestsAreReadAndATableThatAsksForThemIsWritten() throws IOException {
    Path file = manifest();
    var packed = new ByteArrayOutputStream();
    try (var plain = new DataFileStream<>(Files.newInputStream(file), new GenericDatumReader<>());
        var writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      plain.getMetaKeys().stream()
          .filter(key -> !DataFileWriter.isReservedMeta(key))
          .forEach(key -> writer.setMeta(key, plain.getMeta(key)));
      writer.setCodec(new Snappy().factory()).create(plain.getSchema(), packed);
      writer.appendAllFrom(plain, true);
    }
    Files.write(file, packed.toByteArray());
    assertThat(t.query("FROM t")).containsExactly("1", "2");
    t.table().updateProperties().set(TableProperties.MANIFEST_COMPRESSION, "snappy").commit();
    t.write("SELECT 3 AS n", APPEND);
    assertThat(t.query("FROM t")).containsExactly("1", "2", "3");
    assertThat(t.table().properties())
        .containsEntry(TableProperties.MANIFEST_COMPRESSION, "snappy");
  }

  /** Writes blocks as Avro's specification has them. */
  private static final class Snappy extends Codec {
    CodecFactory factory() {
      return new CodecFactory() {
        @Override
        protected Codec createInstance() {
          return Snappy.this;
        }
      };
    }

    @Override
    public String getName() {
      return "snappy";
    }

    @Override
    public ByteBuffer compress(ByteBuffer plain) throws IOException {
      var packed = new ByteArrayOutputStream();
      try (var out = new SnappyCompressorOutputStream(packed, plain.remaining())) {
        out.write(plain.array(), computeOffset(plain), plain.remaining());
      }
      var checksum = new CRC32();
      checksum.update(plain);
      packed.write(ByteBuffer.allocate(4).putInt((int) checksum.getValue()).array());
      return ByteBuffer.wrap(packed.toByteArray());
    }

    @Override
    public ByteBuffer decompress(ByteBuffer packed) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Snappy;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  @Test
  void aTableWhoseHistoryIsAheadOfTheClockIsWrittenAndItsTimesDoNotGoBack() throws IOException {
    long ahead = System.currentTimeMillis() + 3_600_000;
    Path last = t.metadata("v2.metadata.json");
    Files.writeString(last, Files.readString(last).replaceAll("(-ms\": ?)\\d+", "$1" + ahead));
    t.write("SELECT 3 AS n", APPEND);
    t.write("SELECT 4 AS n", APPEND);
    assertThat(t.query("FROM t")).containsExactly("1", "2", "3", "4");
    assertThat(t.table().history())
        .extracting(HistoryEntry::timestampMillis)
        .containsExactly(ahead, ahead, ahead, ahead);
    assertThat(((HasTableOperations) t.table()).operations().current().previousFiles()).hasSize(3);
  }

  @Test
  void aFileWithNoCountOfItsRowsIsNotLeftOut() {
    Table table = t.table();
    var file = t.dataFile(table, t.parquet("SELECT 3 AS n", "n: 1")).build();
    // The builder refuses the count that other writers give. This is its place in the record.
    ((StructLike) file).set(5, -1L);
    assertThat(file.recordCount()).isEqualTo(-1);
    table.newFastAppend().appendFile(file).commit();
    assertFails(ErrorCode.NOT_SUPPORTED, () -> t.query("FROM t"));
  }

  /** The library counts its removal once, so the totals of all later snapshots are too high. */
  @Test
  void aTableThatOnceListedAFileTwiceOutlastsAnOverwrite() throws IOException {
    t.table().newFastAppend().appendFile(t.liveFiles().getFirst()).commit();
    t.table().rewriteManifests().clusterBy(_ -> 1).commit();
    t.write("SELECT 3 AS n", TableWrite.Mode.OVERWRITE);
    assertThat(t.table().currentSnapshot().summary()).containsEntry("total-data-files", "2");
    assertThat(t.query("FROM t")).containsExactly("3");
    t.write("SELECT 4 AS n", APPEND);
    assertThat(t.query("FROM t")).containsExactly("3", "4");
    t.table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    assertThat(t.table().snapshots()).hasSize(1);
    assertThat(t.query("FROM t")).containsExactly("3", "4");
    t.write("SELECT 5 AS n", APPEND);
    assertThat(t.query("FROM t")).containsExactly("3", "4", "5");
    cutLastBlockOfList();
    assertFails(ErrorCode.BAD_DATA, () -> t.query("FROM t"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void aListThatLacksItsLastBlockIsRefusedThoughItsHistoryHasExpired(int more) throws IOException {
    addManifests(more);
    t.table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    cutLastBlockOfList();
    Table table = t.table();
    assertThat(table.currentSnapshot().allManifests(table.io()).isEmpty()).isEqualTo(more == 0);
    assertFails(ErrorCode.BAD_DATA, () -> t.query("FROM t"));
  }

  /** Its list is one block, which writers of smaller blocks would have ended. */
  @ParameterizedTest
  @ValueSource(ints = {99, 150})
  void aMiscountedTableOfManyManifestsIsReadThoughItsHistoryHasExpired(int more)
      throws IOException {
    t.table().newFastAppend().appendFile(t.liveFiles().getFirst()).commit();
    t.table().rewriteManifests().clusterBy(_ -> 1).commit();
    t.write("SELECT 3 AS n", TableWrite.Mode.OVERWRITE);
    addManifests(more);
    t.table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    assertThat(t.query("SELECT DISTINCT n FROM t")).containsExactly("3");
  }

  /** Each lists the table's first file again. */
  private void addManifests(int count) throws IOException {
    if (count == 0) {
      return;
    }
    Table table = t.table();
    var file = t.liveFiles().getFirst();
    var append = table.newFastAppend();
    for (int i = 0; i < count; i++) {
      var out = table.io().newOutputFile(t.metadata("m".repeat(100) + i + ".avro").toString());
      var writer = ManifestFiles.write(2, table.spec(), out, null);
      try (writer) {
        writer.add(file);
      }
      append.appendManifest(writer.toManifestFile());
    }
    append.commit();
  }

  private void cutLastBlockOfList() throws IOException {
    byte[] whole = Files.readAllBytes(list());
    Files.write(list(), Arrays.copyOf(whole, endsOfBlocks(whole).max().orElseThrow()));
  }
}
