package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import dev.daybreak.testkit.KnownIssue;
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

/**
 * Text that has more than one reading gives the right answer, or a refusal that names the cause.
 */
class MisreadTextTest {
  private static final TextOptions HEADERLESS = options(false, null, null);

  @TempDir Path table;
  @TempDir Path scratch;
  private TextOptions options = TextOptions.NONE;
  private List<Field> declared = List.of();
  private List<Field> partitions = List.of();

  private static TextOptions options(Boolean header, String delimiter, String decimalMark) {
    return new TextOptions(header, delimiter, null, null, List.of(), null, decimalMark, null);
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(table.resolve(name).getParent());
    Files.writeString(table.resolve(name), text.replace("\\n", "\n"));
  }

  private void writeParquet(String name, String query) throws IOException {
    Files.createDirectories(table.resolve(name).getParent());
    try (DuckDb db = DuckDb.open()) {
      db.execute("COPY (%s) TO %s".formatted(query, DuckDb.quote(table.resolve(name))));
    }
  }

  /** So many files that the odd one is not examined. */
  private void writeUnexamined(String usual, String odd) throws IOException {
    for (int i = 0; i < 4100; i++) {
      write("%04d.csv".formatted(i), i == 1 ? odd : usual);
    }
  }

  /** The rows, with a space between them. */
  private String run(String sql) throws IOException {
    Path output = scratch.resolve("out.csv");
    Files.deleteIfExists(output);
    Reference.run(
        sql,
        Map.of("t", new TableSpec(table.toString(), null, declared, partitions, options)),
        output.toString(),
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults().withPool(1, 1, 64 << 20));
    return String.join(" ", Files.readAllLines(output).stream().skip(1).toList());
  }

