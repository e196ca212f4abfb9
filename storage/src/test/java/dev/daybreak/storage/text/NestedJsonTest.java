package dev.daybreak.storage.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.Reading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** JSON's arrays and objects as lists, maps and structs. */
class NestedJsonTest {
  @TempDir Path folder;

  /** A file whose column v has these values. They have single quotes in place of double ones. */
  private Path fileOf(String... values) throws IOException {
    return Files.write(
        folder.resolve("t.jsonl"),
        Stream.of(values).map(value -> "{'v': %s}".formatted(value).replace('\'', '"')).toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [1, null]          | [2.5]                   | DOUBLE[]
          []                 | null                    | VARCHAR[]
          {'a': [[]]}        | {'b': '7', 'a': [[true]]} | STRUCT(a BOOLEAN[][], b VARCHAR)
          [1]                | ['x']                   | VARCHAR[]
          [1]                | [true]                  | VARCHAR[]
          {'a': 1, 'b': {}}  | {'b': {}, 'c': [[], 1]} | STRUCT(a BIGINT, b VARCHAR, c VARCHAR[])
          [1]                | '[1]'                   | VARCHAR
          {'a': 1}           | [1]                     | VARCHAR
          {'a': 1}           | {'A': 1}                | VARCHAR
          {}                 | {}                      | VARCHAR
          """)
  void anIrregularPlaceIsText(String one, String other, String type) throws IOException {
    Reading reading = Reading.of(fileOf(one, other));
    assertThat(reading.columns()).containsExactly("v " + type);
    assertThat(reading.csv()).hasLineCount(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"{'a': 1.5}", "{'a': [1]}", "{'a': 1, 'b': 2}"})
  void whatTheSampleMissedIsNotChangedOrDropped(String late) throws IOException {
    var sampled = new Field("v", Type.struct(List.of(new Field("a", Type.BIGINT))));
    assertThatThrownBy(Reading.of(fileOf("{'a': 1}", late)).pinnedWith(sampled)::csv)
        .hasMessageContainingAll("the start of the files", "Declare");
  }

  @Test
  void declaredTypesGiveTheRowsThatDuckDbWrote() {
    try (var files = new DuckFiles(folder)) {
      String rows = DuckFiles.nested(3000);
      List<Field> types =
          Reading.of(files.write("t.parquet", rows, "FORMAT parquet")).table().schema().columns();
      Path json = files.write("t.jsonl", rows, "FORMAT json");
      files.assertSame(Reading.of(json, types.toArray(Field[]::new)).csv(), rows);
    }
  }

  @Test
  void aDeclaredStructTakesItsKeysInAnyOrderAndCaseAndNoOthers() throws IOException {
    Type type = Type.struct(List.of(new Field("a", Type.DATE), new Field("b", Type.VARCHAR)));
    Path file = fileOf("{'B': [1.50], 'c': {}, 'a': '2026-01-31'}", "{}");
    assertThat(Reading.of(file, new Field("v", type)).csv())
        .isEqualTo("v\n\"{'a': 2026-01-31, 'b': '[1.50]'}\"\n\"{'a': NULL, 'b': NULL}\"\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [1]                   | which is no MAP
          {'1': 7}              | which is no INTEGER[]
          {'1': [1.5]}          | is not a INTEGER
          {'x': []}             | is not a BIGINT
          {'1': [], '01': []}   | comes twice
          """)
  void aValueOfAnotherShapeIsRefused(String value, String message) throws IOException {
    var declared = new Field("v", Type.map(Type.BIGINT, Type.array(Type.INTEGER)));
    assertThatThrownBy(Reading.of(fileOf(value), declared)::csv)
        .hasMessageContainingAll("t.jsonl", message);
  }
}
