package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.stage.StageSummary;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules that spare a window's rows a sort or a move, and where they must not. */
class FewerSortsTest extends StagedQueries {
  private static final int READINGS = 60_000;

  @BeforeAll
  static void makeReadings() {
    table(
        "readings",
        """
        SELECT i AS id, nullif(hash(i) %% 6, 0)::INTEGER AS site, nullif(hash(i, 1) %% 41, 7)::INTEGER AS level,
               ['-0.0', '0.0', '1.5', 'NaN', '-2', NULL][1 + (hash(i, 2) %% 6)::INTEGER]::DOUBLE AS real,
               'w' || hash(i, 3) %% 9 AS word, (hash(i, 4) %% 100000)::BIGINT AS amount,
               CASE WHEN i %% 5 = 0 THEN 7 ELSE (hash(i, 5) %% 9000)::BIGINT END AS visit
        FROM range(%d) t(i)"""
            .formatted(READINGS));
  }

  /** Each query has the scans of its table, and the times that all its rows move, rounded. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2 | 0 | sum(amount * n) AS a FROM (SELECT amount, count(level) OVER (PARTITION BY site) AS n FROM readings)
          3 | 0 | count(*) AS n FROM (SELECT amount > avg(amount) OVER (PARTITION BY word) AND id < max(id) OVER (PARTITION BY site, real) AS b FROM readings) WHERE b
          2 | 0 | sum(id * r) AS a, sum(id * d) AS b, sum(s) AS c FROM (SELECT id, rank() OVER w AS r, dense_rank() OVER w AS d, sum(amount) OVER w AS s FROM readings WHERE id > 9 WINDOW w AS (PARTITION BY site ORDER BY level DESC NULLS FIRST))
          1 | 1 | sum(id * n) AS a FROM (SELECT id, count(*) OVER (PARTITION BY amount) AS n FROM readings)
          1 | 1 | sum(id * n) AS a FROM (SELECT id, row_number() OVER (PARTITION BY level ORDER BY word, id) AS n FROM readings)
          1 | 1 | sum(id * n) AS a FROM (SELECT id, count(*) OVER (PARTITION BY level ORDER BY site RANGE 1 PRECEDING) AS n FROM readings)
          """)
  void aWindowWithFewGroupsOfPeersIsAJoin(int scans, int moves, String query) {
    assertCost(query, scans, moves);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | 0 | site, median(level) AS a, quantile_disc(level, 0.9) AS b, sum(amount + 1) AS c, count(*) AS d FROM readings GROUP BY 1
          1 | 0 | quantile_cont(level * 2, 0.25) AS a, quantile_disc(level * 2, 0) AS b, quantile_cont(level * 2, 1) AS c FROM readings
          1 | 0 | site, quantile_disc(real, 0.7) AS a, quantile_disc(real, 0.95) AS b FROM readings GROUP BY 1
          1 | 0 | site, percentile_disc(0.3) WITHIN GROUP (ORDER BY word DESC) AS a FROM readings GROUP BY 1
          1 | 0 | word, median(level) FILTER (WHERE site = 2) AS a FROM readings GROUP BY 1
          2 | 0 | site, median(level) AS a, quantile_disc(word, 0.5) AS b FROM readings GROUP BY 1
          1 | 1 | level, median(amount) AS a, median(id) AS b FROM readings GROUP BY 1
          """)
  void quantilesOfFewValuesCountThemFirst(int scans, int moves, String query) {
    assertCost(query, scans, moves);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2 | 0 | id, rank() OVER (PARTITION BY site ORDER BY amount // 50 DESC) AS r FROM readings QUALIFY r <= 3
          2 | 0 | id, dense_rank() OVER w AS r, rank() OVER w AS s FROM readings WINDOW w AS (PARTITION BY word ORDER BY level NULLS FIRST) QUALIFY r < 3
          2 | 0 | id, rank() OVER (ORDER BY real, visit DESC) AS r FROM readings QUALIFY r = 1
          1 | 1 | sum(id) AS a FROM (FROM readings QUALIFY rank() OVER (PARTITION BY amount ORDER BY level) = 1)
          1 | 1 | id, rank() OVER w AS r, cume_dist() OVER w AS c FROM readings WINDOW w AS (PARTITION BY level ORDER BY amount) QUALIFY r < 3
          """)
  void onlyTheBestRowsOfFewPartitionsAreRanked(int scans, int moves, String query) {
    assertCost(query, scans, moves);
  }

  /** A fifth of the rows have one key, and only those move again. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(id * n) AS a FROM (SELECT id, sum(gap) OVER (PARTITION BY visit ORDER BY amount, id) AS n FROM %s WHERE gap > -5000)",
        "sum(n * n) AS a FROM (SELECT count(*) AS n FROM %s GROUP BY visit, gap)",
        "sum(id) AS a FROM (FROM %s QUALIFY row_number() OVER (PARTITION BY visit ORDER BY gap, id) < 3)"
      })
  void coldPartitionsStayInPlaceAboveAHotWindow(String query) {
    String gaps =
        "(SELECT *, amount - lag(amount) OVER (PARTITION BY visit ORDER BY id) AS gap FROM readings)";
    assertCost(query.formatted(gaps), 1, 1);
  }

  private static void assertCost(String query, int scans, int moves) {
    Run run = runRecorded("SELECT " + query, SMALL, 4, false);
    assertThat(
            run.stages().stream()
                .flatMap(stage -> Nodes.find(stage.program().root(), Node.Scan.class).stream()))
        .hasSize(scans);
    long moved = run.summaries().values().stream().mapToLong(StageSummary::rows).sum();
    assertThat(Math.round((double) moved / READINGS)).as("%d rows moved", moved).isEqualTo(moves);
  }
}
