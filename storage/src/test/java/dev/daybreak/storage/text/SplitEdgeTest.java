package dev.daybreak.storage.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.storage.Reading;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FilterFileSystem;
import org.apache.orc.OrcFile;
import org.apache.orc.TypeDescription;
import org.apache.orc.impl.PhysicalFsWriter;
import org.apache.orc.impl.writer.WriterEncryptionVariant;
import org.apache.orc.storage.ql.exec.vector.LongColumnVector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wherever a text file is cut, each record is read once. */
class SplitEdgeTest {
  private static final List<String> PARTS = List.of("a", ",", "\"", "\n", "\r\n", "\",\"", "é");
  private static final List<String> LINE_ENDS = List.of("\n", "\r\n", "\r");

  @TempDir Path folder;

  private static List<FilePiece> cutEvery(Reading reading, long step) {
    PinnedFile file = reading.table().files().getFirst();
    List<FilePiece> pieces = new ArrayList<>();
    for (long offset = 0; offset < file.size(); offset += step) {
      pieces.add(new FilePiece(file, offset, Math.min(step, file.size() - offset)));
    }
    return pieces;
  }

  private static String field(Random random) {
    StringBuilder value = new StringBuilder();
    for (int parts = random.nextInt(5); parts > 0; parts--) {
      value.append(PARTS.get(random.nextInt(PARTS.size())));
    }
    String text = value.toString();
    return text.matches("[aé]+") || (text.isEmpty() && random.nextBoolean())
        ? text
        : '"' + text.replace("\"", "\"\"") + '"';
  }

