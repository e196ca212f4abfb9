package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.StageSummary;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DISTINCT aggregates move each value once, and by itself. DuckDB checks each answer. */
class DistinctValuesTest extends StagedQueries {
  /** Some tags are in it twice, some once, and some not at all. */
  @BeforeAll
  static void makeLookUp() {
    table("twice", "SELECT (i % 15)::INTEGER AS tag, 'l' || i % 4 AS l FROM range(20) t(i)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(DISTINCT id) AS a, count(DISTINCT CASE WHEN v < 20000 THEN id END) AS b, sum(DISTINCT id) FILTER (WHERE k > 5) AS c, sum(v) AS d FROM facts GROUP BY tag",
        "count(DISTINCT id) FILTER (WHERE k > 5) AS a, avg(DISTINCT id) FILTER (WHERE tag < 19) AS b, count(DISTINCT id) FILTER (WHERE v > 9) AS c FROM facts",
        "tag, w, count(DISTINCT id) AS a, count(*) AS b, max(k) AS c FROM (SELECT *, v % 3 AS w FROM facts) GROUP BY CUBE (tag, w)",
        "tag, w, sum(DISTINCT id) AS a FROM (SELECT *, k % 2 AS w FROM facts) GROUP BY GROUPING SETS (tag, w, (tag, w))"
      })
  void severalCountsOfOneColumnMoveItOnce(String query) {
    Run run = runRecorded("SELECT " + query, SMALL, 4, false);
    assertThat(run.summaries().values().stream().mapToLong(StageSummary::rows).sum())
        .isLessThan(FACTS * 5L / 4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(DISTINCT k) FILTER (WHERE tag = 1) AS a, count(DISTINCT k) FILTER (WHERE tag > 99) AS b, count(DISTINCT v) AS c, count(DISTINCT v) FILTER (WHERE k = 7) AS d, count(*) AS e FROM facts",
        "v % 5 AS w, count(DISTINCT k) AS a, count(DISTINCT k) FILTER (WHERE tag = 1) AS b, min(k) AS c FROM facts GROUP BY ROLLUP (w)",
        "tag, count(DISTINCT k) AS a, count(k) AS b FROM facts GROUP BY ROLLUP (tag)",
        "tag, count(DISTINCT k) AS a, count(*) AS b FROM facts WHERE v < 0 GROUP BY ROLLUP (tag)",
        "tag, count(DISTINCT tag) AS a, sum(DISTINCT tag) AS b FROM facts GROUP BY CUBE (tag)",
        "tag, count(DISTINCT 1) AS a FROM facts WHERE v < 0 GROUP BY GROUPING SETS ((), (), tag)"
      })
  void nullsAndEmptySetsCountAsTheyShould(String query) {
    assertThat(run("SELECT " + query)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tag, count(DISTINCT v) AS n FROM facts GROUP BY 1                                         | v           | tag, v
          tag, count(DISTINCT k) AS n FROM facts GROUP BY 1                                         | k           | tag, k
          v, count(DISTINCT id) AS n FROM facts GROUP BY 1                                          | v           | v, id
          label, count(DISTINCT v) AS n, sum(k) AS s FROM facts JOIN tags USING (tag) GROUP BY 1    | v           | v, tag, sum
          l, count(DISTINCT k) AS n, count(*) AS c FROM facts LEFT JOIN twice USING (tag) GROUP BY 1 | k           | k, tag, count
          label, count(DISTINCT v) AS n, max(t.tag + v) AS m FROM facts JOIN tags t USING (tag) GROUP BY 1 | v    | label, v, max
          """)
  void theValuesOfFewGroupsAreSpreadByThemselves(String query, String keys, String columns) {
    Stage scan =
        run("SELECT " + query).stream()
            .filter(stage -> stage.label().contains("scan facts"))
            .findFirst()
            .orElseThrow();
    assertThat(hashKeys(List.of(scan))).containsExactly("[" + keys + "]");
    assertThat(scan.program().root().outputs().stream().map(Symbol::name))
        .containsExactly(columns.split(", "));
  }
}
