package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.sql.Environment;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DigitParametersTest {
  private static final Environment ENVIRONMENT =
      new Environment(
          Instant.EPOCH,
          ZoneOffset.UTC,
          Map.of(
              "m", "9", "padded", "09", "last", "10", "year", "2026", "big", "10000", "rate", "9.5",
              "cap", "10.5"));

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "month = $m | 9",
        "list_contains([$m, $last], month) | 9 10",
        "month = $padded | 9",
        "month >= $m | 9 10",
        "$m >= month | 8 9",
        "month <> $m | 8 10",
        "month BETWEEN $m AND $last | 9 10",
        "month NOT IN ($m, '08') | 10",
        "(2026, month) >= (2026, $m) | 9 10",
        "CASE month WHEN $m THEN true END | 9",
        "month IN ($m, 'all') | 9",
        "month = coalesce($m, month) | 9",
        "month = (SELECT $m) | 9",
        "month IN (SELECT $m) | 9",
        "nullif(month, $m) IS NULL | 9",
        "greatest(month, $m) = '10' | 10",
        "least(month, $m) = '08' | 8",
        "least(month, $last, $m) = '08' | 8",
        "greatest(NULL, $m, $last, month) = '10' | 8 9 10",
        "coalesce(month, 'all') = $m | 9",
        "month = coalesce($m, '01') | 9",
        "month = coalesce(nullif($m, ''), '01') | 9",
        "month >= CASE WHEN $m = 'all' THEN '01' ELSE $m END | 9 10",
        "month = coalesce(nullif($m, '9'), '08') | 8",
        "month IN (coalesce(nullif($m, ''), '01'), '10') | 9 10",
        "if(n = 8, 'all', month) IN ($m, 'all') | 8 9",
        "if(n = 8, 'all', month) <= $m | 9",
        "month = $m::VARCHAR OR n = 8 | 8",
        "month = '9' OR concat(month, $m) = '089' | 8"
      })
  void aNumberFindsItsFolders(String condition, String months) throws IOException {
    assertThat(run("SELECT n FROM t WHERE " + condition)).isEqualTo(months);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "WITH p AS (SELECT $m AS m) SELECT n FROM t, p WHERE month >= m | 9 10",
        "SELECT n FROM t JOIN (VALUES ($m), ($last)) p(month) USING (month) | 9 10",
        "SELECT count(*) FROM t HAVING max(month) >= $m | 3",
        "SELECT t.n FROM t FULL JOIN t b USING (month) WHERE month = $m | 9",
        "SELECT n FROM t QUALIFY lag(month) OVER (ORDER BY n) = $m | 10",
        "SELECT sum(n) FROM t GROUP BY ROLLUP (month) HAVING month = $m | 9",
        "WITH w AS (SELECT n, month AS x FROM t) SELECT n FROM (FROM w UNION FROM w) WHERE x = $m | 9"
      })
  void bothAreFollowedThroughTheQuery(String sql, String rows) throws IOException {
    assertThat(run(sql)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "list_max([%s, $last]) | 10",
        "list_sort(l)[1] FROM (SELECT [$last, %s] l) | 10",
        "count(*) FROM v WHERE list_position([%s], month) = 1 | 1",
        "count(*) FROM v, (SELECT [%s] l) WHERE month IN l | 1",
        "count(*) FROM v WHERE list_has_any([month], [%s]) | 1",
        "count(*) FROM v WHERE [month] = [%s] | 1",
        "count(*) FROM v WHERE month = {a: [%s]}.a[1] | 1"
      })
  void aListHidesNoParameter(String query, String rows) throws IOException {
    assertThatThrownBy(() -> run("SELECT " + query.formatted("$m")))
        .hasMessageContaining("would compare differently as a number");
    assertThat(run("SELECT " + query.formatted("$last"))).isEqualTo(rows);
  }

  @Test
  void anotherColumnOfTheSameNameIsText() throws IOException {
    String sql =
        """
        SELECT word FROM (VALUES ('9', 'bare'), ('09', 'padded'), ('all', 'word')) u(month, word)
        WHERE month = $m AND EXISTS (FROM t)""";
    assertThat(run(sql)).isEqualTo("bare");
    Files.writeString(folder.resolve("u.csv"), "month,word\n9,bare\nall,word\n");
    assertThat(run("SELECT word FROM u WHERE month = $m AND EXISTS (FROM t)")).isEqualTo("bare");
  }

  @Test
  void aYearMayBeTheStartOfADottedDate() throws IOException {
    Path day = Files.createDirectories(folder.resolve("t/month=09"));
    Files.writeString(day.resolve("b.csv"), "n,day\n1,2025.12.31\n2,2026.01.01\n");
    assertThat(run("SELECT n FROM t WHERE day >= $year")).isEqualTo("2");
  }

  @Test
  void aDeclaredColumnIsCheckedAsAnyOther() throws IOException {
    Files.writeString(folder.resolve("u.csv"), "month,word\n9,bare\n09,padded\nall,word\n");
    assertThatThrownBy(() -> run("SELECT word FROM u WHERE month = $m"))
        .hasMessageContaining("'09'");
    assertThat(run("SELECT word FROM u WHERE month = $m::VARCHAR AND EXISTS (FROM t)"))
        .isEqualTo("bare");
    assertThat(run("SELECT word FROM u WHERE month = $padded")).isEqualTo("padded");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "max(x) FROM p | 2026",
        "min(x) FROM p | 10",
        "max(x) OVER () FROM p | 2026 2026",
        "arg_max(i, x) FROM p | 1",
        "string_agg(i, '' ORDER BY x) FROM p | 21",
        "string_agg(x, '-' ORDER BY x) FROM p | 10-2026",
        "string_agg(DISTINCT x, '-' ORDER BY x DESC) FROM p | 2026-10",
        "rank() OVER (ORDER BY x) FROM p ORDER BY i | 2 1",
        "x FROM p ORDER BY x DESC | 2026 10",
        "x FROM p ORDER BY x LIMIT 1 | 10"
      })
  void aColumnOfParametersIsNotOrderedAsTextInSilence(String query, String rows)
      throws IOException {
    String sql = "WITH p(i, x) AS (VALUES (1, %s), (2, %s)) SELECT " + query;
    for (String pair : List.of("$m $last", "$rate $cap", "$year $big")) {
      assertThatThrownBy(() -> run(sql.formatted((Object[]) pair.split(" ", -1))))
          .hasMessageContaining("would compare differently as a number");
    }
    assertThat(run(sql.formatted("$year", "$last"))).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "max(x) FROM p GROUP BY i ORDER BY i | 9 10",
        "max(x) FILTER (i = 1) FROM p | 9",
        "max(x) FROM p WHERE i = 2 | 10",
        "x FROM p ORDER BY i, x | 9 10",
        "arg_max(x, i) FROM p | 10",
        "(SELECT coalesce(month, $m) FROM v WHERE n = 10) | 10",
        "(SELECT coalesce(month, $m) FROM v WHERE n = 10 * (i - 1)) FROM p ORDER BY i | 9 10",
        "max(coalesce(month, $m)) FROM v WHERE n > 1 | 10",
        "n FROM v WHERE n < 9 AND month NOT IN (SELECT x FROM p) | 1",
        "max(x::INT) FROM p | 10",
        "(SELECT x FROM p WHERE i = 2) | 10"
      })
  void parametersThatNeverMeetHaveNoOrderToDoubt(String query, String rows) throws IOException {
    assertThat(run("WITH p(i, x) AS (VALUES (1, $m), (2, $last)) SELECT " + query)).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "month = $m",
        "$m = month",
        "month = ($m)",
        "month <> $m",
        "month > $m",
        "month BETWEEN $m AND $last",
        "month NOT IN ($m, 'all')",
        "month IS DISTINCT FROM $m",
        "month = coalesce($m, month)",
        "month IN (SELECT $m)",
        "month = coalesce(nullif($m, ''), month)",
        "month = CASE WHEN $m = 'all' THEN month ELSE $m END",
        "month = CASE WHEN n = 0 THEN month ELSE $m END",
        "month = coalesce((SELECT nullif($m, '')), month)",
        "month IN (VALUES ($m), ('12'))",
        "month IN (SELECT $m UNION ALL SELECT '12')",
        "$m < $last",
        "$m BETWEEN $m AND $last",
        "$year < $big",
        "concat('9', month) > $year",
        "concat('9', month) <= $year",
        "concat('100', month) BETWEEN $year AND $big",
        "greatest(concat('9', month), $year) = '1'",
        "n > 1 AND concat('2025', month) < $year",
        "least($year, $big) = '1'",
        "$rate > $cap",
        "greatest($rate, $last) = '1'",
        "least(month, 'z', $m) = '10'",
        "strftime(DATE '2026-09-01' + n::INT, '%m') = $m"
      })
  void otherDigitsAreNotTakenForTextInSilence(String condition) {
    assertThatThrownBy(() -> run("SELECT n FROM v WHERE " + condition))
        .hasMessageContaining("would compare differently as a number");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "month = $last | 10",
        "month = $padded | 9",
        "month < $last | 9",
        "month NOT IN ($last, 'all') | 9",
        "(month IN ($last, $year)) IS NULL | 0",
        "month IS DISTINCT FROM $last | 0 1 9",
        "month IN ($m, '09') | 9",
        "month IN (SELECT $last) | 10",
        "month = coalesce(nullif($last, ''), month) | 10",
        "month = coalesce(nullif($m, '9'), month) | 1 9 10",
        "month IN (VALUES ($last), ('9')) | 10",
        "n = 9 AND $last < $year AND $cap > $last AND $m <> $last | 9",
        "n = 9 AND $rate::DOUBLE < $cap AND $rate::VARCHAR > $cap | 9",
        "month = $m::VARCHAR OR n = 0 | 0",
        "month IN ($m::VARCHAR, $last) | 10",
        "TRY_CAST(month AS BIGINT) = $m::BIGINT | 9",
        "n > 1 AND month = $m::INT | 9",
        "n <> 9 AND month <> $m | 1 10",
        "n > 1 AND concat('2025', month) < $year::VARCHAR | 9 10",
        "n > 1 AND concat('20', month) < $year | 9 10"
      })
  void otherTextIsComparedWhereBothReadingsAgree(String condition, String rows) throws IOException {
    assertThat(run("SELECT n FROM v WHERE " + condition)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT count(*) FROM (SELECT month FROM t INTERSECT SELECT %s) | 1",
        "SELECT count(*) FROM (SELECT month FROM t EXCEPT ALL SELECT %s) | 2",
        "SELECT count(*) FROM (SELECT month FROM v UNION SELECT %s) WHERE month > '' | 3",
        "SELECT count(*) FROM (SELECT month FROM t WHERE month >= $m UNION SELECT %s) | 2",
        "SELECT max(month) FROM (SELECT month FROM t UNION ALL SELECT %s) | 10",
        "SELECT n FROM t ASOF JOIN (SELECT %s AS m) p ON month >= m | 10",
        "SELECT n FROM t WHERE month >= least(%s, $last) | 10"
      })
  void groupsAndOrdersDoNotTakeANumberForTextInSilence(String sql, String rows) throws IOException {
    assertThatThrownBy(() -> run(sql.formatted("$m")))
        .hasMessageContaining("would compare differently as a number");
    assertThat(run(sql.formatted("$last"))).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"> $last", "NOT IN ($last)", "IS DISTINCT FROM $last"})
  void aCheckedConditionStillGuardsAKey(String test) throws IOException {
    String sql =
        """
        WITH b AS (SELECT concat(10 + i %% 2) AS ver, if(i %% 2 = 0, 'n/a', concat(i)) AS code FROM range(1000) r(i))
        SELECT count(*) FROM range(1000) a(id) JOIN b ON b.ver %s AND a.id = CAST(b.code AS INT)""";
    assertThat(run(sql.formatted(test))).isEqualTo("500");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.month = $last OR a.month = $year", "NOT a.month <> $last"})
  void aCheckedConditionStillReachesItsTable(String condition) throws IOException {
    String sql = "SELECT count(*) FROM v a JOIN v b ON a.n <> b.n WHERE " + condition;
    assertThat(run(sql)).isEqualTo("3");
    var tables = Map.of("v", TableSpec.of(folder + "/v.parquet"));
    assertThat(Reference.explain(sql, tables, ObjectStores.fromEnvironment(), ENVIRONMENT))
        .containsPattern("Scan v .* where .*'10'");
  }

  @Test
  void foldersOfSeveralWidthsAreNotMissedInSilence() throws IOException {
    Path wide = Files.createDirectories(folder.resolve("t/month=100"));
    Files.writeString(wide.resolve("a.csv"), "n\n100\n");
    assertThatThrownBy(() -> run("SELECT n FROM t WHERE month = $m")).hasMessageContaining("'09'");
    assertThat(run("SELECT n FROM t WHERE month = $last")).isEqualTo("10");
  }

  private String run(String sql) throws IOException {
    for (int month = 8; month <= 10; month++) {
      Path place = Files.createDirectories(folder.resolve("t/month=%02d".formatted(month)));
      Files.writeString(place.resolve("a.csv"), "n\n" + month + "\n");
    }
    Path inside = folder.resolve("v.parquet");
    try (DuckDb duck = DuckDb.open()) {
      duck.execute(
          "COPY (FROM (VALUES (0, NULL), (1, 'all'), (9, '09'), (10, '10')) v(n, month)) TO "
              + DuckDb.quote(inside));
    }
    Path output = folder.resolve("out.csv");
    Files.deleteIfExists(output);
    var columns = List.of(new Field("month", Type.VARCHAR), new Field("word", Type.VARCHAR));
    var words = new TableSpec(folder + "/u.csv", null, columns, List.of(), TextOptions.NONE);
    Reference.run(
        sql,
        Map.of("t", TableSpec.of(folder + "/t"), "u", words, "v", TableSpec.of(inside.toString())),
        output.toString(),
        ObjectStores.fromEnvironment(),
        TestTable.options().withEnvironment(ENVIRONMENT));
    return String.join(" ", Files.readAllLines(output).stream().skip(1).toList());
  }
}
