package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.DuckFiles;
import dev.daybreak.storage.Reading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextFilesTest {
  @TempDir Path folder;

  private Path file(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t.csv", "t.csv.gz", "t.jsonl", "t.jsonl.gz"})
  void readsWhatDuckDbWrote(String name) {
    try (DuckFiles files = new DuckFiles(folder)) {
      files.db.execute("CREATE TABLE t AS " + DuckFiles.everyType(20_000));
      Path parquet = files.write("types.parquet", "FROM t", "FORMAT parquet");
      Field[] declared = Reading.of(parquet).table().schema().columns().toArray(Field[]::new);
      // DuckDB's JSON would hold a wide decimal as a double.
      String rows = "SELECT * REPLACE (wide::VARCHAR AS wide, amount::VARCHAR AS amount) FROM t";
      Path text = files.write(name, rows, name.contains("csv") ? "FORMAT csv" : "FORMAT json");
      Reading reading = Reading.of(text, declared);
      files.assertSame(reading.csv(), "FROM t");
      Literal bound = Literal.of(Type.TINYINT, 100);
      reading.where(Call.of(Function.GREATER, Type.BOOLEAN, reading.column("tiny"), bound));
      files.assertSame(
          reading.select("name", "id").csv(), "SELECT name, id FROM t WHERE tiny > 100");

      Reading inferred =
          Reading.of(text)
              .select("id", "flag", "large", "precise", "day", "clock", "moment", "label");
      files.assertSame(
          inferred.csv(), "SELECT id, flag, large, precise, day, clock, moment, label FROM t");
      assertThat(inferred.columns())
          .contains(
              "flag BOOLEAN",
              "large BIGINT",
              "precise DOUBLE",
              "day DATE",
              "clock TIME",
              "moment TIMESTAMP");
      assertThat(inferred.table().rows()).isBetween(15_000L, 25_000L);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name\n1,a b\n2,\n",
        "\uFEFFid,name\r\n1,a b\r\n2,",
        "id,name\r1,a b\r2,\r",
        "\n \nid;name\n\n1;a b\n  \n2;\n\n",
        "id\tname\n1\ta b\n2\t\n",
        "id, name\n1, a b\n2, \n",
        "id|name\n1|a b\n2|\n",
        "\"id\", \"name\" \n\"1\", \"a b\"\n 2 ,\n"
      })
  void filesAsPeopleSaveThemGiveTheCleanResult(String text) throws IOException {
    Reading reading = Reading.of(file("t.csv", text));
    assertThat(reading.columns()).containsExactly("id BIGINT", "name VARCHAR");
    assertThat(reading.csv()).isEqualTo("id,name\n1,a b\n2,\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "17,a\n18,b\n",
        "Oslo,2.5\nLyon,4\n",
        "Oslo,2.5",
        "Oslo,1\nLyon,\n",
        "-3\n4\n",
        "Oslo,35\nLyon,2019\n",
        "Oslo,1999\nLyon,2004\n",
        "Oslo,2000,2.5\nLyon,35,4.0\n",
        "Oslo,true\nLyon,false\n",
        "\"Oslo\";\"2026-01-31\"\n\"Lyon\";\"2026-02-01 08:00:00\"\n",
        "Oslo,2026-01-31\n",
        "Oslo,00123\nLyon,00456\n",
        "Oslo;1,5\nLyon;2\n",
        "Oslo,3/14/2026\nLyon,3/15/2026\n",
        "Oslo,N/A\nLyon,4\n",
        "Oslo\t\\N\nLyon\tlate\n",
        "ann,Oslo,\nbob,Lyon,late\n",
        "A-1001,Oslo\nA-1002,Lyon\n",
        "ann,ann@example.com\nbob,b@example.com\n"
      })
  void aFirstRecordIsNotTakenForNames(String text) throws IOException {
    Path file = file("t.csv", text);
    assertThatThrownBy(() -> Reading.of(file).csv())
        .hasMessageContaining("line 1: its values make it look like data");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "land,2019,2020\nNorway,5.3,5.4\n",
        "land,2019,2020\nAruba,,\n",
        "hub,2026-01-30,2026-01-31\nOslo,3,4\n",
        "hub,1,2,3\nOslo,7,8,9\n",
        "room,101,102\nAnn,yes,no\n",
        "0,1\n7,8\n",
        "sup,inf\n2,1\n"
      })
  void yearsDatesAndCountsMayNameColumns(String text) throws IOException {
    assertThat(Reading.of(file("t.csv", text)).csv()).isEqualTo(text);
  }

  @Test
  void aHeaderIsJudgedByALongLineBelowIt() throws IOException {
    String text = "note,2019\n" + "x".repeat(1 << 20) + ",%s\n";
    assertThat(Reading.of(file("a.csv", text.formatted(5))).csv()).isEqualTo(text.formatted(5));
    Path headerless = file("b.csv", text.formatted(2020));
    assertThatThrownBy(() -> Reading.of(headerless).csv()).hasMessageContaining("look like data");
  }

  @ParameterizedTest
  @CsvSource({
    "1 -22 9223372036854775807, BIGINT",
    "1 007, VARCHAR",
    "+4412345 1, VARCHAR",
    "1 12345678901234567890, HUGEINT",
    "1.5 9007199254740993, 'DECIMAL(38,1)'",
    "12345678901234567.89, 'DECIMAL(38,2)'",
    "1 2.5 1e-7 0.30000000000000004 NaN, DOUBLE",
    "9.500000000000000000e+00 1.234567890123456700e-25 1.234567890123456700e+25, DOUBLE",
    "1.2345678901234567891e19, VARCHAR",
    "9 \\N 10, BIGINT",
    "3/14/2026 1/2/2026, DATE",
    "3/14/2026 14/3/2026, VARCHAR",
    "1e999, VARCHAR",
    "0x1F, VARCHAR",
    "1_000, VARCHAR",
    "TRUE false, BOOLEAN",
    "t f, VARCHAR",
    "2024-02-29, DATE",
    "2023-02-29, VARCHAR",
    "01/02/2024, VARCHAR",
    "2024-02-29 2024-02-29T01:02:03, TIMESTAMP",
    "2024-02-29T01:02:03.123456789, TIMESTAMP",
    "2024-02-29T01:02:03.1234567891, VARCHAR",
    "2024-02-29 2024-02-29T01:02:03-06:00, TIMESTAMPTZ",
    "2024-02-29T01:02:03Z 2024-02-29T01:02:03.1234560, TIMESTAMPTZ"
  })
  void anInferredTypeKeepsEveryValue(String values, String type) throws IOException {
    Path file = file("t.csv", "v\n" + values.replace(' ', '\n'));
    assertThat(Reading.of(file).columns()).containsExactly("v " + type);
  }

  @ParameterizedTest
  @CsvSource({
    "7, 007",
    "7, 7.5",
    "7, n/a",
    "0.5, 12345678901234567.5",
    "2024-01-01, 2024-01-01 10:00:00"
  })
  void aValueAfterTheSampleIsNeverChanged(String usual, String late) throws IOException {
    String filler = ("x".repeat(999) + "," + usual + "\n").repeat(5000);
    Reading reading = Reading.of(file("t.csv", "pad,v\n" + filler + "x," + late + "\n"));
    assertThatThrownBy(reading::csv)
        .hasMessageContainingAll("t.csv, line 5002, column \"v\"", '"' + late + '"', "Declare");
  }

  static Stream<Arguments> badFiles() {
    return Stream.of(
        bad("t.csv", "Sales report\nid,name\n1,a\n2,b\n", "line 1", "title"),
        bad("t.csv", "Sales report;;\nid;name;x\n1;a;2\n", "line 1", "title"),
        bad("t.csv", "id,name\n1,\"a\nb\"\n2,b,c\n", "line 4", "3 fields, but the header has 2"),
        bad("t.csv", "id,name\n1,\"a\n2,b\n", "line 2", "never closed"),
        bad("t.csv", "id,name\n1,\"a \"b\" c\"\n", "line 2", "text follows a closing quote"),
        bad("t.csv", "id,name\n1,a\n\uFEFFid,name\n2,b\n", "line 3", "repeats the header"),
        bad("t.csv", "kg,net;town\n1,5;Oslo\n", "line 1", "Declare the option delimiter"),
        bad("t.csv", "ann,oslo\nbob,lyon\ncy,oslo\n", "line 1", "\"oslo\" is also a value"),
        bad("t.tsv", "id\ts\n1\t\"Big\" deal\n", "line 2", "option quote as empty"),
        bad("t.tsv", "id\ts\n1\t\"Big\n2\t5\"\n", "line 2", "a quote joins lines"),
        bad("t.tsv", "id\ts\n1\t\"Big\"\n", "line 2", "may be part of the value"),
        bad("t.csv.zst", "id\n1\n", "line 1", "zstd"),
        bad("t.csv.bz2", "id\n1\n", "line 1", "bzip2"),
        Arguments.of("t.csv", Zstd.compress("id\n1\n".getBytes(UTF_8)), "line 1", "end in .zst"),
        bad("t.csv", "17,a\n18,b\n", "line 1", "header=false"),
        bad("t.csv", "2026-01-31,a\n", "line 1", "header=false"),
        bad("t.csv", "id,ID\n1,2\n", "line 1", "twice"),
        bad("t.csv", "id,name\n1," + "x".repeat(3 << 20) + "\n", "line 2", "limit of 2 MiB"),
        bad("t.csv.gz", "id\n1\n", "line 1", "gzip"),
        Arguments.of("t.csv", "id,name\n1,a\n".getBytes(UTF_16), "line 1", "UTF-8"),
        Arguments.of(
            "t.csv", "id,name\n1,é\n".getBytes(ISO_8859_1), "line 2, column \"name\"", "UTF-8"),
        bad("t.jsonl", "{\"a\": 1}\n\n{\"a\": }\n", "line 3", "not valid JSON"),
        bad(
            "t.jsonl",
            "[{\"a\": 1}]\n",
            "line 1",
            "an array, but each line must hold one whole JSON object"),
        bad("t.jsonl", "{\"a\": 1}\n{\n\"a\": 1}\n", "line 2", "one whole JSON object"),
        bad("t.jsonl", "{\"a\": 1} {\"a\": 2}\n", "line 1", "one whole JSON object"),
        bad("t.jsonl", "{\"a\": 1, \"A\": 2}\n", "line 1", "twice"));
  }

  private static Arguments bad(String name, String text, String place, String cause) {
    return Arguments.of(name, text.getBytes(UTF_8), place, cause);
  }

  @ParameterizedTest(name = "{0} {3}")
  @MethodSource("badFiles")
  void badFilesNameThePlaceAndTheCause(String name, byte[] bytes, String place, String cause)
      throws IOException {
    Path file = Files.write(folder.resolve(name), bytes);
    assertThatThrownBy(() -> Reading.of(file).csv())
        .isInstanceOf(JobException.class)
        .hasMessageContainingAll(name + ", " + place, cause);
  }

  @Test
  void aGzipFileThatIsCutShortFails() throws IOException {
    try (DuckFiles files = new DuckFiles(folder)) {
      Path file = files.write("t.csv.gz", "SELECT hash(i) h FROM range(50000) t(i)", "FORMAT csv");
      byte[] whole = Files.readAllBytes(file);
      Files.write(file, Arrays.copyOf(whole, whole.length - 100));
      assertThatThrownBy(() -> Reading.of(file).csv())
          .hasMessageContaining("not a whole gzip file");
    }
  }

  @Test
  void declaredTypesNameTheValueThatDoesNotFit() throws IOException {
    Path file = file("t.csv", "n\n1\n3000000000\n");
    assertThatThrownBy(() -> Reading.of(file, new Field("n", Type.INTEGER)).csv())
        .hasMessageContainingAll("line 3, column \"n\"", "\"3000000000\" is not a INTEGER");
    assertThatThrownBy(() -> Reading.of(file, new Field("m", Type.INTEGER)))
        .hasMessageContaining("none of the declared columns");
  }

  @Test
  void emptyJsonStringsStayStrings() throws IOException {
    assertThat(Reading.of(file("t.jsonl", "{\"a\": \"\"}")).csv()).isEqualTo("a\n\"\"\n");
  }

  @Test
  void jsonKeysMayComeAndGoAndNest() throws IOException {
    String text =
        """
        {"id": "12", "n": 1, "tags": ["a", {"b": null}]}
        {"n": 2.5, "id": "\\u00e9\\n", "late": true, "tags": {}}
        {}
        """;
    Reading reading = Reading.of(file("t.jsonl", text));
    assertThat(reading.columns())
        .containsExactly("id VARCHAR", "n DOUBLE", "tags VARCHAR", "late BOOLEAN");
    assertThat(reading.csv())
        .isEqualTo(
            "id,n,tags,late\n12,1.0,\"[\"\"a\"\", {\"\"b\"\": null}]\",\n\"é\n\",2.5,{},true\n,,,\n");
  }
}
