package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.testkit.DuckDb;
import dev.daybreak.testkit.KnownIssue;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As {@link GuardsTest}, for the places where a guard is the hardest to keep. */
class GuardLimitsTest extends StagedQueries {
  private static final String GREATEST =
      "(SELECT max(CAST(body AS INT)) FROM notes e WHERE e.k = d.k)";

  @BeforeAll
  static void makeNotes() {
    table(
        "notes",
        "SELECT i % 60 AS k, if(i % 2 = 0, (i % 7)::VARCHAR, 'n/a') AS body FROM range(600) t(i)");
    table("meters", "SELECT i AS k, i % 2 = 0 AS used, (i % 7)::INTEGER AS n FROM range(60) t(i)");
  }

  private static void check(String sql) {
    Path output = write(sql, "parquet", Sizing.DEFAULT, new ArrayList<>());
    assertThat(duck.difference(sql.replace("CAST(", "TRY_CAST("), "FROM " + DuckDb.quote(output)))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n, sum(CASE WHEN used THEN %s END) AS x FROM meters d GROUP BY ROLLUP (n)",
        "SELECT n, median(CASE WHEN used THEN %s END) AS x FROM meters d GROUP BY ROLLUP (n)",
        "SELECT n, used, count(DISTINCT CASE WHEN used THEN %s END) AS x, count(*) AS c FROM meters d GROUP BY GROUPING SETS (n, used)"
      })
  void aBranchInAnAggregateGuardsUnderGroupingSets(String sql) {
    check(sql.formatted(GREATEST));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CASE WHEN (SELECT min(CAST(u.k::VARCHAR AS INT)) %% 2 = 0 FROM meters u WHERE u.k = d.k) THEN %s END AS x FROM meters d",
        "SELECT (SELECT max(%s) FROM (FROM meters u WHERE u.used AND u.n = o.n ORDER BY k LIMIT 2) d) AS x FROM meters o",
        "SELECT d.k, e.body FROM (FROM meters WHERE used) d LEFT JOIN notes e ON e.k = d.k AND CAST(body AS INT) = d.n"
      })
  void otherGuardsHoldToo(String sql) {
    KnownIssue.shows("guard-does-not-hold", "n/a", () -> check(sql.formatted(GREATEST)));
  }

  @Test
  void aConditionAfterManySubqueriesStillGuards() {
    String many =
        IntStream.range(0, 8)
            .mapToObj(
                i ->
                    "(SELECT min(CAST(u.k::VARCHAR AS INT)) FROM meters u WHERE u.k = d.k) > -%d AND "
                        .formatted(i + 1))
            .collect(Collectors.joining());
    String sql =
        "SELECT k FROM meters d WHERE %s EXISTS (FROM meters u WHERE u.k = d.k AND u.used) AND %s > 3";
    KnownIssue.shows("guard-does-not-hold", "n/a", () -> check(sql.formatted(many, GREATEST)));
  }
}
