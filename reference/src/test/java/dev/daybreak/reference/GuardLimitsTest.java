package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.testkit.DuckDb;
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
    table("a", "SELECT i AS id, i % 10 AS kind FROM range(15000) t(i) WHERE kind < 9");
    table(
        "b",
        """
        SELECT i AS id, i % 10 AS kind, if(kind = 9, 'n/a', nullif(i, 5)::VARCHAR) AS code,
               if(kind = 9, 9007199254740993, i) AS huge FROM range(15000) t(i)""");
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
        "SELECT CASE WHEN k > 50 THEN 0 WHEN EXISTS (FROM meters u WHERE u.k = d.k AND CAST(u.k::VARCHAR AS INT) %% 2 = 1) THEN 1 WHEN %1$s > 5 THEN 2 ELSE %1$s END AS x FROM meters d",
        "SELECT (SELECT max(%s) FROM (FROM meters u WHERE u.n = o.n QUALIFY row_number() OVER (ORDER BY used DESC, k) < 3) d) AS x FROM meters o",
        "SELECT (SELECT max(%s) FROM (FROM meters u WHERE u.used AND u.n = o.n ORDER BY k LIMIT 2) d) AS x FROM meters o",
        "SELECT d.k, e.body FROM (FROM meters WHERE used) d LEFT JOIN notes e ON e.k = d.k AND CAST(body AS INT) = d.n"
      })
  void otherGuardsHoldToo(String sql) {
    check(sql.formatted(GREATEST));
  }

  @Test
  void aCommaJoinsKeyGuardsALaterLateral() {
    String parts = "LATERAL (SELECT CAST(p AS INT) n FROM unnest(string_split(code, ',')) u(p)) z";
    check("SELECT sum(n)::BIGINT AS x FROM b JOIN a ON a.id = b.id, " + parts);
    check("SELECT sum(n)::BIGINT AS x FROM b, a, %s WHERE a.id = b.id".formatted(parts));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b, a, LATERAL (SELECT max(CAST(p AS INT)) n FROM %s) z WHERE a.id = b.id",
        "b, a, LATERAL (SELECT CAST(p AS INT) n FROM %s) z WHERE a.id = CAST(b.id::VARCHAR AS INT)",
        "b, a, LATERAL (SELECT p, CAST(p AS INT) n FROM %s) z WHERE a.id::VARCHAR = p",
        "b, a LEFT JOIN LATERAL (SELECT CAST(p AS INT) n FROM %s) z ON true WHERE a.id = b.id",
        "b, LATERAL (SELECT max(CAST(p AS INT)) n FROM %s) z WHERE kind < 9",
        "b, a, LATERAL (SELECT CAST(code AS INT) n FROM b c WHERE c.id = b.id) z WHERE a.id = b.id"
      })
  void theWhereGuardsALateral(String from) {
    check(
        "SELECT sum(n)::BIGINT AS x FROM "
            + from.formatted("unnest(string_split(code, ',')) u(p)")
                .replaceFirst("^b, a", "(FROM b WHERE id < 50) b, (FROM a WHERE id < 50) a"));
  }

  /** The first two guards are null, not false, for the bad rows. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CAST(nullif(b.kind, 9)::VARCHAR AS INT) >= 0 AND CAST(code AS INT) = a.id",
        "CAST(nullif(b.kind, 9)::VARCHAR AS INT) >= 0 AND CAST(code AS INT) IN (SELECT k FROM meters) AND a.id = b.id + 1",
        "EXISTS (FROM a c WHERE c.id = CAST(b.id::VARCHAR AS INT)) AND NOT EXISTS (FROM b c WHERE c.id = CAST(b.code AS INT)) AND a.id = b.id + 1",
        "CAST(a.id::VARCHAR AS INT) = b.id AND CAST(code AS INT) IN (SELECT k FROM meters WHERE k < 3)"
      })
  void aConditionThatMayFailGuardsTheNext(String conditions) {
    check("SELECT count(*) AS n FROM a, b WHERE " + conditions);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 16})
  void aConditionAfterManySubqueriesStillGuards(int count) {
    String many =
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    "(SELECT min(CAST(u.k::VARCHAR AS INT)) FROM meters u WHERE u.k = d.k) > -%d AND "
                        .formatted(i + 1))
            .collect(Collectors.joining());
    String sql =
        "SELECT k FROM meters d WHERE %s EXISTS (FROM meters u WHERE u.k = d.k AND u.used) AND %s > 3";
    check(sql.formatted(many, GREATEST));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a JOIN b ON a.kind = b.kind AND a.id = CAST(code AS BIGINT)",
        "a LEFT JOIN b ON a.kind = b.kind AND a.id = CAST(code AS BIGINT)",
        "a RIGHT JOIN b ON a.kind = b.kind AND a.id = CAST(code AS BIGINT)",
        "a FULL JOIN b ON a.kind = b.kind AND a.id = CAST(code AS BIGINT)",
        "b SEMI JOIN a ON a.kind = b.kind AND a.id = CAST(code AS BIGINT)",
        "b ANTI JOIN a ON a.kind = b.kind AND a.id = CAST(code AS BIGINT)",
        "a JOIN b ON a.kind >= b.kind AND a.id = CAST(code AS BIGINT)",
        "a, b WHERE a.id IN (SELECT id FROM a WHERE id % 3 = 0) AND a.kind >= b.kind AND a.id = CAST(code AS BIGINT)",
        "a JOIN b ON a.kind = b.kind AND a.id = CAST(code AS BIGINT) JOIN b c ON c.kind = a.kind AND CAST(c.code AS BIGINT) = a.id + 10",
        "a, b WHERE EXISTS (FROM meters WHERE k = a.kind AND k >= b.kind) AND a.id = CAST(code AS BIGINT)",
        "a, b WHERE EXISTS (FROM meters WHERE k = a.kind AND k = b.kind AND CAST(n::VARCHAR AS INT) < 7) AND a.id = CAST(code AS BIGINT)",
        "a, b WHERE (SELECT count(*) FROM meters WHERE k = a.kind AND k = b.kind) > 0 AND a.id = CAST(code AS BIGINT)",
        "a JOIN b ON (a.kind > b.kind AND a.id = CAST(code AS BIGINT)) OR (a.kind = b.kind AND a.id = CAST(code AS BIGINT) AND a.id > 9)"
      })
  void aConditionOnBothSidesGuardsAKey(String from) {
    String sql = "SELECT count(*) AS n FROM " + from;
    Path output = write(sql, "parquet", SMALL, new ArrayList<>());
    assertThat(duck.difference(sql.replace("CAST(", "TRY_CAST("), "FROM " + DuckDb.quote(output)))
        .isEmpty();
    assertThatThrownBy(() -> run("WITH a AS (SELECT id, id % 10 AS kind FROM b) " + sql))
        .hasMessageContaining("Cannot cast the VARCHAR 'n/a'");
  }

  @Test
  void aConditionOnBothSidesGuardsAKeyThatWouldBeRounded() {
    run("SELECT count(*) AS n FROM a JOIN b ON a.kind >= b.kind AND a.id::DOUBLE = huge");
  }
}
