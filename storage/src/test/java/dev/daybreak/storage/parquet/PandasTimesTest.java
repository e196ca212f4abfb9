package dev.daybreak.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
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
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times whose meaning the writers of pandas do not put into Parquet's own types. */
class PandasTimesTest {
  private static final String FASTPARQUET = "fastparquet-python version 2025.12.0 (build 0)";

  /** The start of pyarrow's schema for one column of durations, named d. Its unit follows. */
  private static final String DURATIONS =
      "/////3AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAUAAAAEAAUAAgABgAHAAwAAAAQABAAAAAAAAESEAAAABgAAAAEAAAAAAAAAAEAAABkAA";

  private static final String SECONDS = "YACAAGAAYAAAAAAAAA";
  private static final String MILLIS = "AABAAEAAQAAAAAAAAA";

  /** pyarrow's schema for a column d of pandas' periods. Its frequency goes in the gap. */
  private static final String PERIODS =
      "/////xABAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAYAAAAAAASABgACAAGAAcADAAAABAAFAASAAAAAAABAhQAAACwAAAACAAAABAAAAAAAAAAAQAAAGQAAAACAAAATAAAAAQAAADE////HAAAAAQAAAANAAAAcGFuZGFzLnBlcmlvZAAAABQAAABBUlJPVzpleHRlbnNpb246bmFtZQAAAAAIAAwABAAIAAgAAAAcAAAABAAAAA0AAAB7ImZyZXEiOiAi%sJ9AAAAGAAAAEFSUk9XOmV4dGVuc2lvbjptZXRhZGF0YQAAAAAIAAwACAAHAAgAAAAAAAABQAAAAA==";

  @TempDir Path folder;

  private Path holding(String name, long stored) throws IOException {
    try (DuckFiles files = new DuckFiles(folder)) {
      return files.write(name, "SELECT '%d'::BIGINT d".formatted(stored), "FORMAT parquet");
    }
  }

  private Reading written(String writer, String type, long stored) throws IOException {
    Path file = holding("t.parquet", stored);
    FooterEdits.edit(
        file,
        footer -> {
          footer.setCreated_by(writer);
          SchemaElement column = footer.getSchema().get(1);
          column.unsetConverted_type();
          if (type.equals("NANOS")) {
            var nanos = new TimestampType(false, TimeUnit.NANOS(new NanoSeconds()));
            column.setLogicalType(LogicalType.TIMESTAMP(nanos));
          } else {
            column.setConverted_type(ConvertedType.valueOf(type));
          }
        });
    return Reading.of(file);
  }

  @Test
  void fastparquetsTimeIsALengthOfTime() throws IOException {
    Reading reading = written(FASTPARQUET, "TIME_MICROS", 108_000_000_000L);
    assertThat(reading.column("d").type()).isEqualTo(Type.INTERVAL);
    assertThat(reading.csv()).isEqualTo("d\n1 day 06:00:00\n");
    assertThat(written("other", "TIME_MICROS", 1).column("d").type()).isEqualTo(Type.TIME);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NANOS", "TIMESTAMP_MICROS", "TIMESTAMP_MILLIS", "TIME_MICROS"})
  void fastparquetsMissingTimeIsNotReadAsAValue(String type) throws IOException {
    Reading reading = written(FASTPARQUET, type, Long.MIN_VALUE);
    assertThatThrownBy(reading::csv).hasMessageContainingAll("NaT", "has_nulls=True");
  }

  /** fastparquet 2025.12.0 wrote it, with times="int96" and has_nulls=False. */
  @Test
  void norIsItInAnInt96() {
    Path file = Path.of("src/test/resources/fastparquet-int96-nat.parquet");
    assertThatThrownBy(Reading.of(file)::csv).hasMessageContaining("NaT");
  }

  @Test
  void itsLeastIntegerIsAValue() throws IOException {
    assertThat(written(FASTPARQUET, "INT_64", Long.MIN_VALUE).csv())
        .isEqualTo("d\n" + Long.MIN_VALUE + "\n");
  }

  private void writeDuration(String name, long count, String unit) throws IOException {
    var schema = new KeyValue("ARROW:schema").setValue(DURATIONS + unit);
    FooterEdits.edit(holding(name, count), footer -> footer.setKey_value_metadata(List.of(schema)));
  }

  @Test
  void durationsOfOneUnitAreCounts() throws IOException {
    writeDuration("t/a.parquet", 1, SECONDS);
    writeDuration("t/b.parquet", 2, SECONDS);
    holding("t/plain.parquet", 3);
    writeDuration("t/under-a-damaged-schema.parquet", 4, "");
    assertThat(Reading.of(folder.resolve("t")).csv()).isEqualTo("d\n1\n2\n3\n4\n");
  }

  @Test
  void durationsOfTwoUnitsAreNotMixed() throws IOException {
    writeDuration("t/a.parquet", 1, SECONDS);
    writeDuration("t/b.parquet", 1000, MILLIS);
    Path table = folder.resolve("t");
    for (Reading reading :
        List.of(Reading.of(table), Reading.of(table, new Field("d", Type.BIGINT)))) {
      assertThatThrownBy(() -> reading.table().schema().requireUsable("d"))
          .hasMessageContainingAll("seconds in", "a.parquet", "milliseconds in", "b.parquet");
    }
  }

  private void writePeriod(String name, long ordinal, String frequency) throws IOException {
    var schema = new KeyValue("ARROW:schema").setValue(PERIODS.formatted(frequency));
    FooterEdits.edit(
        holding(name, ordinal), footer -> footer.setKey_value_metadata(List.of(schema)));
  }

  @Test
  void periodsOfTwoFrequenciesAreNotMixed() throws IOException {
    writePeriod("t/months.parquet", 683, "TS");
    writePeriod("t/days.parquet", 20_454, "RC");
    var schema = Reading.of(folder.resolve("t")).table().schema();
    assertThatThrownBy(() -> schema.requireUsable("d")).hasMessageContaining("months");
  }

  @Test
  void aUnitBeyondTheSampleIsNotMixedThoughAFilterWouldSkipItsFile() throws IOException {
    writeDuration("t/0.parquet", 1000, MILLIS);
    for (int i = 1; i < 5_000; i++) {
      Files.createLink(folder.resolve("t/%d.parquet".formatted(i)), folder.resolve("t/0.parquet"));
    }
    writeDuration("t/0x.parquet", 1, SECONDS);
    Reading reading = Reading.of(folder.resolve("t"));
    reading.table().schema().requireUsable("d");
    Expr second =
        new Call(
            Function.EQUAL,
            List.of(reading.column("d"), new Literal.Exact(Type.BIGINT, BigInteger.valueOf(1000))),
            Type.BOOLEAN);
    assertThatThrownBy(() -> reading.where(second).csv())
        .hasMessageContainingAll("milliseconds in other files", "0x.parquet");
  }
}
