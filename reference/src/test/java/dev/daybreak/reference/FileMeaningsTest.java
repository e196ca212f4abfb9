package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.sql.syntax.Language;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the values of text files mean: whatever else a query does, and in each dialect. */
class FileMeaningsTest extends TextTableTests {
  private static final String RECORDS =
      """
      {"id": 1, "tags": ["ab", "c"], "n": [10, 2], "p": {"a": 1, "b": "x"}, "items": [{"sku": 7, "more": {}}], "codes": [12, "3a"], \
      "scan": {"seen": "2026-01-31T08:00:00Z", "days": ["2026-01-31"], "kg": "9", "at": "09:30"}}
      {"id": 2, "tags": ["a"], "n": [9], "p": {"b": "x", "a": 1}, "items": [{"sku": 8}, {"sku": 9, "more": {}}], "codes": [5], \
      "scan": {"seen": "2026-01-31T18:00:00Z", "days": [], "kg": 10, "at": "18:00"}}
      """;

  /** More than a sample of one file. */
  private static final int MANY = 120_000;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, tags[1], len(tags) FROM t WHERE 'a' IN tags",
        "SELECT id, list_sort(n)::VARCHAR = '[9]' FROM t ORDER BY n DESC",
        "SELECT count(DISTINCT p) FROM t WHERE p.b = 'x'",
        "SELECT sum(len(items)), max(items[1].sku), sum(len(codes)), sum(codes[1]::INT) FROM t",
        "SELECT scan.days[1] + 1 FROM t WHERE id = 1",
        "SELECT p.*, count(*) FROM t GROUP BY p.a, p.b"
      })
  void nestedJsonIsReadAsDuckDbReadsIt(String sql) throws IOException {
    assertAsInDuckDb(write("a.jsonl", RECORDS), sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM t WHERE scan.seen < '2026-01-31 12:00:00'",
        "SELECT count(*) FROM t WHERE scan.seen BETWEEN '2026-01-31 00:00:00' AND '2026-01-31 23:59:59'",
        "SELECT day(max(scan.seen + INTERVAL 1 DAY)) FROM t"
      })
  void aNestedTimeInUtcIsATimestampAsInDuckDb(String sql) throws IOException {
    Path file = write("a.jsonl", RECORDS);
    assertAsInDuckDb(file, sql.replace("scan.seen", "scan.seen::TIMESTAMP"));
    assertAsInDuckDb(file, sql);
  }

  @Test
  void sparksDialectComparesFoldersWithOffsetsAsText() throws IOException {
    write("run=2026-01-14T00%3A00%3A00%2B00%3A00/a.csv", "n\n1\n");
    write("run=2026-01-15T00%3A00%3A00%2B00%3A00/a.csv", "n\n2\n");
    String sql = "SELECT n, run = '2026-01-14T00:00:00+00:00', run > '2026-01-15' FROM t";
    assertThat(run(Language.SPARK, sql)).isEqualTo("1,true,false 2,false,true");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT sum(len(tags)) FROM t WHERE tags LIKE '%a%' | declare the table with
          SELECT tags[1] FROM t WHERE tags LIKE '%a%' | declare the table with
          SELECT tags[1:2] FROM t WHERE tags LIKE '%a%' | declare the table with
          SELECT id FROM t WHERE tags LIKE '%a%' AND 'a' IN tags | declare the table with
          SELECT id FROM t WHERE n LIKE '%9%' ORDER BY n | declare the table with
          SELECT count(DISTINCT p) FROM t WHERE p LIKE '%x%' | declare the table with
          SELECT max(scan.kg) FROM t | scan.kg
          SELECT list_max(codes) FROM t | codes.element
          SELECT id FROM t WHERE scan.at < '09:30:00' | written in another way
          """)
  void aUseThatDependsOnAGuessIsRefused(String sql, String reason) throws IOException {
    write("a.jsonl", RECORDS);
    assertThatThrownBy(() -> run(sql)).hasMessageContaining(reason);
  }

  @Test
  void aListAfterASampleOfNullsIsNotCountedAsText() throws IOException {
    write(
        "a.jsonl",
        "{\"id\": 0, \"note\": \"nothing to report\", \"tags\": null}\n".repeat(MANY)
            + "{\"id\": 1, \"tags\": [\"a\", \"b\"]}\n");
    assertThatThrownBy(() -> run("SELECT sum(len(tags)) FROM t")).hasMessageContaining("Declare");
    assertThat(run("SELECT tags ->> 1 FROM t WHERE id = 1")).isEqualTo("b");
  }

  @Test
  void aLateFieldFailsJustTheQueriesThatWouldHaveUsedIt() throws IOException {
    write(
        "a.jsonl",
        "{\"id\": 0, \"p\": {\"a\": 1, \"b\": 2}, \"r\": {\"a\": 1}}\n".repeat(MANY)
            + "{\"id\": 1, \"p\": {\"a\": 1, \"b\": 2, \"c\": 3}, \"r\": {\"a\": 1, \"z\": 2}}\n");
    for (String sql :
        List.of(
            "SELECT p FROM t",
            "SELECT p.* FROM t",
            "SELECT p.* EXCLUDE (a) FROM t",
            "SELECT unnest(p) FROM t",
            "SELECT struct_insert(p, z := 1) FROM t",
            "SELECT p FROM t UNION ALL SELECT {a: 0.5, b: 0}",
            "SELECT sum((p::STRUCT(a INTEGER, c INTEGER)).c) FROM t",
            "SELECT sum(p.c) FROM (SELECT p FROM t UNION ALL SELECT {a: 0, b: 0, c: 10})")) {
      assertThatThrownBy(() -> run(sql), "%s", sql).hasMessageContaining("has a key \"c\"");
    }
    assertThat(run("SELECT sum(p.a + p.b), count(*) FROM t WHERE r IS NOT NULL"))
        .isEqualTo(3 * (MANY + 1) + "," + (MANY + 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "list_max(list(kg))",
        "list_sort(list(kg))",
        "(max({kg: kg, id: id})).id",
        "list_count(list(kg))",
        "max([kg][1])",
        "max(({a: [kg]}).a[1])",
        "list_filter(list(kg), lambda x: x > '9')",
        "list_distinct(list(kg))",
        "count(DISTINCT {kg: kg})"
      })
  void doubtfulTextStaysSoWithinANestedValue(String value) throws IOException {
    write("a.csv", "id,kg\n1,9\n2,10\n3,N/A\n4,200\n");
    assertThatThrownBy(() -> run("SELECT " + value + " FROM t")).hasMessageContaining("null_text");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "max(len([kg, kg]))|2",
        "len(list(id))|4",
        "max(({kg: kg, id: id}).id)|4",
        "list_max(list_transform(list(kg), lambda x: TRY_CAST(x AS INT)))|200"
      })
  void aUseOfANestedValueThatNoDoubtTouchesIsAnswered(String value, String answer)
      throws IOException {
    write("a.csv", "id,kg\n1,9\n2,10\n3,N/A\n4,200\n");
    assertThat(run("SELECT " + value + " FROM t")).isEqualTo(answer);
  }

  /** The answers are those of Spark 4.1. */
  @Test
  void sparksDialectKeepsJsonStringsAndOrdersKeysByName() throws IOException {
    write(
        "a.json",
        """
        {"paid": "2026-01-31T23:30:00-06:00", "id": 1, "at": {"lon": 10.7, "lat": 59.9, "on": "2026-01-31T08:00:00Z"}}
        """);
    assertThat(run(Language.SPARK, "SELECT substr(paid, 1, 10), at.* FROM t"))
        .isEqualTo("2026-01-31,59.9,10.7,2026-01-31T08:00:00Z");
    assertThat(run(Language.SPARK, "SELECT * EXCEPT (at) FROM t"))
        .isEqualTo("1,2026-01-31T23:30:00-06:00");
  }

  @Test
  void sparksDialectReadsFoldersAsSparkDoes() throws IOException {
    write("name=NULL/month=01/a.csv", "n\n1\n");
    write("name=Lee/month=10/a.csv", "n\n2\n");
    assertThat(run(Language.SPARK, "SELECT month, month = '1', month >= '9' FROM t"))
        .isEqualTo("1,true,false 10,false,true");
    assertThatThrownBy(() -> run(Language.SPARK, "SELECT count(name) FROM t"))
        .hasMessageContaining("name=NULL");
    assertThat(run("SELECT count(name), min(month) FROM t")).isEqualTo("1,01");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "true;false | string",
        "2026-01-01 | date",
        "2026/01/01 | string",
        "2026-02-30 | string",
        "2026-01-01 10:00:00.5 | timestamp",
        "2026-01-01 10:00:00.123 | string",
        "2026-01-01 10:00 | string",
        "2026-01-01T10:00:00 | string",
        "2026-01-01 10:00:00+02 | string",
        "2026-01-01;2026-01-02 10:00:00 | timestamp",
        "1.50 | double",
        ".5 | double",
        "1;1.5 | double",
        "NaN | double",
        "inf | string",
        "1e3 | decimal(4,0)",
        "9223372036854775807 | bigint",
        "5000000000;1.5 | string",
        "12345678901234567890123;1 | decimal(23,0)"
      })
  void foldersHaveSparksTypesInItsDialect(String values, String type) throws IOException {
    for (String value : values.split(";", -1)) {
      write("c=" + value.replace("/", "%2F") + "/a.csv", "n\n1\n");
    }
    assertThat(
            run(
                Language.SPARK,
                "SELECT DISTINCT typeof(c) = '%s', hash(c) IS NULL FROM t".formatted(type)))
        .isEqualTo("true,false");
  }

  @Test
  void aFoldersTimeIsInTheZoneOfSparksSession() throws IOException {
    write("h=2026-01-01 10%3A00%3A00/a.csv", "n\n1\n");
    write("h=2026-01-01 11%3A00%3A00/a.csv", "n\n2\n");
    String sql =
        "SET TIME ZONE 'Asia/Tokyo'; SELECT unix_timestamp(h) FROM t WHERE h < '2026-01-01 11:00:00'";
    assertThat(run(Language.SPARK, sql)).isEqualTo("1767229200");
  }

  @Test
  void twoBackslashesThatMayStandForOneNeedTheEscape() throws IOException {
    write("part-00000.csv", "id,path\n1,\"C:\\\\scans, old\"\n");
    String sql = "SELECT length(path) FROM t WHERE id = 1";
    for (Language dialect : List.of(Language.DUCKDB, Language.SPARK)) {
      assertThatThrownBy(() -> run(dialect, sql)).hasMessageContaining("option escape");
    }
    assertThat(run("SELECT id FROM t")).isEqualTo("1");
    write("part-00001.csv", "id,path\n2,\"a 5\"\" pipe\"\n");
    assertThat(run(sql)).isEqualTo("14");
    write("part-00001.csv", "id,path\n2,\"a 5\\\" pipe, bent\"\n");
    assertThat(run(sql)).isEqualTo("13");
    options = TextOptions.NONE.withEscape("\\");
    Files.delete(table.resolve("part-00001.csv"));
    assertThat(run(sql)).isEqualTo("13");
  }

  @Test
  void oneFilesEscapeIsNotForcedOnAFileThatHasNone() throws IOException {
    write("b.csv", "id,s\n2,\"\\\\nas\\scans, old\"\n");
    assertThat(run("SELECT length(s) FROM t")).isEqualTo("16");
    write("a.csv", "id,s\n1,\"say \\\"hi\\\", ok\"\n");
    assertThatThrownBy(() -> run("SELECT length(s) FROM t"))
        .hasMessageContainingAll("a.csv", "b.csv", "escape");
  }

  @Test
  void nestedStringsThatTheEngineKeepsAreText() throws IOException {
    write(
        "a.json",
        """
        {"app": {"v": "1.10", "us": "01/02/2026", "due": "2026-01-02"}}
        {"app": {"v": "1.9", "us": "03/04/2026", "due": ""}}
        """);
    assertThat(run(Language.SPARK, "SELECT count(DISTINCT app.v), max(app.us) FROM t"))
        .isEqualTo("2,03/04/2026");
    assertThat(run("SELECT count(app.due), max(app.due) FROM t")).isEqualTo("2,2026-01-02");
  }

  @Test
  void aStringAmongObjectsIsNoJson() throws IOException {
    write("a.jsonl", "{\"w\": {\"q\": 1}}\n{\"w\": \"none\"}\n{\"w\": \"{\\\"q\\\": 5}\"}\n");
    assertThatThrownBy(() -> run("SELECT max(w ->> 'q') FROM t")).hasMessageContaining("TRY");
    assertThat(run("SELECT max(TRY(w ->> 'q')), count_if(w = 'none') FROM t")).isEqualTo("1,1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT string(t.x)",
        "SELECT max(string(t.x * u.id / u.id)) FROM t u WHERE u.x = t.x AND u.id <= t.id",
        "SELECT string(e) FROM explode(array(t.x)) AS u(e)",
        "SELECT max(string(u.x)) FROM t u, t w WHERE string(u.x) = string(t.x) AND w.id = t.id + 0",
        "SELECT s FROM (SELECT string(t.x * 1) AS s UNION ALL SELECT 'z') ORDER BY s LIMIT 1"
      })
  void aZeroKeepsItsSignInACorrelatedSubquery(String subquery) throws IOException {
    write("a.csv", "id,x\n1,-0.0\n2,1.5\n3,0.0\n");
    String shown = run(Language.SPARK, "SELECT (%s) FROM t ORDER BY id".formatted(subquery));
    assertThat(shown).isEqualTo("-0.0 1.5 0.0");
  }

  @Test
  void anEmptyStringMeansTheSameInAColumnAndInAField() throws IOException {
    write(
        "a.json",
        """
        {"kg": 9, "due": "2026-01-02", "p": {"kg": 9, "all": [9, ""], "due": "2026-01-02"}}
        {"kg": "", "due": "", "p": {"kg": "", "all": [], "due": ""}}
        {"kg": 10, "due": "2026-01-03", "p": {"kg": 10, "all": [10], "due": "2026-01-03"}}
        """);
    assertThat(
            run(
                Language.SPARK,
                "SELECT max(kg), count(kg), max(p.kg), count(p.kg), max(array_max(p.all)) FROM t"))
        .isEqualTo("10,2,10,2,10");
  }

  @Test
  void anEmptyStringKeepsAColumnOfDatesText() throws IOException {
    write("a.json", "{\"due\": \"2026-01-02\"}\n{\"due\": \"\"}\n");
    assertThat(run("SELECT count(due), max(due) FROM t")).isEqualTo("2,2026-01-02");
  }

  @Test
  void toSparkAnEmptyStringIsNullAmongNestedValuesAndASpaceIsText() throws IOException {
    write(
        "a.json",
        """
        {"x": {"a": 1}, "p": {"x": [2], "kg": 10}}
        {"x": "", "p": {"x": "", "kg": " "}}
        """);
    assertThat(run(Language.SPARK, "SELECT count(x), count(p.x), count(p.kg) FROM t"))
        .isEqualTo("1,1,2");
    assertThat(run(Language.SPARK, "SELECT max(x.a), max(p.x[0]) FROM t")).isEqualTo("1,2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [1, "", 3] | v IS NULL
          [{"k": 1}, ""] | v IS NULL
          [[1, ""], [2]] | v IS NULL
          {"b": 1, "v": [true, ""], "y": 5} | v.v IS NULL AND v.b + v.y = 6
          [{"k": 1, "m": 1}, {"k": "", "m": 2}] | v[1].k IS NULL AND v[1].m = 2
          [["x", ""], [], null] | v[0][1] = '' AND size(v) = 3
          """)
  void toSparkAnEmptyStringMakesItsArrayNull(String value, String fact) throws IOException {
    write("a.json", "{\"v\": %s}\n".formatted(value));
    assertThat(run(Language.SPARK, "SELECT %s AS holds FROM t".formatted(fact))).isEqualTo("true");
  }

  @Test
  void aColumnsTimeWithAnOffsetHasTheDayOfUtc() throws IOException {
    write("a.json", "{\"v\": \"2026-01-14T23:00:00-05:00\"}\n");
    assertThat(run("SELECT v::DATE FROM t")).isEqualTo("2026-01-15");
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "0, 20479", "0, 20480", "1, 20480", "31, 0", "32, 0", "32, 5"})
  void aStrayValueHidesKeysOnlyWhereDuckDbSamplesIt(int filesBefore, int recordsBefore)
      throws IOException {
    String form = "{\"w\": %s, \"p\": {\"w\": %1$s}, \"l\": [%1$s]}\n";
    for (String usual : List.of("\"{\\\"a\\\": 1}\"", "\"[1.50]\"", "null")) {
      for (String stray : List.of("0", "true", "{\"a\": 2}", "[3]")) {
        for (int i = 0; i < filesBefore; i++) {
          write("%02d.json".formatted(i), form.formatted(usual));
        }
        write(
            "99.json",
            form.formatted(usual).repeat(recordsBefore)
                + form.formatted(stray)
                + form.formatted("\"{\\\"a\\\": 4}\""));
        if (!usual.equals("null") || recordsBefore != 20479) { // DuckDB fails there.
          assertAsInDuckDb(
              table.resolve("*.json"),
              """
              SELECT count(w ->> 'a'), count(p.w ->> 'a'), count(l[1] ->> 'a'), count(w ->> 0),
                count(DISTINCT w ->> '$'), sum(length(p.w ->> '$')) FROM t""");
        }
      }
    }
  }

  @Test
  void aLateNumberAmongStringsOfJsonHidesNoKeys() throws IOException {
    write("a.json", "{\"body\": \"{\\\"a\\\": 1}\"}\n".repeat(30_000) + "{\"body\": 0}\n");
    assertThat(run("SELECT count(body ->> 'a') FROM t")).isEqualTo("30000");
  }
}
