package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.sql.syntax.Language;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that a statement defines by their paths. The rows are those of Spark 4.1. */
class PathTablesTest extends TextTableTests {
  private String spark(String sql) throws IOException {
    return run(Language.SPARK, sql.replace("$D", table.toString()));
  }

  private String view(String definition, String items) throws IOException {
    return spark("CREATE TEMPORARY VIEW v %s; SELECT %s FROM v".formatted(definition, items));
  }

  @Test
  void csvHasOnlyStringsAndNoHeaderUnlessItIsTold() throws IOException {
    write("a.csv", "id, hub,,ID\n01, Oslo,\"\",2\n\n");
    assertThat(spark("SELECT _c0, length(_c1), _c2 FROM csv.`$D`")).isEqualTo("01,5, id,4,");
    assertThat(
            view(
                "USING csv OPTIONS (path '$D', header true)",
                "id0, length(` hub`), _c2, typeof(ID3)"))
        .isEqualTo("01,5,,string");
    assertThat(view("USING csv OPTIONS (path '$D', header true, inferSchema true)", "ID3 / 4"))
        .isEqualTo("0.5");
  }

  @Test
  void aJsonFileMayBeOneArrayOverManyLines() throws IOException {
    String definition = "USING json OPTIONS (path '$D', multiLine true)";
    write("a.json", "[\n {\"a\": \"],\\\"\",\n  \"b\": [1,\n 2]},\n {\"a\": \"x\"}\n]");
    write("b.json", "{\n\"a\": \"y\"\n}\n");
    assertThat(view(definition, "count(*), sum(length(a)), max(b[1])")).isEqualTo("3,5,2");
    write("b.json", "[{\"a\": \"y\"},");
    assertThatThrownBy(() -> view(definition, "*")).hasMessageContaining("ends within");
  }

  @Test
  void aLenientReadFollowsQuotesOverLines() throws IOException {
    write("a.csv", "\"a\r\nb\",c\r\n\"x\\\"\r\n,y\",1,extra\r\n5\" pipe,2\r\nshort\r\n");
    String definition =
        "USING csv OPTIONS (path '$D', header true, multiLine true, mode 'PERMISSIVE')";
    assertThat(view(definition, "count(*), count(c), sum(length(`a\nb`)) AS n"))
        .isEqualTo("3,2,17");
  }

  @Test
  void plainLinesAreReadAsFromCsvReadsThem() throws IOException {
    var random = new Random(1);
    List<List<String>> spellings =
        List.of(
            List.of("1", "-70", "+4", "", "1.0", "3000000000"),
            List.of("é", "\"a,b\"", "", "\"\"", "a long text of words", "a\"b", "x,extra"),
            List.of("1.25", "-0.5", "", "1.005", "1e1", "123456"),
            List.of("0.1", "-0", "", "1e3", "NaN"),
            List.of("true", "FALSE", "", "yes"),
            List.of("2026-01-02", "2026-1-2", "", "2026-02-30"),
            List.of("2026-01-02 03:04:05", "2026-01-02T03:04:05.5+02:00", "", "noon"));
    for (int file = 0; file < 300; file++) {
      write(
          file + ".csv",
          spellings.stream()
              .map(each -> each.get(random.nextInt(random.nextInt(4) == 0 ? each.size() : 3)))
              .collect(Collectors.joining(",", "", "\n")));
    }
    String columns = "n INT, s STRING, d DECIMAL(5,2), f FLOAT, b BOOLEAN, day DATE, t TIMESTAMP";
    String digest = "count(*), sum(hash(%s))";
    assertThat(
            view(
                "(" + columns + ") USING csv OPTIONS (path '$D', mode 'PERMISSIVE')",
                digest.formatted("to_json(struct(*))")))
        .startsWith("300,")
        .isEqualTo(
            view(
                "USING text OPTIONS (path '$D')",
                digest.formatted("to_json(from_csv(value, '" + columns + "'))")));
  }

