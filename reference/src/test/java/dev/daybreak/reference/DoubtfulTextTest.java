package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries of text columns that may have been meant as numbers or dates. */
class DoubtfulTextTest {
  private static final String LONG_WORD = "Oslo".repeat(250) + "\n";

  @TempDir Path table;
  @TempDir Path scratch;

  /** Writes the columns id and x. */
  private void write(String name, String... values) throws IOException {
    StringBuilder text = new StringBuilder("id\tx\n");
    for (int i = 0; i < values.length; i++) {
      text.append(i + 1).append('\t').append(values[i]).append('\n');
    }
    Files.writeString(table.resolve(name), text);
  }

  /** The rows, with a space between them. */
  private String run(String sql, Field... declared) throws IOException {
    Path output = scratch.resolve("out.csv");
    Files.deleteIfExists(output);
    Reference.run(
        sql,
        Map.of("t", new TableSpec(table.toString(), null, List.of(declared), List.of())),
        output.toString(),
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults().withPool(1, 1, 64 << 20));
    return String.join(" ", Files.readAllLines(output).stream().skip(1).toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "N/A",
        "NULL",
        "-",
        "#DIV/0!",
        "1,200",
        "1,5",
        "1 200",
        "$12",
        "12%",
        "(5)",
        "+11",
        "007",
        "12 kg",
        "pending",
        "<5",
        "1e999",
        "2026-01-31"
      })
  void oneOddValueAmongNumbersNeverOrdersThemAsText(String odd) throws IOException {
    write("a.tsv", "9", "10");
    write("b.tsv", odd);
    assertThatThrownBy(() -> run("SELECT max(x) FROM t"))
        .hasMessageContainingAll("\"x\"", '"' + odd + '"', "b.tsv", "eclare ");
    assertThat(run("SELECT sum(id) FROM t")).isEqualTo("4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1/2/2026|11/3/2026",
        "3/14/26|11/30/26",
        "3/14/2026|14/3/2026",
        "5-Jan-2026|1-Feb-2026",
        "Jan 5, 2026|Feb 1, 2026",
        "2026-1-5|2026-10-1",
        "3/14/2026 9:05 PM|3/14/2026 10:05 PM",
        "10:00+02|09:00-05",
        "9:05|10:30"
      })
  void datesAndTimesInOtherFormsAreNeverComparedAsText(String a, String b) throws IOException {
    write("a.tsv", a, b);
    for (String sql :
        List.of("SELECT arg_max(id, x) FROM t", "SELECT id FROM t WHERE x = '2026-01-05'")) {
      assertThatThrownBy(() -> run(sql), sql).hasMessageContainingAll(a, "a.tsv");
    }
    assertThat(run("SELECT count(DISTINCT x) FROM t")).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "9|\\N|10|10",
        "9|' '|10|10",
        "3/14/2026|\\N|11/3/2026|2026-11-03",
        "9.500000000000000000e+00|1.234567890123456700e-25|1.050000000000000000e+01|10.5",
        "00123|10001|09999|10001",
        "08:15|23:05|10:30|23:05",
        "NA|EU|AS|NA",
        "A1|B22|C3|C3"
      })
  void whatHasOneReadingIsRead(String a, String b, String c, String max) throws IOException {
    write("a.tsv", a, b, c);
    assertThat(run("SELECT max(x) FROM t")).isEqualTo(max);
  }

  @Test
  void aQueryIsRefusedJustWhereItsAnswerDependsOnTheReading() throws IOException {
    write("a.tsv", "9", "N/A", "10");
    for (String sql :
        List.of(
            "SELECT id FROM t ORDER BY x",
            "SELECT count(*) FROM (SELECT * FROM t ORDER BY x LIMIT 1)",
            "SELECT id FROM t WHERE x > '5'",
            "SELECT id FROM t WHERE x IS NULL",
            "SELECT count(x) FROM t",
            "SELECT median(x) FROM t",
            "SELECT sum(x) FROM t",
            "SELECT id FROM t WHERE x > 5",
            "SELECT coalesce(x, '0') FROM t",
            "SELECT max(nullif(x, 'N/A')) FROM t",
            "SELECT x, count(*) FROM t GROUP BY ROLLUP (x)",
            "SELECT rank() OVER (ORDER BY trim(x)) FROM t",
            "SELECT max(x) OVER () FROM t",
            "SELECT min(y) FROM (SELECT lag(x) OVER (ORDER BY id) y FROM t)",
            "SELECT count(*) FROM t a JOIN t b USING (x)",
            "WITH w AS (SELECT '1' y UNION ALL SELECT x FROM t) SELECT max(a.y) FROM w a, w b")) {
      assertThatThrownBy(() -> run(sql), sql).hasMessageContaining("null_text=N/A");
    }
    assertThat(run("SELECT * FROM t")).isEqualTo("1,9 2,N/A 3,10");
    assertThat(run("SELECT max(TRY_CAST(x AS INT)) FROM t")).isEqualTo("10");
    assertThat(run("SELECT max(nullif(x, 'N/A')::INT) FROM t")).isEqualTo("10");
    assertThat(run("SELECT sum(x::INT) FROM t WHERE x <> 'N/A'")).isEqualTo("19");
    assertThat(run("SELECT max(x) FROM t", new Field("x", Type.VARCHAR))).isEqualTo("N/A");
  }

  @Test
  void codesThatAreMostlyDigitsMayStillBeKeys() throws IOException {
    write("a.tsv", "536365", "C536379", "536365");
    assertThat(run("SELECT x, count(*) FROM t GROUP BY x")).isEqualTo("536365,2 C536379,1");
    assertThat(run("SELECT count(*) FROM t a JOIN t b USING (x) WHERE x = '536365'"))
        .isEqualTo("4");
  }

  @Test
  void aDumpedNullAmongWordsIsNotCountedAsOne() throws IOException {
    write("a.tsv", "ann", "\\N");
    assertThatThrownBy(() -> run("SELECT count(x) FROM t")).hasMessageContaining("null_text=\\N");
  }

  @Test
  void aDumpWithDeclaredTypesMustSayWhatItsWordsMean() throws IOException {
    Files.writeString(table.resolve("a.tsv"), "n\ts\n1\t\\N\n\\N\tann\n");
    Field[] declared = {new Field("n", Type.BIGINT), new Field("s", Type.VARCHAR)};
    assertThat(run("SELECT count(n) FROM t", declared)).isEqualTo("1");
    assertThatThrownBy(() -> run("SELECT count(s) FROM t", declared))
        .hasMessageContaining("null_text=\\N");
  }

  @Test
  void betweenSemicolonsAPointMayGroupThousands() throws IOException {
    Files.writeString(table.resolve("a.csv"), "id;x\n1;7\n2;1.200\n");
    assertThatThrownBy(() -> run("SELECT sum(x) FROM t"))
        .hasMessageContainingAll("1.200", "decimal_mark");
    Files.writeString(table.resolve("b.csv"), "id;x\n3;0.300\n");
    assertThat(run("SELECT sum(x) FROM t")).isEqualTo("8.5");
  }

  @Test
  void aNumberOfTwoReadingsIsNotComparedWithASum() throws IOException {
    Files.writeString(table.resolve("a.csv"), "id;x\n1;7\n2;1.200\n");
    assertThatThrownBy(() -> run("SELECT id FROM t WHERE x = (SELECT sum(id) * 400 FROM t)"))
        .hasMessageContainingAll("1.200", "decimal_mark");
  }

  @Test
  void aSpreadsheetsTotalIsNotAddedToItself() throws IOException {
    Path file = Files.writeString(table.resolve("a.csv"), "firm,x\nEni,1.5\nBP,2\nTotal,4\n");
    assertThat(run("SELECT sum(x) FROM t")).isEqualTo("7.5");
    Files.writeString(file, "town,x\nOslo,1.5\nBern,\nLyon,2\nTotal,3.50\n");
    assertThatThrownBy(() -> run("SELECT sum(x) FROM t"))
        .hasMessageContainingAll("line 5", "total");
  }

  @Test
  void noStarDropsAKeyThatComesAfterTheSample() throws IOException {
    String filler = "{\"id\": 1, \"pad\": \"%s\"}\n".formatted("y".repeat(999)).repeat(6000);
    Files.writeString(table.resolve("a.jsonl"), filler + "{\"id\": 1, \"late\": 2}\n");
    for (String star : List.of("*", "* EXCLUDE (pad)", "t.* REPLACE ('' AS pad)")) {
      assertThatThrownBy(() -> run("WITH w AS (SELECT %s FROM t) FROM w".formatted(star)), star)
          .hasMessageContaining("\"late\"");
    }
    assertThat(run("SELECT sum(id) FROM t")).isEqualTo("6001");
  }

  @Test
  void aKeyBeyondTheSampleIsNotTakenForAnotherOfItsName() throws IOException {
    String filler = "{\"id\": 1, \"pad\": \"%s\"}\n".formatted("y".repeat(999)).repeat(6000);
    Files.writeString(table.resolve("a.jsonl"), filler + "{\"id\": 1, \"Late\": 2}\n");
    for (String sql :
        List.of(
            "SELECT count(*) FROM range(5) r(%1$s) WHERE %1$s IN (SELECT %1$s FROM t)",
            "SELECT count(*) FROM range(5) t(%1$s) WHERE EXISTS (FROM (FROM t) t WHERE t.%1$s < 9)",
            "SELECT count(*) * 5 FROM (SELECT id AS %1$s FROM t GROUP BY %1$s)",
            "SELECT max(%1$s) FROM (SELECT id + 4 AS %1$s FROM t WHERE %1$s > 2)")) {
      assertThatThrownBy(() -> run(sql.formatted("late")), sql).hasMessageContaining("\"Late\"");
      assertThat(run(sql.formatted("other"))).isEqualTo("5");
    }
    assertThat(run("SELECT sum(id) AS late FROM t ORDER BY late")).isEqualTo("6001");
    assertThat(run("SELECT count(*) FROM range(5) r(late) WHERE EXISTS (FROM t WHERE id = r.late)"))
        .isEqualTo("1");
  }

  @Test
  void jsonNumbersBesideStrings() throws IOException {
    Files.writeString(table.resolve("a.jsonl"), "{\"x\": \"7\"}\n{\"x\": \"8\"}\n{\"x\": \"9\"}\n");
    assertThat(run("SELECT max(x) FROM t")).isEqualTo("9");
    Files.writeString(table.resolve("b.jsonl"), "{\"x\": 10}\n");
    assertThatThrownBy(() -> run("SELECT max(x) FROM t"))
        .hasMessageContainingAll("\"7\"", "a.jsonl");
    assertThat(run("SELECT max(x) FROM t", new Field("x", Type.BIGINT))).isEqualTo("10");
  }

  @Test
  void aColumnThatIsEmptyInTheSampleIsReadButNotOrdered() throws IOException {
    String filler = ("y".repeat(999) + ",\n").repeat(5000);
    Files.writeString(table.resolve("a.csv"), "pad,x\n" + filler + "y,9\ny,10\n");
    assertThatThrownBy(() -> run("SELECT max(x) FROM t")).hasMessageContaining("Declare");
    assertThat(run("SELECT count(x), max(x::INT) FROM t")).isEqualTo("2,10");
  }

  @Test
  void aFileWithAHeaderAloneChangesNoType() throws IOException {
    write("a.tsv");
    assertThat(run("SELECT count(*), sum(id) FROM t WHERE x > 5")).isEqualTo("0,");
    write("b.tsv", "9", "10");
    assertThat(run("SELECT max(x) FROM t")).isEqualTo("10");
  }

  @ParameterizedTest
  @CsvSource({"version, 22.10", "appVersion, 22.10", "os_release, 22.10", "conversion, 22.1"})
  void aColumnThatIsNamedForVersionsKeepsItsLastZero(String name, String read) throws IOException {
    Files.writeString(table.resolve("a.csv"), "id,%s\n1,22.04\n2,22.10\n".formatted(name));
    assertThat(run("SELECT %s FROM t WHERE id = 2".formatted(name))).isEqualTo(read);
  }

  @ParameterizedTest
  @CsvSource({"x, 1.9, true", "version, 22.04, true", "x, 1.05, false", "x, 2.50, false"})
  void aVersionBeyondTheSampleKeepsItsZeroOrFails(String name, String usual, boolean fails)
      throws IOException {
    String rows = (usual + "," + LONG_WORD).repeat(5000);
    Files.writeString(table.resolve("a.csv"), name + ",note\n" + rows + "1.10,late\n");
    String sql = "SELECT %s FROM t WHERE note = 'late'".formatted(name);
    if (fails) {
      assertThatThrownBy(() -> run(sql)).hasMessageContainingAll("a.csv", "\"1.10\"", "VARCHAR");
    } else {
      assertThat(run(sql)).isEqualTo("1.1");
    }
    assertThat(run(sql, new Field(name, Type.VARCHAR), new Field("note", Type.VARCHAR)))
        .isEqualTo("1.10");
  }

  @Test
  void aFirstLineOfPlainWordsIsAHeaderOnlyIfSomethingNamesIt() throws IOException {
    Files.writeString(table.resolve("a.csv"), "Oslo,Norway\nLyon,France\n");
    for (String sql : List.of("SELECT count(*) FROM t", "FROM t", "SELECT a FROM t u(a, b)")) {
      assertThatThrownBy(() -> run(sql), sql)
          .hasMessageContainingAll("a.csv", "Oslo,Norway", "header=false");
    }
    assertThat(run("SELECT * FROM t ORDER BY oslo")).isEqualTo("Lyon,France");
    Files.copy(table.resolve("a.csv"), table.resolve("b.csv"));
    assertThat(run("SELECT count(*) FROM t")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"City,Land", "town,land", "TOWN,LAND", "Home_town,Land", "K,V"})
  void aFirstLineThatLooksLikeNamesIsAHeader(String header) throws IOException {
    Files.writeString(table.resolve("a.csv"), header + "\nLyon,France\n");
    assertThat(run("FROM t")).isEqualTo("Lyon,France");
  }

  @Test
  void versionsThatAreOneNumberStayApart() throws IOException {
    write("a.tsv", "1.1", "1.9");
    write("b.tsv", "1.10");
    assertThat(run("SELECT x FROM t")).isEqualTo("1.1 1.10 1.9");
    for (String sql : List.of("SELECT DISTINCT x FROM t", "SELECT sum(x) FROM t")) {
      assertThatThrownBy(() -> run(sql), sql)
          .hasMessageContainingAll("\"1.10\"", "\"1.1\"", "b.tsv", "eclare ");
    }
    assertThat(run("SELECT count(DISTINCT x) FROM t", new Field("x", Type.VARCHAR))).isEqualTo("3");

    write("c.tsv", "1.05");
    assertThat(run("SELECT count(DISTINCT x) FROM t")).isEqualTo("3");
  }

  @ParameterizedTest
  @CsvSource({"1.9, 1.10", "2.0, 1.10", "3.7, 3.20", "4711, 12e3", "1E5, 20E4"})
  void whatMayBeAVersionOrACodeKeepsItsSpelling(String first, String second) throws IOException {
    write("a.tsv", first);
    write("b.tsv", second);
    assertThat(run("SELECT x FROM t").split(" ", -1)).containsExactlyInAnyOrder(first, second);
    assertThatThrownBy(() -> run("SELECT max(x) FROM t")).hasMessageContaining("Declare");
  }

  @ParameterizedTest
  @CsvSource({"1.10, 2.50, 2.5", "7.50, 12.5, 12.5", "0.5, 12e3, 12000.0", "7, 1e+05, 100000.0"})
  void pricesAndMeasurementsAreNumbers(String first, String second, String max) throws IOException {
    write("a.tsv", first, second);
    assertThat(run("SELECT max(x) FROM t")).isEqualTo(max);
  }

  @Test
  void aCodeAfterTheSampleIsNoInteger() throws IOException {
    Files.writeString(table.resolve("a.csv"), "id,x\n" + "1,4711\n".repeat(700_000) + "2,12e3\n");
    assertThatThrownBy(() -> run("SELECT max(x) FROM t")).hasMessageContaining("12e3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"(2 rows)\n", "\n(2 rows affected)\n", "(2 rows)\n\n", "2 rows selected."})
  void aShellsCountOfRowsIsNoRow(String footer) throws IOException {
    Files.writeString(table.resolve("a.csv"), "city\nOslo\nLyon\n" + footer);
    assertThatThrownBy(() -> run("SELECT count(*) FROM t")).hasMessageContaining("counts the rows");
    Files.writeString(table.resolve("a.csv"), "city\n" + LONG_WORD.repeat(5000) + footer);
    assertThatThrownBy(() -> run("SELECT count(*) FROM t")).hasMessageContaining("counts the rows");
  }

  @Test
  void aTotalBeyondTheSampleIsNoRow() throws IOException {
    String rows = "n,city\n" + ("2," + LONG_WORD).repeat(5000);
    Files.writeString(table.resolve("a.csv"), rows + "10000,Total\n");
    assertThatThrownBy(() -> run("SELECT sum(n) FROM t"))
        .hasMessageContainingAll("line 5002", "is the total");
    Files.writeString(table.resolve("a.csv"), rows + "7,Total\n");
    assertThat(run("SELECT sum(n) FROM t")).isEqualTo("10007");
  }

  @Test
  void textBesideADateIsADate() throws IOException {
    write("a.tsv", "2026-01-31");
    assertThat(
            run(
                "SELECT x = '2026-01-31 08:00:00', x < '2026-01-31 08:00:00', x IN ('2026-01-31 08:00:00'), x = '2026-01-31 00:00:00', x BETWEEN '2026-01-31 08:00:00' AND '2026-02-01' FROM t"))
        .isEqualTo("true,false,true,true,true");
    write("a.tsv", "2026-01-31", "2026-01-31 08:00:00");
    assertThat(
            run("SELECT count(*) FROM t WHERE x = DATE '2026-01-31'", new Field("x", Type.VARCHAR)))
        .isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t WHERE x = 9007199254740992e0",
        "t WHERE x IN (1e0, 9007199254740992e0)",
        "t WHERE x BETWEEN 1e0 AND 9007199254740992e0",
        "t JOIN (SELECT x::DOUBLE d FROM t) ON x = d",
        "t WHERE x IN (SELECT x::DOUBLE FROM t)"
      })
  void anIntegerIsNotRoundedToMatchADouble(String from) throws IOException {
    write("a.tsv", "9007199254740992");
    assertThat(run("SELECT count(*) FROM " + from)).isEqualTo("1");
    write("a.tsv", "9007199254740993");
    assertThatThrownBy(() -> run("SELECT count(*) FROM " + from)).hasMessageContaining("2^53");
    assertThat(run("SELECT count(*) FROM t WHERE x > 1e3")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "2026.01.31 | 2026.02.01 | x = '2026-02-01' | x = '2026.02.01'",
        "2026.01.31 | 2026.02.01 | x BETWEEN '2026-02-01' AND '2026-12-31' | x >= '2026.02'",
        "2026.01.31 | 2026.02.01 | x IN ('n/a', '2026.2.1') | x IN ('n/a', '2026.02.01')",
        "2026.01.31 | 2026.02.01 | x = DATE '2026-02-01'::VARCHAR | replace(x, '.', '-') = '2026-02-01'",
        "2026.01.31 | 2026.02.01 | x IN (SELECT '2026-02-01') | x = (SELECT max(x) FROM t)",
        "2026.01.31 | 2026.02.01 | (SELECT max(x) FROM t) > '20260101' | substr(x, 6, 2) = '02'",
        "2026.01.31 08:00 | 2026.02.01 09:00 | x >= '2026-02-01' | x >= '2026.02.01'",
        "2026.01.31 | 2026.02.01 | trim(x) <= '2026-12-31' | trim(x) >= '2026.02'",
        "2026.01.31 00:00 | 2026.02.01 00:00 | x = '2026.02.01' | x = '2026.02.01 00:00'",
        "09:30 | 12:00 | x >= '12:00:00' | x >= '12:00'",
        "09:30 | 12:00 | coalesce(x, '00:00') > '9:45' | x::TIME > '9:45'",
        "09:30 | 12:00 | x > '9' | x > '10'"
      })
  void datesAndTimesOfOneShapeMeetNoOtherShape(
      String first, String second, String refused, String answered) throws IOException {
    write("a.tsv", first, second);
    assertThatThrownBy(() -> run("SELECT id FROM t WHERE " + refused))
        .hasMessageContainingAll("\"x\"", first, "another way");
    assertThat(run("SELECT id FROM t WHERE " + answered)).isEqualTo("2");
    assertThat(run("SELECT x FROM t GROUP BY x ORDER BY x DESC")).isEqualTo(second + " " + first);
  }

  @Test
  void foldersOfOneShapeMeetNoOtherShape() throws IOException {
    Files.createDirectory(table.resolve("day=2026.02.01"));
    write("day=2026.02.01/a.tsv", "a");
    assertThatThrownBy(() -> run("SELECT id FROM t WHERE day = '2026-02-01'"))
        .hasMessageContaining("another way");
    assertThat(run("SELECT id FROM t WHERE day = '2026.02.01'")).isEqualTo("1");
  }
}
