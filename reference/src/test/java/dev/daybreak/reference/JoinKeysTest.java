package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.sql.Environment;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.DuckDb;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A join that has a key uses it. */
class JoinKeysTest extends StagedQueries {
  /** An estimate of a hundred million or more. */
  private static final String TOO_MANY_ROWS = "about [\\d,]{11,} rows";

  @BeforeAll
  static void makeSides() {
    table("a", "SELECT i AS id, i::INTEGER AS small, i % 10 AS kind FROM range(70000) t(i)");
    table(
        "b",
        """
        SELECT i AS id, i % 10 AS kind, i::DOUBLE AS wide, i::FLOAT AS narrow, i::VARCHAR AS code,
               CASE WHEN kind < 9 THEN code ELSE 'n/a' END AS body
        FROM range(70000) t(i)""");
    table("few", "FROM b WHERE id < 100");
    table("huge", "SELECT id + 9007199254740992 AS id FROM a");
    String holes =
        """
        SELECT nullif(hash(i, %1$d, 1) %% 40, 0)::INT AS p, nullif(hash(i, %1$d, 2) %% 40, 0)::INT AS q,
               nullif(hash(i, %1$d, 3) %% 9, 0)::INT AS r, nullif(hash(i, %1$d, 4) %% 3, 0)::INT AS s
        FROM range(%1$d) t(i)""";
    table("x", holes.formatted(3000));
    table("y", holes.formatted(150));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a JOIN b ON a.id = b.wide",
        "a, b WHERE a.small = b.narrow",
        "a JOIN b ON a.id = floor(b.id / 2)",
        "a, b LEFT JOIN tags ON tag = b.kind WHERE a.id = b.wide",
        "a, b WHERE a.kind IN (SELECT kind FROM b WHERE kind < 9) AND a.id = b.code::BIGINT",
        "a, b WHERE b.kind IN (SELECT kind FROM a WHERE kind < 9) AND a.id = TRY_CAST(b.body AS BIGINT)",
        "a JOIN b ON EXISTS (SELECT 1 FROM b c WHERE c.id = a.id + 1) AND a.id = b.code::BIGINT",
        "a, b WHERE (a.kind = 1 OR a.id IN (SELECT id * 2 FROM b)) AND a.id = b.code::BIGINT",
        "a, b WHERE (b.kind = 1 OR b.id IN (SELECT id * 2 FROM a)) AND a.id = TRY_CAST(b.body AS BIGINT)",
      })
  void largeSidesAreJoinedByTheirKey(String from) {
    String sql = "SELECT count(*) AS n, sum(a.id + b.id)::BIGINT AS total FROM " + from;
    List<Stage> stages = new ArrayList<>();
    Path output = write(sql.replace("TRY_CAST", "CAST"), "parquet", SMALL, stages);
    assertThat(joins(stages))
        .filteredOn(join -> join.keys().isEmpty())
        .as("only the one row of totals about an IN's values is joined without a key")
        .hasSizeLessThanOrEqualTo(
            from.contains("OR a.id IN") || from.contains("OR b.id IN") ? 1 : 0);
    assertThat(duck.difference(sql, "FROM " + DuckDb.quote(output))).isEmpty();
  }

  @Test
  void aKeyOfFewValuesIsNotTheOnlyOne() {
    assertThat(
            joins(run("SELECT count(*) AS n FROM a JOIN b ON a.kind = b.kind AND a.id = b.wide")))
        // The check of the key's cast adds joins, and none of them compares pairs.
        .allMatch(join -> join.residual().isEmpty())
        .allMatch(join -> !join.keys().isEmpty() || join.kind() == JoinKind.ANTI)
        .filteredOn(join -> join.kind() == JoinKind.INNER)
        .singleElement()
        .matches(join -> join.keys().size() == 2);
  }

  @Test
  void anIntegerIsSoughtAmongRangesOfDoubles() throws IOException {
    assertThat(joinsOfCount("a JOIN b ON a.id > b.wide AND a.id <= b.wide + 2", 139_997))
        .allMatch(join -> join.residual().size() == 2);
  }

  @Test
  void theValueOfACorrelatedSubqueryIsAKey() throws IOException {
    String from = "a, b WHERE a.id = (SELECT c.id + 1 FROM b c WHERE c.id = b.id)";
    assertThat(joinsOfCount(from, 69_999)).noneMatch(join -> join.keys().isEmpty());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "a, b, %s u(p) WHERE a.id::VARCHAR = p | 140000",
        "b, a, %s u(p) WHERE a.id::VARCHAR = p | 140000",
        "a CROSS JOIN b CROSS JOIN %s u(p) WHERE a.id::VARCHAR = p | 140000",
        "a, b JOIN %s u(p) ON a.id::VARCHAR = p | 140000",
        "a, b LEFT JOIN %s u(p) ON true WHERE a.id::VARCHAR = p | 140000",
        "a JOIN b ON a.kind = b.kind JOIN %s u(p) ON a.id::VARCHAR = p | 77000",
        "a, b, %s u(p), b c WHERE a.id = c.id AND b.id = c.id | 140000",
        "a, b, tags, %s u(p) WHERE a.id::VARCHAR = p AND tag = b.kind | 140000",
        "a JOIN b ON a.kind = b.kind, %s u(p) WHERE a.id::VARCHAR = p | 77000",
        "a CROSS JOIN b LEFT JOIN tags ON tag = b.kind, %s u(p) WHERE a.id::VARCHAR = p | 140000",
        "a, b, unnest(string_split(concat(a.id, ',x'), ',')) v(q), %s u(p) WHERE q = p | 140000"
      })
  void aPartOfATextIsAKey(String from, int count) throws IOException {
    String sql = from.formatted("unnest(string_split(b.code || ',7', ','))");
    assertThat(explain(sql)).doesNotContainPattern(TOO_MANY_ROWS);
    assertThat(joinsOfCount(sql, count)).noneMatch(join -> join.keys().isEmpty());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a, b WHERE (SELECT max(c.code::INT) FROM b c WHERE c.id = b.id + 0) > 5 | 69994",
        "a, b WHERE (SELECT max(c.code::INT) FROM b c WHERE c.id = b.id) > 5 | 69994",
        "a, b WHERE EXISTS (FROM b c WHERE c.id = a.id AND c.code::INT > 5) | 69994",
        "a, b, tags WHERE tag = a.kind AND EXISTS (FROM b c WHERE c.id = b.id AND c.code::INT > 5) | 69994",
        "a, b WHERE EXISTS (FROM b c WHERE c.id = b.id AND c.code::INT > 5) AND (SELECT max(c.code::INT) FROM b c WHERE c.id = b.id) < 99 | 93",
        "a, b WHERE EXISTS (FROM b c WHERE c.id = a.id AND c.code::INT > 5) AND (SELECT max(c.code::INT) FROM b c WHERE c.id = b.id) < 99 | 93",
        "a, b WHERE a.id % 70001 < 0 AND EXISTS (FROM b c WHERE c.id = b.id AND c.body::INT > 5) | 0"
      })
  void aSubqueryBeforeTheKeyDoesNotPairAllRows(String from, int count) throws IOException {
    String sql = from + " AND a.id = b.code::BIGINT";
    assertThat(explain(sql)).doesNotContainPattern(TOO_MANY_ROWS);
    joinsOfCount(sql, count);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "(SELECT max(c.code::INT) FROM b c WHERE c.id = b.id) > 5 | 69994",
        "EXISTS (FROM b c WHERE c.id = b.id AND c.id > c.wide - 1) | 70000",
        "kind < 9 AND (SELECT max(c.body::INT) FROM b c WHERE c.id = b.id) > 5 | 62994",
        "EXISTS (FROM b c WHERE c.id = b.id AND c.code::INT > 5) AND (SELECT max(sqrt(c.wide)) FROM b c WHERE c.id = b.id) < 10 | 94",
        "EXISTS (FROM b c WHERE c.id = b.id AND (SELECT max(d.code::INT) FROM b d WHERE d.id = c.id) > 5) | 69994"
      })
  void aGuardInsideASubqueryDoesNotPairAllRows(String inner, int count) throws IOException {
    String from = "a WHERE EXISTS (FROM b WHERE b.id = a.id AND %s)".formatted(inner);
    assertThat(explain(from)).doesNotContainPattern(TOO_MANY_ROWS);
    joinsOfCount(from, count);
  }

  @Test
  void aCastAndASubqueryBeforeTheKeyDoNotPairAllRows() {
    String key = "i.code::INT = c.id";
    String others =
        "c.code::INT > 3 AND c.kind < (SELECT max(p.code::INT) FROM b p WHERE p.id = i.id)";
    String from = "b i, b c WHERE %s AND %s";
    assertThat(explain(from.formatted(key, others))).doesNotContainPattern(TOO_MANY_ROWS);
    String plan = explain(from.formatted(others, key));
    assertThat(plan).doesNotContainPattern(TOO_MANY_ROWS);
  }

  @Test
  void aCastKeyBetweenTwoSubqueriesDoesNotPairAllRows() {
    String key = "o.code::INT = c.id";
    String in = "c.id IN (SELECT id FROM a)";
    String from =
        "b o, b c WHERE %s AND %s AND EXISTS (FROM b i WHERE i.id = o.id AND i.code::INT > 3)";
    assertThat(explain(from.formatted(key, in))).doesNotContainPattern(TOO_MANY_ROWS);
    String plan = explain(from.formatted(in, key));
    assertThat(plan).doesNotContainPattern(TOO_MANY_ROWS);
  }

  @Test
  void anExistsThatReadsTheOutermostRowDoesNotPairAllRows() {
    String flat =
        "a WHERE EXISTS (FROM b, b c WHERE b.id = a.id AND c.id = b.id AND c.kind > a.kind)";
    assertThat(explain(flat)).doesNotContainPattern(TOO_MANY_ROWS);
    String plan =
        explain(
            "a WHERE EXISTS (FROM b WHERE b.id = a.id AND EXISTS (FROM b c WHERE c.id = b.id AND c.kind > a.kind))");
    assertThat(plan).doesNotContainPattern(TOO_MANY_ROWS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "b i, b c WHERE c.code::INT > 3 AND c.kind < (SELECT max(p.code::INT) FROM b p WHERE p.id = i.id) AND i.code::INT = c.id | 69990",
        "b o, b c WHERE c.id IN (SELECT id FROM a) AND o.code::INT = c.id AND EXISTS (FROM b i WHERE i.id = o.id AND i.code::INT > 3) | 69996",
        "a, b WHERE b.id NOT IN (SELECT c.code::INT FROM b c WHERE c.id = b.id + 1) AND b.code::INT = a.id AND NOT EXISTS (FROM a c WHERE c.id = a.id + 1) | 1",
        "(FROM a ORDER BY id LIMIT 60000) a, b WHERE EXISTS (FROM b c WHERE c.id = a.id AND c.code::INT > 3) AND b.code::INT = a.id | 59996",
        "a, b, LATERAL (FROM b c WHERE c.id = a.id AND c.id >= b.id AND c.code::INT > 3) q WHERE a.id = b.id | 69996",
        "a, b, LATERAL (FROM b c WHERE c.id = a.id AND c.id >= b.id AND c.code::INT > 3) q WHERE a.id = b.code::INT | 69996",
        "a, a c, b, LATERAL (SELECT p::INT n FROM unnest(string_split(body, ',')) u(p)) z WHERE a.id = b.id AND a.kind < 9 AND n = c.id | 63000",
        "a WHERE EXISTS (FROM b WHERE b.id = a.id AND EXISTS (FROM b c WHERE c.id = b.id + 1 AND c.kind > a.kind)) | 63000",
        "a WHERE EXISTS (FROM b WHERE b.id = a.id AND NOT EXISTS (FROM b c WHERE c.id = b.id + 1 AND c.id > a.id)) | 1",
        "a WHERE EXISTS (FROM b WHERE b.id = a.id AND b.id < (SELECT max(c.id) FROM b c WHERE c.id = b.id + 1 AND c.id > a.id)) | 69999"
      })
  void noCopyOfTheOuterRowsLacksTheirKey(String from, int count) throws IOException {
    assertThat(explain(from)).doesNotContainPattern(TOO_MANY_ROWS);
    joinsOfCount(from, count);
  }

  /** Only the rows with a bad key, of which there are none, would be paired with all others. */
  @Test
  void aGuardThatReadsBothTablesGetsTheirKey() throws IOException {
    String from =
        "a, b WHERE EXISTS (FROM b c WHERE c.id = a.id AND c.id >= b.id AND c.code::INT > 3) AND a.id = b.code::INT";
    assertThat(explain(from).lines().filter(line -> line.contains("Scan b [id")))
        .anyMatch(line -> line.contains("where is_null(try_cast(code"));
    joinsOfCount(from, 69_996);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id IN (SELECT t%1$d.id FROM b t%1$d WHERE t%1$d.id = t%2$d.id AND code::INT > 3 AND %3$s)",
        "EXISTS (FROM b t%1$d WHERE t%1$d.id = t%2$d.id AND code::INT > 3 AND %3$s)"
      })
  void nestedSubqueriesWithCastsDoNotMultiply(String level) throws IOException {
    String condition = "kind < 9";
    for (int depth = 14; depth > 0; depth--) {
      condition = level.formatted(depth, depth - 1, condition);
    }
    String from = "b t0 WHERE id < 100 AND " + condition;
    assertThat(explain(from).lines().count()).isLessThan(1000);
    joinsOfCount(from, 86);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LEFT JOIN LATERAL (SELECT max(code::INT) AS x FROM few WHERE id = o.id + %1$d) t%1$d ON true",
        "LEFT JOIN few t%1$d ON t%1$d.id = (SELECT max(code::INT) FROM few WHERE id = o.id + %1$d)"
      })
  void leftJoinsWithCastsInSubqueriesDoNotMultiply(String join) throws IOException {
    String from =
        IntStream.range(0, 20)
            .mapToObj(join::formatted)
            .collect(Collectors.joining(" ", "few o ", ""));
    assertThat(explain(from).lines().count()).isLessThan(1000);
    joinsOfCount(from, 100);
  }

  @ParameterizedTest
  @CsvSource({"=, 96", "<, 95"})
  void aChainOfQueriesWithCastsInSubqueriesIsNotRefused(String comparison, int count)
      throws IOException {
    String step =
        ", w%d AS (FROM w%d o WHERE EXISTS (FROM few WHERE id %s o.id AND code::INT > 3))";
    String from =
        IntStream.range(0, 16)
            .mapToObj(i -> step.formatted(i + 1, i, comparison))
            .collect(Collectors.joining("", "(WITH w0 AS (FROM few)", " FROM w16)"));
    joinsOfCount(from, count);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "code::INT AS id FROM few WHERE",
        "max(code::INT) AS id FROM few WHERE",
        "max(id) AS id FROM few WHERE code::INT >= 0 AND"
      })
  void aChainOfLateralItemsWithCastsIsNotRefused(String start) throws IOException {
    String from =
        IntStream.range(0, 16)
            .mapToObj(i -> ", LATERAL (SELECT %s few.id = t%d.id) t%d".formatted(start, i, i + 1))
            .collect(Collectors.joining("", "few t0", " WHERE t16.id > 9"));
    joinsOfCount(from, 90);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b.id = o.id AND b.body::INT = a.id",
        "b.id = o.id AND a.id = o.code::INT",
        "b.id = o.code::INT AND b.code::INT = a.id",
        "b.id = o.code::INT AND b.kind <= a.kind AND b.code::INT = a.id"
      })
  void theSearchForAKeysFaultDoesNotPairAllRows(String conditions) throws IOException {
    String from =
        "b o WHERE kind < 9 AND (SELECT count(*) FROM b, a WHERE %s) = 1".formatted(conditions);
    assertThat(explain(from)).doesNotContainPattern(TOO_MANY_ROWS);
    joinsOfCount(from, 63_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CASE WHEN id %% 30000 = 7 THEN %s END > 0 | 3",
        "id %% 30000 <> 7 OR %s > 28 | 69999",
        "coalesce(nullif(id %% 30000, 7), %s) > 30000 | 2"
      })
  void aSubqueryThatMayFailRunsOnlyForTheRowsOfItsBranch(String test, int count)
      throws IOException {
    String from = "a WHERE " + test.formatted("(SELECT sum(code::INT) FROM b WHERE b.id <= a.id)");
    assertThat(explain(from)).containsPattern("Scan a \\[id] where .*30000");
    joinsOfCount(from, count);
  }

  @ParameterizedTest
  @CsvSource({
    "9, max(code::INT), ''",
    "12, max(code::INT), ''",
    "9, id, ORDER BY id DESC LIMIT 1",
    "20, id, ORDER BY id DESC LIMIT 1",
    "14, id, QUALIFY row_number() OVER (ORDER BY id DESC) = 1"
  })
  void itemsThatEachReadTheTwoBeforeAreNotRefused(int items, String value, String end)
      throws IOException {
    joinsOfCount(itemsThatReadTwo(items, value, end), 98);
  }

  private static String itemsThatReadTwo(int items, String value, String end) {
    String item =
        " LEFT JOIN LATERAL (SELECT %s AS id FROM few WHERE few.id <= coalesce(t%d.id, t%d.id) AND code::INT >= 2 %s) t%d ON true";
    return IntStream.range(0, items)
        .mapToObj(i -> item.formatted(value, i, Math.max(i - 1, 0), end, i + 1))
        .collect(Collectors.joining("", "few t0", " WHERE t%d.id = t0.id".formatted(items)));
  }

  @Test
  void aChainOfNextRowsWithCastsIsNotRefused() throws IOException {
    String next =
        " LEFT JOIN LATERAL (SELECT id FROM few WHERE id > coalesce(t%d.id, 50) AND code::INT > 0 ORDER BY id LIMIT 1) t%d ON true";
    String from =
        IntStream.range(0, 10)
            .mapToObj(i -> next.formatted(i, i + 1))
            .collect(Collectors.joining("", "few t0", " WHERE t10.id BETWEEN 51 AND 59"));
    joinsOfCount(from, 18);
  }

  @Test
  void leftJoinsWithGuardedCastsInSubqueriesAreNotRefused() throws IOException {
    String join =
        "LEFT JOIN few t%1$d ON o.kind > 0 AND t%1$d.id = (SELECT max(code::INT) FROM few WHERE id = o.id + %1$d)";
    String from =
        IntStream.range(0, 16)
            .mapToObj(join::formatted)
            .collect(Collectors.joining(" ", "few o ", ""));
    joinsOfCount(from, 100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXISTS (FROM a, b WHERE a.kind = o.kind AND b.kind = o.kind AND a.id %1$s AND b.id %1$s)",
        "EXISTS (FROM a, b WHERE a.kind = o.kind AND b.kind = o.kind AND a.id %1$s)",
        "NOT EXISTS (FROM a, b WHERE a.kind = o.kind AND b.kind = o.kind AND a.id %1$s AND b.id %1$s)",
        "o.id < 0 OR EXISTS (FROM a JOIN b ON o.id > 5 AND a.kind = o.kind WHERE b.kind = o.kind AND b.id %1$s)",
        "EXISTS (FROM b, a WHERE b.kind = o.kind AND b.code::INT %1$s AND a.kind = o.kind)"
      })
  void anExistsThinsEachOfTwoTablesByItsOwnWindow(String condition) throws IOException {
    String from = "few o WHERE " + condition.formatted("BETWEEN o.id - 90 AND o.id - 50");
    assertThat(explain(from)).doesNotContainPattern(TOO_MANY_ROWS);
    Path output =
        write(
            "SELECT count(*) AS n, min(id) AS least FROM " + from, "csv", SMALL, new ArrayList<>());
    assertThat(Files.readAllLines(output))
        .containsExactly("n,least", condition.startsWith("NOT") ? "50,0" : "50,50");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CASE WHEN %1$s > 0 THEN %2$s ELSE %3$s END NOT IN | 4",
        "CASE WHEN %1$s > 0 THEN %2$s ELSE %3$s END IN | 6"
      })
  void branchesWithCastsInSubqueriesBeforeInsAreNotRefused(String test, int times) {
    String value = "(SELECT max(code::INT) FROM few WHERE id = o.id + %d)";
    String where =
        IntStream.range(0, times)
            .mapToObj(
                i ->
                    test.formatted(
                            value.formatted(i), value.formatted(i + 10), value.formatted(i + 20))
                        + " (SELECT code::INT FROM few WHERE kind <= o.kind + %d)".formatted(i))
            .collect(Collectors.joining(" AND "));
    assertThat(explain("few o WHERE " + where)).isNotEmpty();
  }

  @Test
  void nestedNotInsWithCastsAreNotRefused() {
    run("SELECT id FROM " + nestedNotIns(4));
  }

  @Test
  void sixNestedNotInsWithCastsAreNotRefused() {
    run("SELECT id FROM " + nestedNotIns(5));
    run("SELECT id FROM " + nestedNotIns(6));
  }

  @Test
  void aNotInUnderAnOrIsNotRefused() {
    run(
        """
        SELECT id FROM few b WHERE b.id < 50 AND (b.kind < 2 OR b.id NOT IN (
          SELECT a.kind FROM (FROM few ORDER BY id LIMIT 9) a,
            LATERAL (SELECT p::INT AS n FROM unnest(string_split(b.code, ',')) u(p)) z
          WHERE b.code::INT <= (SELECT count(d.code::INT) FROM few d WHERE n BETWEEN 1 AND 7 AND d.kind = b.kind)
            AND n > 1))""");
  }

  @Test
  void theLatestRowWithinALateralItemIsFoundByItsKey() throws IOException {
    String from =
        """
            a o, LATERAL (SELECT z.id FROM a LEFT JOIN LATERAL (
              SELECT b.id FROM b WHERE b.id = o.id AND b.wide < a.small ORDER BY b.id DESC LIMIT 1) z ON true
            WHERE a.id = o.small + 1) y WHERE y.id > 0""";
    assertThat(explain(from)).doesNotContainPattern(TOO_MANY_ROWS);
    joinsOfCount(from, 69_998);
  }

  @Test
  void aTruncatedAmountGivesWholeDays() {
    run("SELECT day(INTERVAL (trunc(wide / 3)) DAY + INTERVAL 1 DAY) AS d FROM few");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "a o WHERE EXISTS (FROM a WHERE a.id = o.id + 1 AND 0 < (SELECT count(*) FROM b WHERE b.id = o.small + 2 AND b.id >= a.small)) | 69998",
        "a o WHERE EXISTS (FROM a WHERE a.id = o.id + 1 AND (a.kind = 0 OR EXISTS (FROM b WHERE b.id = o.small AND b.id >= a.small))) | 6999",
        "b WHERE (SELECT sum(length(p)) FROM a, unnest(string_split(concat(b.code, ',7'), ',')) u(p) WHERE a.id = b.id) = 3 | 90",
        "b WHERE EXISTS (FROM unnest(string_split(concat(b.code, ',7'), ',')) u(p), a WHERE a.id = b.id AND a.small > p::INT) | 69992",
        "a o WHERE EXISTS (FROM a, b WHERE a.id = o.id + 1 AND b.id = o.small + 2) | 69998",
        "a o WHERE EXISTS (FROM a, b WHERE a.id = o.id AND b.id = o.small AND o.kind < 9 AND b.body::INT > 3) | 62996"
      })
  void tablesThatOnlyTheOuterRowTiesAreJoinedThroughIt(String from, int count) throws IOException {
    assertThat(explain(from)).doesNotContainPattern(TOO_MANY_ROWS);
    joinsOfCount(from, count);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "EXISTS (FROM b, tags WHERE b.kind = o.kind AND tag = o.kind AND b.id + tag > o.id) | 69999",
        "EXISTS (FROM b, tags WHERE b.kind = o.kind AND b.id > o.id AND tag::VARCHAR::INT = o.kind) | 69990",
        "EXISTS (FROM b, tags WHERE b.kind = o.kind AND tag = (o.id > 9)::INT * 30) | 10",
        "o.id = 39 OR EXISTS (FROM b, tags WHERE b.kind = o.kind AND tag = (o.id > 9)::INT * 30) | 11"
      })
  void anExistsWithATinySecondTableStopsAtItsFirstMatch(String condition, int count)
      throws IOException {
    String from = "a o WHERE " + condition;
    assertThat(explain(from)).doesNotContainPattern(TOO_MANY_ROWS);
    joinsOfCount(from, count);
  }

  @Test
  void aKeyThatOnlyTheOuterRowTiesFailsJustWhereItIsReached() throws IOException {
    String from =
        "a o WHERE o.kind < %d AND EXISTS (FROM few, tags WHERE few.kind = o.kind AND few.body::INT = o.id AND tag = o.id %% 20)";
    joinsOfCount(from.formatted(9), 90);
    assertThatThrownBy(() -> joinsOfCount(from.formatted(10), 0)).hasMessageContaining("'n/a'");
  }

  @Test
  void aCastThatMatchesNullsIsAKeyInAGuardToo() throws IOException {
    String from =
        """
        a WHERE EXISTS (FROM few WHERE code::INT IS NOT DISTINCT FROM a.id)
          OR EXISTS (FROM b WHERE b.id = a.id AND b.code::INT > 69989)""";
    assertThat(joinsOfCount(from, 110))
        .filteredOn(join -> join.keys().isEmpty())
        .as("only the one row that holds the key's fault is joined without a key")
        .singleElement()
        .matches(
            join ->
                join.right().outputs().stream().allMatch(column -> column.name().equals("fault")));
  }

  private static String nestedNotIns(int levels) {
    String level =
        "id NOT IN (SELECT t%1$d.id + 0 FROM few t%1$d WHERE t%1$d.id = t%2$d.id AND code::INT > 3 AND %3$s)";
    String condition = "kind < 9";
    for (int depth = levels; depth > 0; depth--) {
      condition = level.formatted(depth, depth - 1, condition);
    }
    return "few t0 WHERE " + condition;
  }

  @Test
  void aLateralCastHidesNoKeyThatFollowsASubquery() {
    String plan =
        explain(
            """
            (SELECT sum(v) AS total FROM a, b, LATERAL (
               SELECT c.code::INT AS v FROM b c
               WHERE NOT EXISTS (FROM b d WHERE d.id = c.id AND d.code::INT = 9) AND c.id = b.id) z
             WHERE EXISTS (FROM a e WHERE e.id = a.id) AND b.code::INT = a.id) WHERE total > 0""");
    assertThat(plan).doesNotContainPattern(TOO_MANY_ROWS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXISTS (FROM b c WHERE c.id = a.id AND c.id = b.id AND c.kind < 9) AND a.id = b.body::INT",
        "EXISTS (FROM b c WHERE c.id = a.id AND c.code = b.code AND c.kind + a.kind < 18) AND a.id = b.body::INT",
        "(a.id, b.id) IN (SELECT id, id FROM b, range(2) WHERE kind < 9) AND a.id = b.body::INT",
        "EXISTS (FROM b c WHERE c.id = a.id AND c.body = b.code)"
      })
  void tablesAreJoinedThroughASubqueryThatReadsBoth(String where) throws IOException {
    assertThat(explain("a, b WHERE " + where))
        .doesNotContain("Join inner where")
        .doesNotContainPattern(TOO_MANY_ROWS);
    joinsOfCount("a, b WHERE " + where, 63_000);
  }

  @Test
  void aBadKeyThatSuchASubqueryPassesFails() {
    String from =
        "a, b WHERE EXISTS (FROM b c WHERE c.id = a.id AND c.id = b.id) AND a.id = b.body::INT";
    assertThatThrownBy(() -> joinsOfCount(from, 0)).hasMessageContaining("'n/a'");
  }

  @Test
  void aRowWithABadKeyMeetsOnlyThePartnersThatItsSubqueryGives() {
    String plan =
        explain(
            "a, b WHERE (SELECT count(*) FROM b c WHERE c.id = a.id AND c.id = b.id AND c.kind < 9) > 0 AND a.id = b.body::INT");
    KnownIssue.shows(
        "bad-key-meets-all-rows",
        "Join inner where",
        () -> assertThat(plan).doesNotContain("Join inner where"));
  }

  @Test
  void theOutermostRowsGuardASubqueryTwoLevelsDown() throws IOException {
    String from =
        "a WHERE kind < %d AND EXISTS (FROM b WHERE b.id = a.id AND (SELECT max(c.body::INT) FROM b c WHERE c.id = b.id) > 5)";
    joinsOfCount(from.formatted(9), 62_994);
    assertThatThrownBy(() -> joinsOfCount(from.formatted(10), 0)).hasMessageContaining("'n/a'");
  }

  @Test
  void aKeyThatMayFailComesBeforeAJoinOfManyPairs() throws IOException {
    String from =
        "b JOIN a ON a.kind = b.kind AND a.id = b.code::BIGINT JOIN a c ON c.kind = b.kind AND c.id = b.code::BIGINT + 10";
    assertThat(explain(from)).doesNotContainPattern(TOO_MANY_ROWS);
    joinsOfCount(from, 69_990);
  }

  @Test
  void aLateralSubqueryBeforeTheKeyDoesNotPairAllRows() throws IOException {
    String from =
        "a, b, LATERAL (FROM b c WHERE c.id = b.id AND c.code::INT > 5) q WHERE a.id = b.id";
    assertThat(explain(from)).doesNotContainPattern(TOO_MANY_ROWS);
    joinsOfCount(from, 69_994);
  }

  @ParameterizedTest
  @ValueSource(strings = {"=", "<", ">", "<=", ">="})
  void aKeyThatWouldBeRoundedStillFails(String comparison) {
    String sql = "SELECT count(*) AS n FROM huge JOIN b ON huge.id %s b.wide";
    assertThatThrownBy(() -> run(sql.formatted(comparison))).hasMessageContaining("be rounded");
  }

  @Test
  void aKeyAfterASubqueryStillRejectsABadValue() {
    String sql =
        "SELECT count(*) AS n FROM a, b WHERE a.kind IN (SELECT kind FROM b) AND a.id = b.body::BIGINT";
    assertThatThrownBy(() -> run(sql)).hasMessageContaining("n/a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id, kind", "kind, id, id + 1", "id, kind, id + 1, id + 2"})
  void rowsWithoutNullsAreNotComparedWithEveryRow(String columns) {
    String in = "(%1$s) IN (SELECT %1$s FROM b WHERE id %% 2 = 0)".formatted(columns);
    for (String condition : List.of("NOT " + in, in + " OR kind = 1")) {
      List<Stage> stages = run("SELECT count(*) AS n FROM a WHERE " + condition);
      // Without a key, rows meet only the patterns of nulls.
      assertThat(joins(stages))
          .filteredOn(join -> join.keys().isEmpty())
          .allMatch(JoinKeysTest::meetsPatterns);
      assertThat(joins(stages)).filteredOn(join -> !join.keys().isEmpty()).hasSizeGreaterThan(1);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "p,q | true",
        "p,q | y.p + y.q > 0",
        "p,q | y.p < 0",
        "p,q,r | true",
        "p,q,r,s | true",
        "p,q,r,s | y.p + y.q + y.r + y.s > 0",
        "p,q,r,s | y.p < 0",
        "s,r,q,p,q | y.p < 9",
        "p,q | y.s = x.s",
        "p,q | y.s < x.s"
      })
  void aRowIsUnknownIfSomeRowDiffersInNoKnownValue(String columns, String filter) {
    String in = "(%1$s) IN (SELECT %1$s FROM y WHERE %2$s)".formatted(columns, filter);
    String equal = columns.replace(",", " AND ").replaceAll("[p-s]", "x.$0 = y.$0");
    String expected =
        """
        SELECT *, (SELECT CASE WHEN bool_or(%1$s) THEN true WHEN bool_or((%1$s) IS NULL) THEN NULL ELSE false END
                   FROM y WHERE %2$s) AS found FROM x"""
            .formatted(equal, filter);
    Path values =
        write("SELECT *, " + in + " AS found FROM x", "parquet", SMALL, new ArrayList<>());
    Path absent =
        write(
            "SELECT *, false AS found FROM x WHERE NOT " + in, "parquet", SMALL, new ArrayList<>());
    assertThat(duck.difference(expected, "FROM " + DuckDb.quote(values))).isEmpty();
    assertThat(
            duck.difference(
                "FROM (" + expected + ") WHERE NOT found", "FROM " + DuckDb.quote(absent)))
        .isEmpty();
  }

  @Test
  void rowsOfManyColumnsWithNullsAreMatchedByKeys() {
    String sql = "SELECT count(*) AS n FROM x WHERE (p, q, r, s) NOT IN (SELECT p, q, r, s FROM y)";
    List<Stage> stages = new ArrayList<>();
    write(sql, "parquet", SMALL, stages);
    assertThat(joins(stages))
        .allMatch(join -> join.keys().isEmpty() ? meetsPatterns(join) : join.residual().isEmpty());
  }

  private static boolean meetsPatterns(Node.Join join) {
    return Nodes.inputs(join).stream()
        .anyMatch(
            side -> side.outputs().stream().allMatch(column -> column.type().equals(Type.BOOLEAN)));
  }

  private static String explain(String from) {
    return Reference.explain(
        "SELECT count(*) FROM " + from,
        TABLES,
        ObjectStores.fromEnvironment(),
        Environment.at(Instant.EPOCH));
  }

  /** For the queries on which DuckDB tries every pair. */
  private static List<Node.Join> joinsOfCount(String from, int count) throws IOException {
    List<Stage> stages = new ArrayList<>();
    Path output = write("SELECT count(*) AS n FROM " + from, "csv", SMALL, stages);
    assertThat(Files.readAllLines(output)).containsExactly("n", Integer.toString(count));
    return joins(stages);
  }

  private static List<Node.Join> joins(List<Stage> stages) {
    return stages.stream()
        .flatMap(stage -> Nodes.find(stage.program().root(), Node.Join.class).stream())
        .toList();
  }
}