  @Test
  void typesAreInferredAsSparkDoes() throws IOException {
    write("a.csv", "007,1,1,,2020-01-02,N/A\n8,3000000000,1.5,,2020-01-02 03:04:05,4\n");
    assertThat(
            view(
                "USING csv OPTIONS (path '$D', inferSchema true)",
                "DISTINCT typeof(_c0), typeof(_c1), typeof(_c2), typeof(_c3), typeof(_c4), typeof(_c5)"))
        .isEqualTo("int,bigint,double,string,timestamp,string");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", mode 'PERMISSIVE'"})
  void declaredColumnsGoByPosition(String more) throws IOException {
    write("day=01/a.csv", "b|a\r\n1|\"x\\\"|y\"\r\nNA|\"\"\r\n");
    assertThat(
            view(
                "(a INT, b STRING) USING csv OPTIONS (path '$D', header true, sep '|', nullValue 'NA'%s)"
                    .formatted(more),
                "a, length(b), day"))
        .isEqualTo("1,4,1 ,0,1");
    assertThat(
            view(
                "(a INT, b STRING) USING csv OPTIONS (path '$D', header true, sep '|'%s)"
                    .formatted(more),
                "count(*)"))
        .isEqualTo("2");
  }

  @Test
  void aBadRecordFailsTheJobUnlessItIsSetAside() throws IOException {
    write("a.csv", "1,31.01.2026\n# note\n2\nx,01.02.2026\n4,02.02.2026,more\n");
    String csv =
        "(id INT, d DATE%s) USING csv OPTIONS (path '$D', comment '#', dateFormat 'dd.MM.yyyy'%s)";
    assertThatThrownBy(() -> view(csv.formatted("", ""), "*"))
        .hasMessageContainingAll("a.csv, line 3", "DROPMALFORMED");
    assertThat(view(csv.formatted("", ", mode 'dropMalformed'"), "*")).isEqualTo("1,2026-01-31");
    assertThat(
            view(csv.formatted(", _corrupt_record STRING", ""), "id, d, length(_corrupt_record)"))
        .isEqualTo("1,2026-01-31, 2,,1 4,2026-02-02,17 ,2026-02-01,12");
  }

  @Test
  void theTypesOfDirtyJsonAreInferredFromEveryLine() throws IOException {
    write("a.json", "{'b': 1}\n[INFO] up\n".repeat(3) + "{\"b\": 1}\n".repeat(5000));
    write("b.json", "{\"b\": 2.5, \"a\": {\"x\": []}}\n7\n");
    String definition = "USING json OPTIONS (path '$D', mode '%s')";
    assertThat(
            view(definition.formatted("DROPMALFORMED"), "count(*), sum(b), any_value(typeof(a.x))"))
        .isEqualTo("5004,5005.5,array<string>");
    assertThat(view(definition.formatted("PERMISSIVE"), "count(*), count(b), max(_corrupt_record)"))
        .isEqualTo("5008,5004,[INFO] up");
    write("c.json", " [{\"b\": 1, \"c\": \"],\"}, {\"b\": 4}]\n[]\n[1]\n");
    assertThat(view(definition.formatted("PERMISSIVE"), "count(*), sum(b), max(length(c))"))
        .isEqualTo("5011,5010.5,2");
    assertThatThrownBy(() -> view("(c INT) " + definition.formatted("PERMISSIVE"), "c"))
        .hasMessageContainingAll("c.json, line 1", "only a line that is one object");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", mode 'PERMISSIVE'", ", multiLine true"})
  void jsonThatIsReadAsAStringKeepsItsSpelling(String more) throws IOException {
    String json = "(n STRING, p STRING) USING json OPTIONS (path '$D'%s)".formatted(more);
    for (String id : List.of("\"id\"", "\"\\u0069d\"")) {
      write("a.json", "{%s: 1, \"n\": 1.50, \"p\": [ 1e3 ]}".formatted(id));
      assertThat(view(json, "*")).isEqualTo("1.50,[ 1e3 ]");
    }
  }

  @Test
  void aModeSetsNothingAsideInAFileOfOneText() throws IOException {
    write("a.json", "[{\"id\": 1,\n \"d\": \"31.01.2026\"},\n {\"id\": 2.5}]");
    String json =
        "USING json OPTIONS (path '$D', multiLine true, mode 'PERMISSIVE', dateFormat 'dd.MM.yyyy')";
    assertThat(view(json, "*")).isEqualTo("31.01.2026,1.0 ,2.5");
    assertThat(view("(d DATE) " + json, "max(d)")).isEqualTo("2026-01-31");
    assertThatThrownBy(() -> view("(id INT) " + json, "*")).hasMessageContaining("multiLine");
  }

  @Test
  void anObjectThatNeverHasAKeyIsLeftOut() throws IOException {
    write(
        "a.json",
        """
        {"id":1,"e":{},"p":{"a":1,"e":{}},"l":[{}],"n":{"m":{}},"q":{"z":null}}
        {"id":2,"e":null,"l":[],"big":[12345678901234567890,1],"q":{"\\u0079":""}}
        """);
    assertThat(spark("SELECT DISTINCT replace(typeof(struct(*)), ',', ' ') t FROM json.`$D`"))
        .isEqualTo(
            "struct<big:array<decimal(20 0)> id:bigint p:struct<a:bigint> q:struct<y:string z:string>>");
    for (int file = 0; file < 2_050; file++) {
      write("many/" + file + ".json", "{\"id\": 1, \"e\": {}}");
    }
    assertThat(spark("SELECT sum(id) FROM json.`$D/many`")).isEqualTo("2050");
    assertThatThrownBy(() -> spark("SELECT * FROM json.`$D/many`"))
        .hasMessageContaining("an object with no keys");
  }

  @Test
  void theLargestFileGivesTheHeaderAndAnotherOneCountsAsValues() throws IOException {
    write("a.csv", "id,kg\n1,20\n");
    write("b.csv", "kg,id\n40,3\n50,4\n");
    String csv = "USING csv OPTIONS (path '$D', header true, inferSchema true, multiLine %s)";
    assertThat(view(csv.formatted(false), "kg, typeof(id)"))
        .isEqualTo("1,string 40,string 50,string");
    assertThat(view(csv.formatted(true), "id, typeof(id)")).isEqualTo("1,int 40,int 50,int");
  }

  @Test
  void besideAModeTheTypesOfCsvComeFromEveryFile() throws IOException {
    for (int file = 0; file < 200; file++) {
      write(file + ".csv", file == 199 ? "2.5\n" : "1\n");
    }
    assertThat(
            view("USING csv OPTIONS (path '$D', inferSchema true, mode 'PERMISSIVE')", "sum(_c0)"))
        .isEqualTo("201.5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      7::INT | TINYINT;BIGINT;DOUBLE;DECIMAL(10,0);DECIMAL(12,2) | BOOLEAN;FLOAT;DECIMAL(9,0);STRING
      7::BIGINT | DECIMAL(20,0) | INT;DOUBLE;DECIMAL(19,0);STRING
      7::FLOAT | DOUBLE | INT;DECIMAL(30,4)
      7::DOUBLE | DOUBLE | FLOAT;BIGINT;STRING
      7::DECIMAL(5,2) | DECIMAL(6,3);DECIMAL(30,4) | DECIMAL(4,2);DECIMAL(5,1);FLOAT
      '7' | BINARY | INT;DATE
      DATE '2026-01-02' | TIMESTAMP_NTZ | TIMESTAMP;STRING
      TIMESTAMP '2026-01-02 03:04:05' | TIMESTAMP_NTZ | DATE;STRING
      """)
  void aDeclaredTypeOnlyWidensParquets(String value, String read, String refused)
      throws IOException {
    write(
        Language.SPARK,
        "SELECT x, array(x) xs FROM (SELECT %s x)".formatted(value),
        table.resolve("a.parquet"));
    String parquet = "(x %1$s, xs ARRAY<%1$s>) USING parquet OPTIONS (path '$D')";
    for (String type : read.split(";", -1)) {
      assertThat(view(parquet.formatted(type), "x = xs[0]")).as(type).isEqualTo("true");
    }
    for (String type : refused.split(";", -1)) {
      for (String column : List.of("x", "xs")) {
        assertThatThrownBy(() -> view(parquet.formatted(type), "hash(" + column + ")"))
            .hasMessageContaining("cannot become");
      }
    }
  }

  @Test
  void aLineMayBeAnArrayOfObjects() throws IOException {
    write("a.json", " [{\"a\": \"],\\\"\", \"b\": [1, 2]} , {\"a\": \"x\"}]\n[]\n{\"a\": \"y\"}");
    String query = "SELECT count(*), sum(length(a)), max(b[1]) FROM json.`$D`";
    assertThat(spark(query)).isEqualTo("3,5,2");
    for (String line : List.of("[{}, {}", "[INFO] up", "[1]", "[{}] 1", "[{} {}]")) {
      write("b.json", line);
      assertThatThrownBy(() -> spark(query)).hasMessageContaining("b.json");
    }
  }

  @Test
  void reflectOnlyCodesUrls() throws IOException {
    assertThat(
            spark(
                "SELECT reflect('java.net.URLDecoder', 'decode', 'a+%C3%A9', 'utf-8'), try_reflect('java.net.URLDecoder', 'decode', '%z', 'UTF-8') b"))
        .isEqualTo("a é,");
    assertThatThrownBy(() -> spark("SELECT reflect('java.lang.System', 'getenv', 'HOME')"))
        .hasMessageContaining("no code of its own");
  }

  @Test
  void aRepeatedHeaderSaysNothingOfTypes() throws IOException {
    write("a.csv", ",id\n0,9\n,id\n1,10\n");
    assertThat(
            view(
                "USING csv OPTIONS (path '$D', header true, inferSchema true, mode 'PERMISSIVE')",
                "max(id), count(*)"))
        .isEqualTo("10,3");
  }

  @Test
  void aLateKeyOrFractionCounts() throws IOException {
    write(
        "j/a.json",
        "{\"kg\": 1, \"note\": \"one of many\"}\n".repeat(200_000) + "{\"kg\": 2.5, \"late\": 7}");
    assertThat(spark("SELECT sum(kg), max(late) FROM json.`$D/j`")).isEqualTo("200002.5,7");
  }

  @Test
  void filesHaveTimesAndCanBeChosenByThem() throws IOException {
    for (int day : new int[] {1, 2, 3}) {
      Files.setLastModifiedTime(
          write(day + ".csv", day + "\n"),
          FileTime.from(Instant.parse("2020-01-0%dT00:00:00Z".formatted(day))));
    }
    assertThat(
            view(
                "USING csv OPTIONS (path '$D', modifiedAfter '2020-01-01T09:00:00', modifiedBefore '2020-01-03T08:00:00', timeZone 'Asia/Tokyo')",
                "_c0"))
        .isEqualTo("2");
    assertThat(spark("SELECT _c0, day(_metadata.file_modification_time) FROM csv.`$D`"))
        .isEqualTo("1,1 2,2 3,3");
  }

  @Test
  void aKeyThatNoFileHasIsNull() throws IOException {
    write("a.json", "{\"id\": 1, \"p\": {\"a\": 1, \"b\": \"x\"}}\n");
    String json =
        "(id INT, p STRUCT<a INT, b STRING>, carrier STRING) USING json OPTIONS (path '$D'%s)";
    assertThat(view(json.formatted(""), "id, p.b, carrier")).isEqualTo("1,x,");
    write("b.json", "{\"id\": \"two\", \"carrier\": \"c\"}\n{\"id\": 3, \"p\n");
    assertThatThrownBy(() -> view(json.formatted(""), "id")).hasMessageContaining("b.json");
    assertThat(view(json.formatted(", mode 'DROPMALFORMED'"), "id, p.b, carrier"))
        .isEqualTo("1,x,");
    assertThat(view(json.formatted(", mode 'PERMISSIVE'"), "count(*), max(carrier)"))
        .isEqualTo("3,c");
  }

  @Test
  void theQuickReadersTakeValuesAsSparksDo() throws IOException {
    write("c/a.csv", " \"x\",2026-01-31 08:00:00.123456789\n");
    assertThat(view("(s STRING, t TIMESTAMP_NTZ) USING csv OPTIONS (path '$D/c')", "length(s), t"))
        .isEqualTo("4,2026-01-31 08:00:00.123456");
    write("j/a.json", "{\"ID\": 1, \"p\": {\"A\": 2, \"b\": 3}}\n");
    assertThat(view("(id INT, p STRUCT<a INT, b INT>) USING json OPTIONS (path '$D/j')", "id, p.*"))
        .isEqualTo(",,3");
  }

  @Test
  void optionsShapeTheInferredColumnsOfJson() throws IOException {
    write("a.json", "{\"n\": 1.10, \"none\": null, \"p\": {\"e\": [], \"ok\": true}}");
    assertThat(
            view(
                "USING json OPTIONS (path '$D', primitivesAsString true, dropFieldIfAllNull true)",
                "n, typeof(p), length(to_json(struct(*)))"))
        .isEqualTo("1.10,struct<ok:string>,30");
  }

  @Test
  void headersAreCheckedIfTheSchemaIsNotEnforced() throws IOException {
    write("a.csv", "ID,kg\n1,2\n");
    String csv = "(id INT, kg INT) USING csv OPTIONS (path '$D', header true, enforceSchema false)";
    assertThat(view(csv, "*")).isEqualTo("1,2");
    write("b.csv", "kg,id\n3,4\n");
    assertThatThrownBy(() -> view(csv, "*")).hasMessageContainingAll("b.csv", "enforceSchema");
  }

  @Test
  void textHasEachLine() throws IOException {
    write("app.log", "one\r\n\r\n \"two\", 2\rthree");
    assertThat(spark("SELECT length(value) FROM text.`$D`")).isEqualTo("0 3 5 9");
    assertThat(spark("SELECT count(*) FROM text.`$D/app.log`")).isEqualTo("4");
    assertThat(view("USING text OPTIONS (path '$D', wholetext true)", "length(value)"))
        .isEqualTo("22");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      SELECT _c0, _metadata.file_name, v._metadata.file_size FROM v | 1,a%20b.csv,4 2,a%20b.csv,4 3,c.csv,2
      SELECT replace(input_file_name(), '$D', ''), count(*) FROM v GROUP BY 1 | file:///a%20b.csv,2 file:///c.csv,1
      SELECT replace(_metadata.file_path, '$D', '') FROM (SELECT _c0 + 1 n FROM v WHERE _c0 > 2) | file:/c.csv
      SELECT count(*) FROM v WHERE _metadata.file_name = 'c.csv' AND _metadata IS NOT NULL | 1
      SELECT a._metadata.file_size, b._metadata.file_size FROM v a JOIN v b ON a._c0 = b._c0 + 1 | 2,4 4,4
      SELECT sum(_metadata.file_size) FROM (TABLE v UNION ALL TABLE v) | 20
      SELECT _metadata FROM (SELECT 7 AS _metadata FROM v LIMIT 1) | 7
      """)
  void aRowKnowsItsFile(String query, String rows) throws IOException {
    write("a b.csv", "1\n2\n");
    write("c.csv", "3\n");
    assertThat(spark("CREATE TEMPORARY VIEW v USING csv OPTIONS (path '$D');" + query))
        .isEqualTo(rows);
    assertThatThrownBy(
            () -> spark("SELECT input_file_name() FROM (SELECT DISTINCT * FROM csv.`$D`)"))
        .hasMessageContaining("before they are grouped");
  }

  @Test
  void foldersCountAsInSpark() throws IOException {
    write("p/day=1/hub=a/x.csv", "1\n");
    write("p/day=2/hub=b/x.csv", "2\n");
    write("q/x.csv", "3\n");
    write("q/y.txt", "4\n");
    write("q/old/x.csv", "5\n");
    assertThat(spark("SELECT * FROM csv.`$D/p/day=*`")).isEqualTo("1,a 2,b");
    assertThat(view("USING csv OPTIONS (path '$D/p/day=2', basePath '$D/p')", "*"))
        .isEqualTo("2,2,b");
    assertThatThrownBy(() -> spark("TABLE csv.`$D`"))
        .hasMessageContaining("beside the partition folders");
    assertThat(spark("SELECT * FROM csv.`file://$D/q/`")).isEqualTo("3 4");
    assertThat(
            view(
                "USING csv OPTIONS (path '$D', recursiveFileLookup true, pathGlobFilter '*.csv')",
                "*"))
        .isEqualTo("1 2 3 5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      USING csv OPTIONS (path '$D', hedaer true) | hedaer
      USING json OPTIONS (path '$D', header true) | header
      USING csv OPTIONS (path '$D', encoding 'UTF-16') | UTF-16
      USING json OPTIONS (path '$D', mode 'DROPMALFORMED') | Declare the columns
      USING jdbc OPTIONS (path '$D') | JDBC
      USING csv OPTIONS (header true) | one path
      (a ARRAY<INT>) USING csv OPTIONS (path '$D') | array<int>
      USING csv OPTIONS (path '$D/none') | There is no file
      """)
  void whatIsNotObeyedIsRefusedByName(String definition, String name) throws IOException {
    write("a.csv", "1\n");
    assertThatThrownBy(() -> view(definition, "*")).hasMessageContaining(name);
  }
}
