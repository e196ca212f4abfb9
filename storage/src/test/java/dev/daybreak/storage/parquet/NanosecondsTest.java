package dev.daybreak.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.storage.Reading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times that Parquet stores in nanoseconds. */
class NanosecondsTest {
  private static final int JULIAN_DAY_OF_EPOCH = 2_440_588;
  private static final long MICROS_PER_DAY = 86_400_000_000L;

  @TempDir Path folder;

  private Path write(String column, Map<String, String> marks, int copies, Object... values)
      throws IOException {
    Path file = folder.resolve("a.parquet");
    MessageType schema = MessageTypeParser.parseMessageType("message m { %s; }".formatted(column));
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withType(schema)
            .withExtraMetaData(marks)
            .build()) {
      for (int row = 0; row < copies * values.length; row++) {
        SimpleGroup group = new SimpleGroup(schema);
        if (values[row % values.length] instanceof NanoTime time) {
          group.add(0, time);
        } else {
          group.add(0, (Long) values[row % values.length]);
        }
        writer.write(group);
      }
    }
    return file;
  }

  /** Values that repeat are written with a dictionary. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void anInt96KeepsBothItsNanosecondsAndItsRange(int copies) throws IOException {
    Path file =
        write(
            "optional int96 v",
            Map.of(),
            copies,
            new NanoTime(JULIAN_DAY_OF_EPOCH, 7),
            new NanoTime(JULIAN_DAY_OF_EPOCH - 719_162, 1),
            new NanoTime(JULIAN_DAY_OF_EPOCH + 2_932_896, 86_399_999_999_999L));
    String rows =
        """
        1970-01-01 00:00:00.000000007
        0001-01-01 00:00:00.000000001
        9999-12-31 23:59:59.999999999
        """;
    assertThat(Reading.of(file).csv()).isEqualTo("v\n" + rows.repeat(copies));
  }

  @Test
  void anInt96OfHiveIsTheTimeThatItsWriterWasGiven() throws IOException {
    long onePm = 13 * 3_600_000_000_000L + 7;
    Path file =
        write(
            "optional int96 v",
            Map.of("writer.time.zone", "America/New_York"),
            1,
            new NanoTime(JULIAN_DAY_OF_EPOCH, onePm),
            new NanoTime(JULIAN_DAY_OF_EPOCH + 181, onePm));
    assertThat(Reading.of(file).csv())
        .isEqualTo("v\n1970-01-01 08:00:00.000000007\n1970-07-01 09:00:00.000000007\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"other.version", "org.apache.spark.version"})
  void toSparkALaterInt96MakesNoInstantsOfTheFirstFilesTimes(String writer) throws IOException {
    Files.move(
        write("optional int96 v", Map.of(writer, "3.5.0"), 1, new NanoTime(JULIAN_DAY_OF_EPOCH, 0)),
        folder.resolve("b.parquet"));
    var _ = write("optional int64 v (TIMESTAMP(MICROS,false))", Map.of(), 1, 0L);
    assertThat(Reading.of(folder, TextOptions.NONE.forSpark()).column("v").type().zoned())
        .isFalse();
  }

  @Test
  void toSparkAnyInt96IsAnInstant() throws IOException {
    var onePm = new NanoTime(JULIAN_DAY_OF_EPOCH, 13 * 3_600_000_000_000L);
    Path file = write("optional int96 v", Map.of("writer.time.zone", "America/New_York"), 1, onePm);
    assertThat(Reading.of(file, TextOptions.NONE.forSpark()).csv())
        .isEqualTo("v\n1970-01-01 13:00:00+00\n");
  }

  @Test
  void toSparkAnUnsignedLongHasTwentyDigitsEvenInAList() throws IOException {
    Path file = write("repeated int64 v (INTEGER(64,false))", Map.of(), 1, -1L);
    Reading reading = Reading.of(file, TextOptions.NONE.forSpark());
    assertThat(reading.column("v").type()).isEqualTo(Type.array(Type.decimal(20, 0)));
    assertThat(reading.csv()).contains("18446744073709551615");
  }

  @Test
  void theLastNanosecondIsInfinityOnlyWhereItsWriterMeantThat() throws IOException {
    Path finite =
        write(
            "optional int64 v (TIMESTAMP(NANOS,false))",
            Map.of(),
            1,
            Long.MAX_VALUE,
            -Long.MAX_VALUE);
    assertReadAndCopied(
        finite, "v\n2262-04-11 23:47:16.854775807\n1677-09-21 00:12:43.145224193\n");

    FooterEdits.edit(finite, footer -> footer.setCreated_by("DuckDB version v1.5.1"));
    assertReadAndCopied(finite, "v\ninfinity\n-infinity\n");
  }

  private void assertReadAndCopied(Path file, String rows) throws IOException {
    Reading reading = Reading.of(file);
    assertThat(reading.csv()).isEqualTo(rows);
    byte[] copy = reading.encode(OutputFormat.PARQUET, reading.pieces());
    assertThat(Reading.of(Files.write(folder.resolve("copy.parquet"), copy)).csv()).isEqualTo(rows);
  }

  @Test
  void anInt96ThatWrappedInSparkIsUnwrapped() throws IOException {
    long micros = 9_089_380_393_200_000_000L;
    long wrapped = Long.sum(micros, JULIAN_DAY_OF_EPOCH * MICROS_PER_DAY);
    Path file =
        write(
            "optional int96 v",
            Map.of("org.apache.spark.version", "3.5.1"),
            1,
            new NanoTime((int) (wrapped / MICROS_PER_DAY), wrapped % MICROS_PER_DAY * 1000));
    assertThat(Reading.of(file).csv()).isEqualTo("v\n290000-12-30 23:00:00+00\n");
  }

  @Test
  void aTimeOfDayWithNanosecondsIsRefused() throws IOException {
    Path file = write("optional int64 v (TIME(NANOS,false))", Map.of(), 1, 1000L, 1001L);
    assertThatThrownBy(() -> Reading.of(file).csv())
        .hasMessageContainingAll("a.parquet", "nanoseconds");
  }
}