  @Test
  void csvThatLooksLikeCsvInsideItsQuotes() throws IOException {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      Field[] columns =
          IntStream.range(0, 1 + seed % 3)
              .mapToObj(i -> new Field("c" + i, Type.VARCHAR))
              .toArray(Field[]::new);
      List<String> lines = new ArrayList<>();
      lines.add(String.join(",", List.of(columns).stream().map(Field::name).toList()));
      for (int row = 0; row < 12; row++) {
        lines.add(String.join(",", List.of(columns).stream().map(_ -> field(random)).toList()));
      }
      String lineEnd = LINE_ENDS.get(seed / 3 % 3);
      Path file = Files.writeString(folder.resolve("t.csv"), String.join(lineEnd, lines) + lineEnd);
      Reading reading = Reading.of(file, columns);
      for (int step : new int[] {1, 7, 40, 10_000}) {
        assertThat(reading.csv(cutEvery(reading, step)))
            .as("seed %d, step %d", seed, step)
            .isEqualTo(String.join("\n", lines) + "\n");
      }
    }
  }

  @Test
  void linesOfText() throws IOException {
    Path file = Files.writeString(folder.resolve("a.log"), "\uFEFFa\r\n\r\nb\r\ré\n\n\r\nc");
    Reading reading =
        new Reading(
            ObjectStores.fromEnvironment(),
            new TableSpec(file.toString(), TableFormat.TEXT, List.of(), List.of()));
    for (int step = 1; step < 20; step++) {
      assertThat(reading.csv(cutEvery(reading, step)))
          .isEqualTo("value\na\n\"\"\nb\n\"\"\né\n\"\"\n\"\"\nc\n");
    }
  }

  @Test
  void blocksOfAvro() throws IOException {
    Schema schema = SchemaBuilder.record("r").fields().requiredLong("id").endRecord();
    Path file = folder.resolve("a.avro");
    try (var writer = new DataFileWriter<>(new GenericDatumWriter<GenericRecord>(schema))) {
      writer.create(schema, file.toFile());
      for (long id = 0; id < 20; id++) {
        writer.append(new GenericRecordBuilder(schema).set("id", id).build());
        if (id % 3 == 0) {
          writer.sync();
        }
      }
    }
    assertEveryCutHasTheIds(file);
  }

  @Test
  void stripesOfOrc() throws IOException {
    TypeDescription schema = TypeDescription.fromString("struct<id:bigint>");
    Path file = folder.resolve("a.orc");
    var sink = new FSDataOutputStream(Files.newOutputStream(file), null);
    var options = OrcFile.writerOptions(new Configuration(false)).setSchema(schema);
    options.physicalWriter(new PhysicalFsWriter(sink, options, new WriterEncryptionVariant[0]));
    try (var writer =
        OrcFile.createWriter(
            new org.apache.hadoop.fs.Path("a"), options.fileSystem(new FilterFileSystem()))) {
      var batch = schema.createRowBatch(1);
      for (long id = 0; id < 20; id++) {
        batch.size = 1;
        ((LongColumnVector) batch.cols[0]).vector[0] = id;
        writer.addRowBatch(batch);
        if (id % 3 == 0) {
          writer.writeIntermediateFooter();
        }
      }
    }
    assertEveryCutHasTheIds(file);
  }

  private static void assertEveryCutHasTheIds(Path file) {
    Reading reading = Reading.of(file);
    String ids =
        IntStream.range(0, 20)
            .mapToObj(id -> id + "\n")
            .collect(Collectors.joining("", "id\n", ""));
    for (int step : new int[] {1, 7, 16, 41, 10_000}) {
      assertThat(reading.csv(cutEvery(reading, step))).as("step %d", step).isEqualTo(ids);
    }
  }

  @Test
  void anEmptyLastRowIsSeenWhereverTheFileIsCut() throws IOException {
    String rows = "id,kg\n1,2\n,\n,\r\n" + "\n".repeat(100);
    Reading padded =
        Reading.of(Files.writeString(folder.resolve("a.csv"), rows)).refusingEmptyEnd();
    Reading full =
        Reading.of(Files.writeString(folder.resolve("b.csv"), rows + "3,4\n")).refusingEmptyEnd();
    for (int step = 1; step < 20; step++) {
      List<FilePiece> pieces = cutEvery(padded, step);
      assertThatThrownBy(() -> padded.csv(pieces)).hasMessageContaining("empty_rows");
      assertThat(full.csv(cutEvery(full, step))).isEqualTo("id,kg\n1,2\n,\n,\n3,4\n");
    }
  }

  @Test
  void csvWithEscapesAndNoHeader() throws IOException {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      boolean quotes = seed % 2 == 0;
      StringBuilder written = new StringBuilder();
      StringBuilder expected = new StringBuilder("a,b\n");
      for (int i = 0; i < 24; i++) {
        String value = "," + field(random).replace('a', '\\');
        String escaped = value.replace("\\", "\\\\");
        written.append(
            quotes
                ? '"' + escaped.replace("\"", "\\\"") + '"'
                : escaped.replace(",", "\\,").replace("\n", "\\n").replace("\r", "\\r"));
        expected.append('"').append(value.replace("\"", "\"\"")).append('"');
        written.append(i % 2 == 0 ? ',' : '\n');
        expected.append(i % 2 == 0 ? ',' : '\n');
      }
      Reading reading =
          Reading.of(
              Files.writeString(folder.resolve("t.csv"), written),
              new TextOptions(false, ",", quotes ? null : "", "\\", List.of(), null, null, null),
              new Field("a", Type.VARCHAR),
              new Field("b", Type.VARCHAR));
      for (int step : new int[] {1, 7, 10_000}) {
        assertThat(reading.csv(cutEvery(reading, step)))
            .as("seed %d, step %d", seed, step)
            .isEqualTo(expected.toString());
      }
    }
  }

  @Test
  void aLargeFileWithLongStretchesInsideAndOutsideQuotes() throws IOException {
    String plain = "1,plain text\n".repeat(250_000);
    String quoted = "2,\"" + "3,looks like a record\n".repeat(80_000) + "\"\n";
    String text = "id,note\n" + plain + quoted + plain + quoted;
    Reading reading = Reading.of(Files.writeString(folder.resolve("t.csv"), text));
    assertThat(reading.csv(cutEvery(reading, 700_001)).equals(text)).isTrue();
  }

  @Test
  void aBadRecordFailsTheScanWhereverTheCutsFall() throws IOException {
    // Seen from just before the short record, the only valid reading is to be inside quotes.
    String head = "a,b\n" + "x,y\n".repeat(1 << 21);
    String text = head + "p,q\nshort\nr,s\"\nt,u\n";
    Reading reading = Reading.of(Files.writeString(folder.resolve("t.csv"), text));
    for (int shift = -1; shift < 12; shift += 2) {
      List<FilePiece> pieces = cutEvery(reading, head.length() + shift);
      assertThatThrownBy(() -> reading.forEach(pieces, _ -> {}))
          .isInstanceOf(JobException.class)
          .hasMessageContainingAll("line " + ((1 << 21) + 3), "1 fields");
    }
  }

  @Test
  void jsonLines() throws IOException {
    for (String lineEnd : LINE_ENDS) {
      String text =
          "\uFEFF{\"a\":\"x\\ny\"}\n\n {\"a\":\"é\"} \n{}\n{\"a\":\"z\"}".replace("\n", lineEnd);
      Reading reading = Reading.of(Files.writeString(folder.resolve("t.jsonl"), text));
      for (int step = 1; step < text.length(); step++) {
        assertThat(reading.csv(cutEvery(reading, step))).isEqualTo("a\n\"x\ny\"\né\n\nz\n");
      }
    }
  }
}
