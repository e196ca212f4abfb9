package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A JSON column's time with an offset is an instant, but a cast sees the clock that was written.
 */
class JsonOffsetsTest extends TextTableTests {
  private static final String RECORDS =
      """
      {"id": 1, "v": "2026-01-14T23:00:00-05:00", "w": "2026-03-01T01:00:00.123456789+09:00", "p": {"a": 1}}
      {"id": 2, "v": "2026-01-20T01:30:00.5+05:30", "p": {"a": 2}}
      {"id": 3, "v": "2026-01-25T23:00:00Z", "w": "2026-01-02T22:00:00-08:00"}
      {"id": 4, "w": "2026-02-02T22:00:00-08:00"}
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, v::DATE, date(v), TRY_CAST(v AS DATE), v::TIMESTAMP, v::TIME, w::DATE FROM t WHERE id IN (1, 3) ORDER BY id",
        "SELECT v::VARCHAR, left(v::VARCHAR, 10), hour(v::TIMESTAMP), v::TIMESTAMP(0) FROM t WHERE id = 1",
        "SELECT v::TIMESTAMPTZ::DATE, day(v::TIMESTAMPTZ), v::DATE FROM t WHERE id = 1",
        "SELECT x::DATE FROM (SELECT v::TIMESTAMPTZ x FROM t WHERE id = 1)",
        "SELECT id FROM t WHERE v::DATE = '2026-01-14'",
        "SELECT v::DATE, count(*) FROM t WHERE id < 4 GROUP BY v::DATE ORDER BY 1",
        "SELECT v::DATE FROM t GROUP BY ROLLUP (v) HAVING v IS NOT NULL ORDER BY 1",
        "SELECT min(v)::DATE, (max(v) FILTER (id < 3))::DATE, arg_min(v, id)::DATE, first(v ORDER BY id)::DATE FROM t",
        "SELECT coalesce(v, w)::DATE, greatest(v, w)::DATE, least(v, w)::DATE, (CASE WHEN id < 3 THEN v ELSE w END)::DATE FROM t ORDER BY id",
        "SELECT nullif(coalesce(v, w), w)::DATE FROM t WHERE id = 1",
        "SELECT (lag(v) OVER o)::DATE, (first_value(v) OVER o)::DATE, (max(v) OVER o)::DATE FROM t WINDOW o AS (ORDER BY id) QUALIFY id = 2",
        "WITH u AS (FROM t) SELECT a.v::DATE, b.v::DATE FROM u a JOIN u b ON a.id + 1 = b.id WHERE a.id = 1",
        "SELECT v::DATE FROM t a FULL JOIN t b USING (v) WHERE a.id = 1",
        "SELECT v::DATE FROM (SELECT v FROM t UNION SELECT w FROM t) WHERE v IS NOT NULL ORDER BY 1",
        "SELECT v::DATE FROM (SELECT DISTINCT * FROM t ORDER BY v LIMIT 1)",
        "SELECT (SELECT v FROM t WHERE id = 1)::DATE",
        "SELECT id, (SELECT count(*) FROM t u WHERE u.v::DATE < t.v::DATE + 6) FROM t ORDER BY id",
        "SELECT d FROM t, LATERAL (SELECT v::DATE d) WHERE id = 1",
        "SELECT x::DATE FROM (SELECT unnest([v]) x FROM t WHERE id = 1)",
        "SELECT mode(v)::DATE FROM t WHERE id = 1",
        "SELECT quantile_disc(v, 0.5)::DATE FROM t WHERE id = 1",
        "SELECT last(v ORDER BY id DESC)::DATE, any_value(v)::DATE FROM t WHERE id = 1",
        "SELECT x::DATE FROM (SELECT v, w FROM t WHERE id = 1) UNPIVOT (x FOR n IN (v, w)) ORDER BY 1",
        "SELECT v || '', concat(v, 'x') FROM t WHERE id = 1",
        "SELECT v::DATE, p ->> 'a', p.a FROM t WHERE id = 1"
      })
  void aCastHasTheDayAndTheClockOfDuckDb(String sql) throws IOException {
    assertAsInDuckDb(write("a.json", RECORDS), sql);
  }

  @Test
  void everyOtherUseSeesTheInstant() throws IOException {
    write("a.json", "{\"v\": \"2026-01-14T23:00:00-05:00\"}\n{\"v\": \"2026-01-15T01:00:00Z\"}\n");
    assertThat(run("SELECT *, v::DATE, (v + INTERVAL 1 HOUR)::DATE FROM t ORDER BY v"))
        .isEqualTo(
            "2026-01-15 01:00:00+00,2026-01-15,2026-01-15 2026-01-15 04:00:00+00,2026-01-14,2026-01-15");
    assertThat(run("SELECT DISTINCT (v AT TIME ZONE 'UTC')::DATE FROM t")).isEqualTo("2026-01-15");
  }

  @Test
  void anOffsetAfterTheSampleCounts() throws IOException {
    write(
        "a.json",
        "{\"id\": 0, \"v\": \"2026-01-20T00:00:00Z\"}\n".repeat(150_000)
            + "{\"id\": 1, \"v\": \"2026-01-14T23:00:00-05:00\"}\n");
    assertThat(run("SELECT min(v::DATE) FROM t")).isEqualTo("2026-01-14");
    assertThat(run("SELECT *, v::DATE FROM t WHERE id = 1"))
        .isEqualTo("1,2026-01-15 04:00:00+00,2026-01-14");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT list(%s)[1]::DATE FROM t",
        "SELECT x::DATE FROM (SELECT unnest(l) x FROM (SELECT list(%s) l FROM t))",
        "SELECT list_transform([%s], x -> x::DATE)[1] FROM t",
        "SELECT s.a::DATE FROM (SELECT max({a: %s}) s FROM t)"
      })
  void anOffsetThatCannotReachItsCastFailsTheJob(String sql) throws IOException {
    write("a.json", "{\"v\": \"2026-01-14T23:00:00-05:00\"}\n");
    assertThatThrownBy(() -> run(sql.formatted("v"))).hasMessageContaining("TIMESTAMPTZ");
    assertThat(run(sql.formatted("v::TIMESTAMPTZ"))).isEqualTo("2026-01-15");
    write("a.json", "{\"v\": \"2026-01-14T23:00:00+00:00\"}\n");
    assertThat(run(sql.formatted("v"))).isEqualTo("2026-01-14");
  }
}