  private void assertRefused(String sql, String cause) {
    assertThatThrownBy(() -> run(sql)).isInstanceOf(JobException.class).hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"31/01/26", "1/2/26", "26-01-05", "31-01-26 08:00:00"})
  void aYearOfTwoDigitsIsNoDate(String date) throws IOException {
    write("a.csv", "id,d\n1," + date + "\n");
    assertRefused("SELECT d::DATE FROM t", date);
    assertThat(run("SELECT TRY_CAST(d AS DATE) IS NULL FROM t")).isEqualTo("true");
    declared = List.of(new Field("d", Type.TIMESTAMP));
    assertRefused("FROM t", "year");
  }

  @Test
  void aPartOfOneRecordIsNotSplitByTheWrongDelimiter() throws IOException {
    options = HEADERLESS;
    write("0.csv", "Lyon;4\nRome;1,5\n");
    write("1.csv", "Oslo;2,5\n");
    assertRefused("FROM t", "delimiter");

    write("1.csv", "Oslo;2,5,0\n");
    declared = List.of(new Field("city", Type.VARCHAR), new Field("kg", Type.VARCHAR));
    assertThat(run("SELECT city FROM t")).isEqualTo("Lyon Oslo Rome");
  }

  @Test
  void sparksEscapeLetsNoOtherDelimiterWin() throws IOException {
    options = HEADERLESS;
    write("a.csv", "cy,\"say \\\"hi\\\" a|b\"\ndi,c|d\n");
    assertRefused("SELECT column0 FROM t", "delimiter");
  }

  @Test
  void partsWithNoHeaderAreOfOneWidth() throws IOException {
    options = HEADERLESS;
    write("0.csv", "1,Oslo,2\n");
    write("1.csv", "\n");
    assertThat(run("SELECT sum(column2) FROM t")).isEqualTo("2");
    write("2.csv", "2,5\n");
    assertRefused("SELECT sum(column2) FROM t", "2 fields");
  }

  @Test
  void aColumnWhoseTypesDisagreeHindersOnlyItsOwnQueries() throws IOException {
    writeParquet("a.parquet", "SELECT 1 id, DATE '2026-01-01' x");
    write("b.csv", "id,x\n2,9\n3,10\n");
    assertThat(run("SELECT id FROM t")).isEqualTo("1 2 3");
    assertRefused("SELECT max(x) FROM t", "Declare");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Oslo;2,5\\nLyon;4\\nTotal;6,5|,",
        "Oslo;2,5\\nLyon;4\\nTotal;6,5|",
        "Oslo;1.200\\nLyon;4\\nTotal;1.204|,",
        "Oslo;1,200\\nLyon;4\\nTotal;1,204|",
        "Oslo;   2\\nLyon;  40\\nTotal;  42|",
        "Oslo;2\\nBern;\\N\\nLyon;4\\nTotal;6|",
        "Oslo;5\\nTotal;5|",
        "Oslo;2\\nLyon;4\\nSumme;6|",
        "Oslo;2\\nLyon;4\\nTotal Result;6|",
        "Oslo;2\\nOslo Result;2\\nLyon;4\\nLyon Result;4\\nTotal Result;6|",
        "Oslo;2\\nLyon;4\\nGesamtergebnis;6|",
        "Oslo;2\\nLyon;4\\nTotal général;6|",
        "Oslo;3.33\\nLyon;3.33\\nRome;3.33\\nTotal;10.00|",
        "Oslo;5\\nOslo;1\\nOslo Total;6\\nLyon;2\\nLyon Total;2\\nGrand Total;8|",
        "Oslo;5\\nSubtotal;5\\nLyon;2\\nSubtotal;2\\nTotal;7|",
        "Oslo;2\\nBern;N/A\\nLyon;4\\nTotal;6|",
        "Oslo;2\\nLyon;4\\nTotal;6\\n;\\n;|"
      })
  void aLastRowOfTotalsIsFoundHoweverAmountsAreWritten(String rows, String mark)
      throws IOException {
    options = options(null, null, mark);
    write("a.csv", "city;kg\n" + rows + "\n");
    assertRefused("SELECT count(*) FROM t", "total of the rows above");
  }

  @Test
  void aPointBesideDecimalCommasMayGroupThousands() throws IOException {
    write("a.csv", "scans\tcharge\n1.200\t4,55\n9\t2\n35.000\t1.900,05\n");
    assertRefused("SELECT sum(scans) FROM t", "decimal_mark");
    options = options(null, null, ",");
    assertThat(run("SELECT sum(scans) FROM t")).isEqualTo("36209");

    options = options(null, null, null);
    write("a.csv", "kg\tstops\n1.250\t4,5\n9\t1,2,3\n");
    assertThat(run("SELECT sum(kg) FROM t")).isEqualTo("10.25");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "100|4,55",
        "20000|4,55",
        "0|4,55 €",
        "0|€4,55",
        "0|1 200,50 EUR",
        "0|12,5%",
        "0|4,5 kg"
      })
  void decimalCommasAreSeenInLateRowsAndBeforeAUnit(int emptyRows, String discount)
      throws IOException {
    String rows =
        "discount,n\n" + ",1.200\n".repeat(emptyRows) + "\"%s\",1.200\n".formatted(discount);
    write("a.csv", "discount,n\n\"4,55\",1.200\n");
    assertRefused("SELECT sum(n) FROM t", "decimal_mark");
    write("a.csv", rows);
    assertRefused("SELECT sum(n) FROM t", "decimal_mark");
  }

  @ParameterizedTest
  @ValueSource(strings = {",", "\t"})
  void decimalCommasAreSeenBeyondTheSample(String delimiter) throws IOException {
    String rows = ("discount|n\n" + "|1.500\n".repeat(800_000)).replace("|", delimiter);
    String late = (delimiter.equals(",") ? "\"4,55\"" : "4,55") + delimiter + "800\n";
    write("a.csv", rows + late);
    assertRefused("SELECT sum(n) FROM t", "decimal_mark");
    assertThat(run("SELECT count(discount) FROM t")).isEqualTo("1");
    options = options(null, null, ".");
    assertThat(run("SELECT sum(n) FROM t")).isEqualTo("1200800.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"discount,n\n\"4,55\",1.500\n", "discount;n\n4;1.500\n"})
  void decimalCommasAreSeenInAFileThatIsNotExamined(String odd) throws IOException {
    writeUnexamined("discount,n\n,1.500\n", odd);
    assertRefused("SELECT sum(n) FROM t", "decimal_mark");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        ",0.500|4,55|1200000.5",
        "\"wet, torn\",|4,55|1200000.0",
        ",|Oslo, Norway|1200000.0"
      })
  void notEveryLateCommaCastsDoubtOnAPoint(String first, String late, String sum)
      throws IOException {
    write("a.csv", "note,kg\n%s\n%s\"%s\",\n".formatted(first, ",1.500\n".repeat(800_000), late));
    assertThat(run("SELECT sum(kg) FROM t")).isEqualTo(sum);
  }

  @Test
  void aLateStandInAmongPaddedIdsIsNotTheGreatest() throws IOException {
    write("a.csv", "x\n00001\n" + "00002\n".repeat(900_000) + "N/A\n");
    assertRefused("SELECT max(x) FROM t", "a.csv, line 900003, column \"x\": \"N/A\"");
    options = new TextOptions(null, null, null, null, List.of("N/A"), null, null, null);
    assertThat(run("SELECT max(x) FROM t")).isEqualTo("00002");
  }

  @ParameterizedTest
  @CsvSource({"00002, 00003, -", "007, 1234, null", "1/2/2026, 3/4/2026, 0000-00-00"})
  void aLateStandInIsNotCounted(String first, String usual, String late) throws IOException {
    String rows = "id,x\n1,%s\n".formatted(first) + "2,%s\n".formatted(usual).repeat(700_000);
    write("a.csv", rows + "3," + late + "\n");
    assertRefused("SELECT count(x) FROM t", "null_text=" + late);
    assertRefused("SELECT id FROM t WHERE x IS NULL", "null_text=" + late);
    assertThat(run("SELECT x FROM t WHERE id = 3")).isEqualTo(late);
    assertThat(run("SELECT id FROM t WHERE x = '%s'".formatted(first))).isEqualTo("1");
    assertThat(run("SELECT count(nullif(x, '%s')) FROM t".formatted(late))).isEqualTo("700001");
    declared = List.of(new Field("x", Type.VARCHAR));
    assertThat(run("SELECT count(x) FROM t")).isEqualTo("700002");
  }

  @ParameterizedTest
  @CsvSource({"00001, 00002, K1A 0B1", "404, found, unknown", "EU, US, NA", ",, none"})
  void otherLateWordsAreValues(String first, String usual, String late) throws IOException {
    String rows = "id,x\n1,%s\n".formatted(first) + "22,%s\n".formatted(usual).repeat(1_200_000);
    write("a.csv", rows.replace("null", "") + "3," + late + "\n");
    assertThat(run("SELECT count(x) FILTER (id = 3) FROM t")).isEqualTo("1");
  }

  /** Only a number beside them makes JSON strings of digits anything but text. */
  @ParameterizedTest
  @ValueSource(ints = {1, 400_000})
  void jsonStringsAreOrderedAlikeWithinTheSampleAndAfterIt(int count) throws IOException {
    String rows = "{\"x\": \"00001\"}\n" + "{\"x\": \"99999\"}\n".repeat(count);
    write("a.jsonl", rows + "{\"x\": \"100000\"}\n{\"x\": \"\"}\n{\"x\": null}\n");
    assertThat(run("SELECT max(x) FROM t")).isEqualTo("99999");
    write("a.jsonl", rows + "{\"x\": 100000}\n");
    assertRefused("SELECT max(x) FROM t", "VARCHAR");
    assertThat(run("SELECT max(x::INT), count(DISTINCT x) FROM t")).isEqualTo("100000,3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,Spread,3 1,Total,41 2,Spread,7 2,Total,45 3,Total,48",
        "a,Eni,40 b,Total,56 c,Total,48",
        "a,Eni,9 b,Total,48 c,Total,48"
      })
  void rowsNamedTotalMayAddUpByChance(String rows) throws IOException {
    write("a.csv", "game,market,line\n" + rows.replace(' ', '\n'));
    assertThat(run("SELECT count(*) FROM t")).isEqualTo("" + rows.split(" ").length);
  }

  @Test
  void aFlagIsNoSubtotal() throws IOException {
    write("a.csv", "firm,n,listed\nBP,20,0\nEni,31,1\nTotal,44,1\nTotal,17,1\n");
    assertThat(run("SELECT sum(n) FROM t")).isEqualTo("112");
  }

  @Test
  void oneLateCommaAmongRemarksCastsNoDoubtOnAPoint() throws IOException {
    String rows = "note,kg\n" + "wet,1.500\ntorn,1.500\nlate,1.500\n".repeat(200_000);
    write("a.csv", rows + "\"1,2\",1.500\n");
    assertThat(run("SELECT max(kg) FROM t")).isEqualTo("1.5");
    write("a.csv", rows + "\"1,2\",1.500\n\"4,55\",1.500\n");
    assertRefused("SELECT max(kg) FROM t", "decimal_mark");
  }

  @ParameterizedTest
  @ValueSource(strings = {"wet, torn", "1,2,3"})
  void commasInTheSampleOutweighAFewLateAmounts(String note) throws IOException {
    String notes = "\"%s\",1.500\n".formatted(note).repeat(3);
    writeUnexamined("note,kg\n" + notes, "note,kg\n" + "\"4,5\",1.500\n".repeat(3));
    assertThat(run("SELECT max(kg) FROM t")).isEqualTo("1.5");
  }

  @ParameterizedTest
  @CsvSource({
    "9 days 00:00:00, 10 days 00:00:00",
    "-2 days +23:00:00, -1 days +23:00:00",
    "31-JAN-26 08.00.00.000000 AM, 02-FEB-26 08.00.00.000000 AM"
  })
  void durationsAndOraclesTimestampsAreNotOrderedAsText(String less, String more)
      throws IOException {
    write("a.csv", "id,x\n1,%s\n2,%s\n".formatted(less, more));
    assertRefused("SELECT max(x) FROM t", "VARCHAR");
    assertThat(run("SELECT count(DISTINCT x) FROM t")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300_000})
  void durationsOfOneWidthAreInOrder(int count) throws IOException {
    String rows = "x\n" + "0 days 01:00:00\n".repeat(count) + "8 days 00:00:00.500000\n";
    write("a.csv", rows);
    assertThat(run("SELECT max(x) FROM t")).isEqualTo("8 days 00:00:00.500000");
    write("a.csv", rows + "10 days 00:00:00\n");
    assertRefused("SELECT max(x) FROM t", "CAST");
    assertThat(run("SELECT max(x::INTERVAL) = INTERVAL 10 DAY FROM t")).isEqualTo("true");
  }

  @Test
  void durationsOfWholeDaysAreTextUntilTheyAreCast() throws IOException {
    write("a.csv", "id,x\n1,9 days\n2,10 days\n");
    assertThat(run("SELECT max(x), max(x::INTERVAL) FROM t")).isEqualTo("9 days,10 days");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a.csv|id,x\\n1,\"NA\"\\n2,\"\"\\n3,NO\\n",
        "a.jsonl|{\"id\":1,\"x\":\"NA\"}\\n{\"id\":2,\"x\":\"\"}\\n{\"id\":3,\"x\":\"NO\"}\\n"
      })
  void aNullTextIsNullInQuotesAndInJson(String name, String text) throws IOException {
    write(name, text);
    options = new TextOptions(null, null, null, null, List.of("NA", ""), null, null, null);
    assertThat(run("SELECT id FROM t WHERE x IS NULL")).isEqualTo("1");
  }

  @Test
  void aQuotedNullTextAmongPaddedIdsIsNotTheGreatest() throws IOException {
    write("a.csv", "id,x\n1,\"00001\"\n2,\"00002\"\n3,\"N/A\"\n");
    options = new TextOptions(null, null, null, null, List.of("N/A"), null, null, null);
    assertThat(run("SELECT max(x) FROM t")).isEqualTo("00002");
  }

  @Test
  void ninesAreNoDateOfAnotherSpelling() throws IOException {
    write("a.csv", "id,d\n1,2026.01.31\n2,2026.02.01\n");
    assertThat(run("SELECT count(*) FROM t WHERE d <> '9999'")).isEqualTo("2");
    assertRefused("SELECT id FROM t WHERE d <> '9999-12-31'", "another way");
    assertRefused("SELECT id FROM t WHERE d <> '20260131'", "another way");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "region,n N,5 S,7 All,12",
        "region,n N,5 All,5",
        "year,kg,lost 2025,0.1,0 2026,0.2,0 All,0.30000000000000004,0",
        "region,hub,n N,Oslo,5 N,Oulu,1 S,Rome,7 All,,13",
        "region,a,b,All N,1,,1 S,3,4.0,7 All,4,4.0,8",
        ",region,n 0,N,5 1,S,7 2,All,12"
      })
  void theMarginOfAPivotTableIsNoRow(String lines) throws IOException {
    write("a.csv", lines.replace(' ', '\n'));
    assertRefused("SELECT count(*) FROM t", "total of the rows above");
  }

  @Test
  void aMarginOfLargeFloatsMayBeOffInItsLastDigit() throws IOException {
    String rows = "hub,eur\nOslo,61234567890.12346\nRome,50000000000.123456\nAll,%s\n";
    write("a.csv", rows.formatted("111234567890.24693"));
    assertRefused("SELECT sum(eur) FROM t", "total of the rows above");
    write("a.csv", rows.formatted("111234567890.26"));
    assertThat(run("SELECT count(*) FROM t")).isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "5,N,Oslo,50 4,N,Oulu,21 9,N,Total,31 3,S,Rome,12 3,S,Total,12 12,World,Total,29",
        "5.25,N,Oslo,50 5.25,N,Total,50 3.5,S,Rome,12 3.5,S,Total,12 8.75,World,Total,29"
      })
  void amountsMayStandBeforeTheLabelsOfTheirSubtotals(String rows) throws IOException {
    write("a.csv", "eur,region,hub,mean\n" + rows.replace(' ', '\n'));
    assertRefused("SELECT sum(eur) FROM t", "total of the rows above");
  }

  @Test
  void aDurationMeetsAWiderOneAsTextUntilItIsCast() throws IOException {
    write("a.csv", "id,d\n1,0 days 01:00:00\n2,3 days 02:00:00\n");
    assertThat(run("SELECT count(*) FROM t WHERE d < '10 days 00:00:00'")).isEqualTo("1");
    assertThat(run("SELECT count(*) FROM t WHERE d::INTERVAL < INTERVAL 10 DAY")).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a.jsonl|{\"d\":\"9 days 00:00:00\"}\\n{\"d\":\"10 days 00:00:00\"}\\n",
        "a.csv|id,d\\n1,\"9 days, 1:00:00\"\\n2,\"10 days, 1:00:00\"\\n"
      })
  void durationsInJsonOrFromPythonAreTextUntilTheyAreCast(String name, String text)
      throws IOException {
    write(name, text);
    assertThat(run("SELECT left(max(d), 6) FROM t")).isEqualTo("9 days");
    assertThat(run("SELECT max(replace(d, ',', '')::INTERVAL) FROM t")).startsWith("10 days");
  }

  @Test
  void aKeyThatEveryFileKeepsAsARangeIsNotTheOuterQuerys() throws IOException {
    String index =
        """
        {"index_columns": [{"kind": "range", "name": "hub", "start": 1, "stop": 4, "step": 1}]}""";
    try (DuckDb db = DuckDb.open()) {
      db.execute(
          "COPY (SELECT 1 kg FROM range(3)) TO %s (KV_METADATA {pandas: '%s'})"
              .formatted(DuckDb.quote(table.resolve("a.parquet")), index));
    }
    String sql = "SELECT hub FROM (VALUES (1), (9)) o(hub) WHERE hub IN (SELECT hub FROM t)";
    assertThat(run(sql)).isEqualTo("1");
  }

  @Test
  void aMarginIsFoundBeyondTheSample() throws IOException {
    String rows = "hub,n\n" + "Oslo,1\n".repeat(700_000);
    write("a.csv", rows + "All,700000\n");
    assertRefused("SELECT sum(n) FROM t", "total of the rows above");
    write("a.csv", rows + "All,5\n");
    assertThat(run("SELECT sum(n) FROM t")).isEqualTo("700005");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "role,read,write admin,1,1 guest,0,0 All,1,0",
        "id,scope 1,None 2,Some 3,All",
        "scope,id None,1 Some,2 All,3",
        "plan,seats,note a,5,x b,7,y All,13,z",
        "sex,n M,2 F,3 All,5 M,1 F,4 All,15",
        "scope,n mine,0 All,0",
        "scope,n All,3",
        "id,scope,n 1,mine,10 2,All,10",
        "scope Mine All"
      })
  void otherRowsThatAreNamedAllAreData(String lines) throws IOException {
    write("a.csv", lines.replace(' ', '\n'));
    options = options(true, null, null);
    assertThat(run("SELECT count(*) + 1 FROM t")).isEqualTo("" + lines.split(" ").length);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Setting,Wert\\n\\nname,demo\\nport,80\\nthreads,4\\n|SELECT count(*) FROM t|3|title",
        "at,kg\\n\"(10,20)\",1.250\\n\"(30,45)\",1.500\\n|SELECT sum(kg) FROM t|2.75|decimal_mark"
      })
  void aCleanFileThatLooksDoubtfulByChanceIsRead(
      String text, String sql, String answer, String symptom) throws IOException {
    write("a.csv", text);
    KnownIssue.shows(
        "clean-csv-refused-by-chance", symptom, () -> assertThat(run(sql)).isEqualTo(answer));
  }

  @ParameterizedTest
  @CsvSource({"00001, 99999, 100000", "09:30, 12:00, 9:45"})
  void aLateValueOfAnotherWidthIsNotOrderedAsText(String first, String usual, String late)
      throws IOException {
    String rows = "x\n" + first + "\n" + (usual + "\n").repeat(900_000);
    write("a.csv", rows);
    assertThat(run("SELECT max(x) FROM t")).isEqualTo(usual);
    write("a.csv", rows + late + "\n");
    assertRefused("SELECT max(x) FROM t", late);
    assertThat(run("SELECT count(DISTINCT x) FROM t")).isEqualTo("3");
    declared = List.of(new Field("x", Type.VARCHAR));
    assertThat(run("SELECT min(x) FROM t")).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Report:,Sales\nRun by:,ann\n\n",
        "Report:,Sales\n",
        "Report,Sales\nYear,2026\n,\n",
        "Account name:,Ann\n\n"
      })
  void aTitleMayBeAsWideAsTheTable(String title) throws IOException {
    write("a.csv", title + "id,amt\n1,5\n2,7\n");
    assertRefused("SELECT count(*) FROM t", "title");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name,size\n\nann,large\nbob,5\n",
        "Name:,Size:\nann,large\nbob,5\n",
        "who,size\n\nA,large\n\nB,5\n",
        "who,size\n\nA,large\nB,5\n",
        "Name:,size\nann,large\nbob,5\n"
      })
  void aRecordOfWordsIsNoSecondHeader(String text) throws IOException {
    write("a.csv", text);
    assertThat(run("SELECT count(*) FROM t")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"0,455", "3,3333333", "1.004,551", "4,55 Liter", "kr 4,55", "(4,55)", "4,55-"})
  void decimalCommasHaveManyForms(String amount) throws IOException {
    write("a.csv", "discount,n\n\"%s\",1.200\n".formatted(amount));
    assertRefused("SELECT sum(n) FROM t", "decimal_mark");
  }

  @Test
  void aTotalOfNoGroupIsNoSubtotal() throws IOException {
    for (int rows : List.of(2, 500_000)) {
      String lines =
          "region,hub,n\nS,Rome,4\nS,Total,4\nW,Bern,3\nW,Total,3\n%sN,Total,%d\n,Total,%d\n";
      write("a.csv", lines.formatted("N,Lyon,1\n".repeat(rows), rows, rows + 7));
      assertRefused("SELECT sum(n) FROM t", "total of the rows above");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"All", "World", "\"North, south and west\""})
  void aTotalOfAllGroupsIsNoSubtotal(String group) throws IOException {
    for (int rows : List.of(2, 500_000)) {
      String lines =
          "region,hub,n\nS,Rome,4\nS,Total,4\nW,Bern,3\nW,Total,3\n%sN,Total,%d\n%s,Total,%d\n";
      write("a.csv", lines.formatted("N,Lyon,1\n".repeat(rows), rows, group, rows + 7));
      assertRefused("SELECT sum(n) FROM t", "total of the rows above");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "M,young,2 M,Total,2 F,young,3 F,Total,3 X,Total,12",
        "1,Eni,9 2,Eni,7 3,BP,4 4,Total,8 5,Total,12"
      })
  void otherRowsThatAreNamedTotalAreData(String rows) throws IOException {
    write("a.csv", "k,name,n\n" + rows.replace(' ', '\n'));
    assertThat(run("SELECT max(n) FROM t")).isEqualTo("12");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "W,Total,0\n"})
  void aTotalOfOneGroupOrOfEmptyOnesIsNoSubtotal(String empty) throws IOException {
    write("a.csv", "region,hub,n\nS,Rome,4\nS,Bari,3\nS,Total,7\n" + empty + "All,Total,7\n");
    assertRefused("SELECT sum(n) FROM t", "total of the rows above");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Total,"})
  void groupsMayHaveOnlyTheirSubtotals(String everyRow) throws IOException {
    for (int rows : List.of(2, 500_000)) {
      String lines =
          "@E,Total,2\n@S,Rome,4\n@S,Total,4\n@W,Total,3\n@X,Total,0\n%s@N,Total,%d\n@World,Total,%d\n"
              .formatted("@N,Lyon,1\n".repeat(rows), rows, rows + 9);
      String header = everyRow.isEmpty() ? "region,hub,n\n" : "sex,region,hub,n\n";
      write("a.csv", header + lines.replace("@", everyRow));
      assertRefused("SELECT sum(n) FROM t", "total of the rows above");
    }
  }

  @Test
  void oneLeadingZeroShowsThatCommasGroupNoThousands() throws IOException {
    String rows = "litres,n\n\"1,250\",1.200\n\"12,500\",800\n";
    write("a.csv", rows);
    assertThat(run("SELECT sum(n) FROM t")).isEqualTo("801.2");
    write("a.csv", rows + "\"0,455\",9\n");
    assertRefused("SELECT sum(n) FROM t", "decimal_mark");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "left(d, 10) = '2026-02-01' | left(d, 10) = '2026.02.01'",
        "substr(d, 1, 7) <= '2026-12' | substr(d, 1, 7) >= '2026.02'",
        "substr(d, 12) >= '09:00:00' | substr(d, 12) >= '09:00'",
        "left(trim(d), 99) <= '2026-12-31' | substr(d, 6, 2) IN ('02', '2')",
        "split_part(d, ' ', 1) = '2026-02-01' | split_part(d, ' ', 1) = '2026.02.01'",
        "split_part(d, ' ', 2) = '9:00' | right(d, 5) = '09:00'",
        "right(d, 5) = '9:00' | left(d, id + 8) = '2026.02.01'"
      })
  void aPartOfADateKeepsItsSpelling(String refused, String answered) throws IOException {
    write("a.csv", "id,d\n1,2026.01.31 08:00\n2,2026.02.01 09:00\n");
    assertThat(run("SELECT id FROM t WHERE " + answered)).isEqualTo("2");
    assertRefused("SELECT id FROM t WHERE " + refused, "another way");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CASE WHEN id = 1 THEN left(d, 10) ELSE left(d, 7) END = '2026.02'",
        "d >= (SELECT max(left(d, 10)) FROM t)",
        "substr(d, 3, 8) = '26.02.01'",
        "left(d, 10) >= '2026.02' AND left(d, 10) < '2027'",
        "right(d, 5) = substr((TIMESTAMP '2026-02-01 07:00:00' + INTERVAL (id) HOUR)::VARCHAR, 12, 5)"
      })
  void aPartOfADateMeetsItsOwnSpelling(String condition) throws IOException {
    write("a.csv", "id,d\n1,2026.01.31 08:30\n2,2026.02.01 09:00\n");
    assertThat(run("SELECT id FROM t WHERE " + condition)).isEqualTo("2");
  }

  @Test
  void decimalCommasAreSeenInAnotherPart() throws IOException {
    write("a.csv", "discount,n\n,1.200\n");
    write("b.csv", "discount,n\n\"4,55\",800\n");
    assertRefused("SELECT sum(n) FROM t", "decimal_mark");
    write("c.csv", "discount,n\n,0.500\n");
    assertThat(run("SELECT sum(n) FROM t")).isEqualTo("801.7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "$1,200|$3,400.50",
        "12,5 Main Street|Oslo, Norway",
        "1,2-Dichloroethane|1,4 Dioxane",
        "late, wet|1,5|torn, open",
        "1,2|3,4|1,2,3",
        "(1,2)|(3,4)|(10,25)",
        "1,200|3,400|4,55"
      })
  void otherCommasCastNoDoubtOnAPoint(String notes) throws IOException {
    write("a.csv", "kg,note\n1.250,\n,\"" + notes.replace("|", "\"\n,\"") + "\"\n");
    assertThat(run("SELECT sum(kg) FROM t")).isEqualTo("1.25");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Total,Total", "Total,", "\"Total\",\"all, north and south\"", "Total général,"})
  void aTotalMayShareItsLabelWithSubtotals(String labels) throws IOException {
    for (int rows : List.of(2, 500_000)) {
      String lines =
          "region,hub,n\nS,Rome,4\nS,Total,4\nW,Bern,3\nW,Total,3\n%sN,Total,%d\n%s,%d\n";
      write("a.csv", lines.formatted("N,Lyon,1\n".repeat(rows), rows, labels, rows + 7));
      assertRefused("SELECT sum(n) FROM t", "total of the rows above");
    }
  }

  @Test
  void aTableOfStatisticsKeepsItsMarginsIfItsColumnsAreDeclared() throws IOException {
    write(
        "a.csv",
        """
        sex,age,n
        M,young,1
        M,old,2
        M,Total,3
        F,young,4
        F,old,5
        F,Total,9
        Total,young,5
        Total,old,7
        Total,Total,12
        """);
    assertRefused("SELECT sum(n) FROM t", "declare the table's columns");
    declared =
        List.of(
            new Field("sex", Type.VARCHAR),
            new Field("age", Type.VARCHAR),
            new Field("n", Type.BIGINT));
    assertThat(run("SELECT sum(n) FROM t WHERE sex = 'Total' AND age <> 'Total'")).isEqualTo("12");
  }

  @Test
  void subtotalsMayBeNamedTotal() throws IOException {
    for (int rows : List.of(2, 500_000)) {
      String lines =
          "region,hub,n\nE,Total,0\nW,Total,0\n%1$sN,Total,%2$d\nS,Rome,4\nS,Total,4\nGrand Total,,%3$d\n";
      String others = "N,Lyon,1\n".repeat(rows);
      write("a.csv", lines.formatted(others, rows, rows + 4));
      assertRefused("SELECT sum(n) FROM t", "total of the rows above");
    }
  }

  @Test
  void aYearOnEveryRowIsNoTotal() throws IOException {
    write(
        "a.csv", "firm,year,n\nTotal Access,2026,10\nShell,2026,77\nEsso,2026,5\nTotal,2026,31\n");
    assertThat(run("SELECT sum(n) FROM t")).isEqualTo("123");
    write("a.csv", "sex,n\nM,2\nF,3\nTotal,5\nM,1\nF,4\nTotal,5\n");
    assertRefused("SELECT sum(n) FROM t", "labelled as totals add up");
    write("a.csv", "city,n\nOslo,5\nSubtotal,5\nTotal,5\n");
    assertRefused("SELECT sum(n) FROM t", "total of the rows above");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 700_000})
  void aTotalMayComeFirstOrAboveAFooter(int count) throws IOException {
    String rows = "Oslo,,1\n".repeat(count);
    String total = "Total,," + count + "\n";
    String footer = ",,\nPrinted,2026-01-31,\n\"Source: depots 1, 2\",,\n";
    write("a.csv", "city,note,kg\n" + rows + total + footer);
    assertRefused("SELECT sum(kg) FROM t", "total of the rows above");
    write("a.csv", "city,note,kg\n" + total + rows + footer);
    assertRefused("SELECT sum(kg) FROM t", "total of the rows below");
    write("a.csv", "city,note,kg\nTotal,,11\n" + rows + "Total,,20\n" + footer);
    assertThat(run("SELECT sum(kg) FROM t")).isEqualTo(Integer.toString(count + 31));
  }

  @Test
  void aTotalAboveEmptyRowsIsFoundBeyondTheSample() throws IOException {
    write(
        "a.csv", "city,kg\n" + "Oslo,1\n".repeat(700_000) + "Total,700000\n" + ",\n".repeat(5000));
    assertRefused("SELECT sum(kg) FROM t", "total of the rows above");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {",city,kg|0,Oslo,2.5|", "name,city|ann,Oslo|true", "id|7|"})
  void aRepeatedHeaderIsNoRow(String header, String row, Boolean hasHeader) throws IOException {
    options = options(hasHeader, null, null);
    write("a.csv", (header + "\n" + (row + "\n").repeat(200)).repeat(2));
    assertRefused("SELECT count(*) FROM t", "repeats the header");
  }

  @Test
  void aDecimalMarkMakesNoNumberOfAnAddressOrAVersion() throws IOException {
    options = options(null, null, ",");
    write("a.csv", "ip;kg\n192.168.10.101;2,5\n10.10.10.100;4\n");
    assertThat(run("SELECT ip FROM t")).isEqualTo("10.10.10.100 192.168.10.101");

    options = options(null, null, ".");
    write("a.csv", "v,kg\n1.1,\"1,200\"\n1.10,\"12,34,567\"\n1.9,3\n");
    assertThat(run("SELECT sum(kg) FROM t")).isEqualTo("1235770");
    assertRefused("SELECT count(DISTINCT v) FROM t", "1.10");
  }

  @Test
  void aThousandBetweenSemicolonsIsNotOne() throws IOException {
    write("a.csv", "id;n\n1;950\n2;1.000\n");
    declared = List.of(new Field("n", Type.INTEGER));
    assertRefused("SELECT sum(n) FROM t", "decimal_mark");
    options = options(null, null, ",");
    assertThat(run("SELECT sum(n) FROM t")).isEqualTo("1950");
  }

  @ParameterizedTest
  @CsvSource({"k, ab, ab, AB", "k, 1.1, 1.1, 1.10", "version, 1.1, 1.10, 1.10", "k, 1.4, 1, 1"})
  void aFolderOverridesNoOtherValue(String column, String folder, String first, String second)
      throws IOException {
    write(
        "%s=%s/a.csv".formatted(column, folder),
        "id,%s\n1,%s\n2,%s\n".formatted(column, first, second));
    assertRefused("SELECT %s FROM t".formatted(column), "folder");
  }

  @ParameterizedTest
  @CsvSource({"01, 1", "2.5, 2.50", "true, True"})
  void aFolderMaySpellItsValueInAnotherWay(String folder, String value) throws IOException {
    write("k=%s/a.csv".formatted(folder), "id,k\n1,%s\n".formatted(value));
    assertThat(run("SELECT k FROM t")).isEqualTo(folder);
  }

  @Test
  void aFolderIsNotRounded() throws IOException {
    writeParquet("k=1.4/a.parquet", "SELECT 1 id, 1 k");
    assertRefused("SELECT k FROM t", "folder");
    partitions = List.of(new Field("k", Type.INTEGER));
    assertRefused("SELECT k FROM t", "1.4");
  }

  @ParameterizedTest
  @CsvSource({
    "08:00:00, 2026-01-31 09:00:00",
    "3/14/2026, 01.02.2026",
    "2026-01-31, 31/01/26",
    "1767225600.25, 1767225600.1234568"
  })
  void aValueAfterTheSampleIsNotChangedByItsType(String usual, String odd) throws IOException {
    writeUnexamined("id,x\n1," + usual + "\n", "id,x\n2," + odd + "\n");
    assertRefused("SELECT max(x) FROM t", odd);
  }

  @Test
  void textAfterTheSampleIsNotRoundedToAFloat() throws IOException {
    writeParquet("0000.parquet", "SELECT 1 id, 0.5::FLOAT x");
    write("a.csv", "id,x\n" + "1,\n".repeat(2_000_000) + "2,0.1\n");
    assertThat(run("SELECT min(x) FROM t")).isEqualTo("0.1");
    write("a.csv", "id,x\n" + "1,\n".repeat(2_000_000) + "2,16777217\n");
    assertRefused("SELECT max(x) FROM t", "16777217");
  }

  @Test
  void aUnionByNameBlanksNoColumnThatTheSampleMissed() throws IOException {
    writeUnexamined("id,x\n1,0\n", "id,x,refund\n2,0,7\n");
    String union = "SELECT sum(refund) FROM (%s UNION ALL BY NAME SELECT 1 refund)";
    assertRefused(union.formatted("SELECT * FROM t"), "\"refund\"");
    assertRefused(union.formatted("FROM t"), "\"refund\"");
    assertRefused(union.formatted("SELECT t.* FROM t"), "\"refund\"");
    assertThat(run(union.formatted("SELECT id FROM t"))).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(kg) FILTER (hub = 'Oslo')",
        "count(DISTINCT kg) FILTER (hub = 'Oslo')",
        "count(trim(kg))",
        "count(btrim(kg))",
        "count(nullif(trim(kg), ''))",
        "count(DISTINCT upper(kg))",
        "count(CASE WHEN hub = 'Oslo' THEN kg END)",
        "count(if(hub = 'Oslo', kg, NULL)) OVER ()"
      })
  void aChoiceOnAnotherColumnCountsNoStandIn(String count) throws IOException {
    write("a.csv", "hub,kg\nOslo,2.5\nOslo,N/A\nOslo,N/A\n");
    assertRefused("SELECT " + count + " FROM t", "null_text");
    assertThat(run("SELECT count(nullif(kg, 'N/A')), count(kg) FILTER (kg <> 'N/A') FROM t"))
        .isEqualTo("1,1");
  }

  @Test
  void aZeroTimestampOrAFolderNamedNullIsNotCounted() throws IOException {
    write("depot=1/a.csv", "id,paid\n1,2026-01-31 08:00:00\n");
    write("depot=null/a.csv", "id,paid\n2,0000-00-00 00:00:00\n");
    assertRefused("SELECT count(paid) FROM t", "null_text=0000-00-00 00:00:00");
    assertRefused("SELECT count(depot) FROM t", "may stand for null");
    assertThat(
            run(
                "SELECT count(nullif(depot, 'null')), count(nullif(nullif(paid, ''), '0000-00-00 00:00:00')) FROM t"))
        .isEqualTo("1,1");
  }

  @Test
  void aSampleOfOnlyStandInsIsNotCounted() throws IOException {
    write("a.csv", "id,kg\n" + "1,NA\n".repeat(2_000_000) + "2,2.5\n");
    assertRefused("SELECT count(kg) FROM t", "null_text=NA");
    assertThat(run("SELECT count(*) FROM t WHERE kg <> 'NA'")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE n = 1200",
        "WHERE n IN (1200, 2)",
        "WHERE n = 1200::DOUBLE",
        "JOIN (VALUES (1200), (2)) v(m) ON n = m",
        "WHERE n IN (SELECT 1200)"
      })
  void aNumberOfTwoReadingsIsNotCompared(String test) throws IOException {
    write("a.csv", "id;n\n1;1.200\n2;950\n3;2.000\n");
    assertRefused("SELECT id FROM t " + test, "decimal_mark");
    assertThat(run("SELECT max(n::DOUBLE), max(replace(n, '.', '')::INT) FROM t"))
        .isEqualTo("950.0,2000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE sent = strftime(DATE '2026-01-02', '%Y-%m-%d')",
        "WHERE sent = (DATE '2026-01-01' + id::INT)::VARCHAR",
        "WHERE sent IN (SELECT '2026-01-02')",
        ", (SELECT '2026-01-02' d) WHERE sent = d",
        "JOIN (VALUES ('2026-01-02'), ('2026-01-03')) v(sent) USING (sent)"
      })
  void aDoubtfulDateMeetsNoDateThatTheQueryMakes(String test) throws IOException {
    write("a.csv", "id,sent\n1,1/2/2026\n2,3/4/2026\n");
    assertRefused("SELECT id FROM t " + test, "date_order");
    assertThat(run("SELECT a.id FROM t a JOIN t b USING (sent) WHERE sent = '3/4/2026'"))
        .isEqualTo("2");
  }

  @Test
  void aFirmThatIsNamedTotalStaysBelowASingleRow() throws IOException {
    write("a.csv", "firm,year,sales\nEni,2025,5\nTotal,2025,7\n");
    assertThat(run("SELECT sum(sales) FROM t")).isEqualTo("12");
  }

  @Test
  void aLateColumnIsMetAlthoughItsNamesakeLeavesNoRow() throws IOException {
    String early = "{\"id\": 1, \"pad\": \"%s\"}\n".formatted("y".repeat(99)).repeat(60_000);
    write("a.jsonl", early + "{\"id\": 2, \"region\": \"north\"}\n");
    String sql =
        """
        SELECT id FROM (VALUES (1, 'a'), (2, 'b')) h(id, %1$s)
        WHERE EXISTS (FROM t WHERE t.id = h.id AND %1$s %2$s 'north') ORDER BY %1$s DESC""";
    assertRefused(sql.formatted("region", "="), "\"region\"");
    assertRefused(
        """
        SELECT count(*) FROM (SELECT range id, 'r' || range region FROM range(3)) h
        WHERE EXISTS (FROM t WHERE t.id = h.id AND region = 'north')""",
        "\"region\"");
    assertThat(run(sql.formatted("other", "<>"))).isEqualTo("2 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH d AS (SELECT id FROM t) SELECT count(*) FROM (SELECT id AS region FROM d GROUP BY region)",
        "SELECT max(id) FROM (FROM (SELECT id FROM t) UNION ALL BY NAME SELECT 'a' region)",
        "SELECT max(id) FROM (FROM t UNION ALL BY NAME SELECT 1 other)"
      })
  void aLateColumnThatNoNameCanMeanFailsNothing(String sql) throws IOException {
    writeUnexamined("id,x\n1,0\n", "id,x,region\n2,0,north\n");
    assertThat(run(sql)).isEqualTo("2");
  }

  @Test
  void aNaturalJoinIgnoresNoColumnThatTheSampleMissed() throws IOException {
    writeUnexamined("id,x\n1,0\n", "id,x,note\n2,0,late\n");
    assertRefused("SELECT count(*) FROM t NATURAL JOIN (SELECT 2 id, 'other' note)", "\"note\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Nr,Gewicht\n2,5\n", "<html>\n<body>Not found</body>\n</html>\n"})
  void aFileThatSharesNoColumnAddsNoRows(String stranger) throws IOException {
    write("a.csv", "id,kg\n1,2\n");
    write("b.csv", stranger);
    assertRefused("SELECT count(*) FROM t", "b.csv");
    declared = List.of(new Field("id", Type.INTEGER), new Field("kg", Type.INTEGER));
    assertRefused("SELECT count(*) FROM t", "b.csv");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "b.csv|\"\uFEFFid\",\"n\"\\n2,5",
        "b.csv|\uFEFF\uFEFF\"id\",n\\n2,5",
        "b.jsonl|{\"\uFEFFid\": 2, \"n\": 5}"
      })
  void aByteOrderMarkIsNoPartOfAName(String name, String text) throws IOException {
    write("a.csv", "id,n\n1,2\n");
    write(name, text + "\n");
    assertThat(run("SELECT sum(id) FROM t")).isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Oslo,Norway,\nLyon,France,\nRome,Italy,\n", "Oslo,Late\nLyon,\nRome,\n"})
  void aWordAboveNothingDoesNotShowAHeader(String text) throws IOException {
    write("a.csv", text);
    assertRefused("SELECT count(*) FROM t", "header");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a.jsonl|{\"a\": 1, \"a\": null}",
        "a.jsonl|{\"a\": null, \"A\": 5}",
        "a.csv|id,a,a\\n1,,5"
      })
  void aNullHidesNoTwinOfItsName(String name, String text) throws IOException {
    write(name, text + "\n");
    assertRefused("SELECT count(a) FROM t", "twice");
  }

  @Test
  void oneColumnMayHoldOtherDelimiters() throws IOException {
    write("a.csv", "agent\n(Mac; Intel)\n(X11; Linux)\n");
    assertRefused("FROM t", "header=true");
    declared = List.of(new Field("agent", Type.VARCHAR));
    assertThat(run("FROM t")).isEqualTo("(Mac; Intel) (X11; Linux)");
  }
}
