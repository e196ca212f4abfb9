package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.plan.table.TextOptions.DateOrder;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A date or a time within a nested JSON value keeps the spelling that its file has. */
class NestedJsonTimesTest extends TextTableTests {
  private static final String SEEN = "2026-01-14T23:00:00Z";

  private Path give(String... times) throws IOException {
    return write(
        "a.json",
        Stream.of(times)
            .map("{\"id\": 1, \"p\": {\"seen\": \"%1$s\", \"stops\": [\"%1$s\"]}}\n"::formatted)
            .collect(Collectors.joining()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-01-14T23:00:00.120Z",
        "2026-01-14T23:00:00",
        "2026-01-14 23:00:00Z",
        "2026-01-14 23:00",
        "2026-01-14 23:00:00.123456780",
        "23:00:00Z",
        "2026-01-14|2026-01-15 23:00:00",
        "2026-01-14T23:00:00Z|2026-01-15 23:00:00"
      })
  void whatDuckDbKeepsAsTextIsText(String times) throws IOException {
    assertAsInDuckDb(
        give(times.split("\\|")),
        "SELECT p.seen, p.seen::VARCHAR, left(p.seen, 11), p.stops[1] FROM t ORDER BY 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {SEEN, "2026-01-14 23:00:00.120", "08:00:00.50", "2026-01-14", "08:00:00"})
  void aTimeIsCastToTheTextOfItsFile(String time) throws IOException {
    give(time);
    String sql =
        """
        SELECT p.seen::VARCHAR, p.stops[1]::VARCHAR, list_transform(p.stops, x -> x::VARCHAR)[1]
        FROM t""";
    assertThat(run(sql)).isEqualTo(String.join(",", time, time, time));
    options = new TextOptions(null, null, null, null, List.of(), DateOrder.DMY, null, null);
    assertThat(run(sql)).isEqualTo(String.join(",", time, time, time));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT p.seen < '2026-01-14 23:30:00', p.seen = '2026-01-14 23:00:00', p.seen <> '2026-01-15' FROM t",
        "SELECT p.seen <= '2026-01-15', '2026-01-15' < p.stops[1], p.seen IS DISTINCT FROM '2026-01-15' FROM t",
        "SELECT p.seen IN ('2026-01-15', '2026-01-16'), p.seen NOT IN ('2026-01-14 23:00:00') FROM t",
        "SELECT count(*) FROM t WHERE p.seen BETWEEN '2026-01-14 00:00:00' AND '2026-01-14 23:59:59'",
        "SELECT min(p.seen) < '2026-01-14 23:30:00', count(*) FILTER (p.seen <= '2026-01-15') FROM t",
        "SELECT coalesce(p.stops[2], p.seen) < '2026-01-14 23:30:00' FROM t",
        "SELECT x < '2026-01-14 23:30:00' FROM (SELECT unnest(p.stops) x FROM t)",
        "SELECT len(list_filter(p.stops, x -> x < '2026-01-14 23:30:00')) FROM t",
        "SELECT CASE p.seen WHEN '2026-01-15' THEN 1 END IS NULL, nullif(p.seen, '2026-01-15') IS NULL FROM t",
        "SELECT count(b.id) FROM t a LEFT JOIN t b ON a.p.seen = b.p.seen AND b.p.seen <= '2026-01-15'",
        "WITH u AS (SELECT p.* FROM t) SELECT count(*) FROM u a, u b WHERE a.seen <= '2026-01-15'",
        "SELECT (SELECT count(*) FROM t u WHERE u.id = t.id AND u.p.seen <= '2026-01-15') FROM t",
        "SELECT p.seen::DATE, hour(p.seen), strftime(p.seen, '%d %H') FROM t"
      })
  void itIsComparedWithAConstantAsATime(String sql) throws IOException {
    for (String time : List.of("2026-01-14T23:00:00Z", "2026-01-14 23:00:00.000")) {
      String midnight = time.replace("14", "15").replace("23", "00");
      assertAsInDuckDb(give(time, midnight), sql + " ORDER BY ALL");
    }
  }

  @Test
  void soIsATimeOfDay() throws IOException {
    assertAsInDuckDb(give("08:00:00.000"), "SELECT p.seen = '08:00:00', p.seen > '08:00' FROM t");
  }

  @Test
  void whatIsNoTimeIsComparedAsText() throws IOException {
    give(SEEN);
    String sql =
        """
        SELECT p.seen <> '', p.seen > '2026-01', coalesce(p.stops[2], 'none') > '2026-01-15',
          left(p.seen, 10) = '2026-01-14', p.seen LIKE '%T23%' FROM t""";
    assertThat(run(sql)).isEqualTo("true,true,true,true,true");
  }

  @Test
  void itTakesAnIntervalAsInDuckDb() throws IOException {
    Path file = give(SEEN);
    assertAsInDuckDb(file, "SELECT p.seen::TIMESTAMP + INTERVAL 1 DAY FROM t");
    KnownIssue.shows(
        "nested-json-time-needs-cast",
        "Add a CAST",
        () -> assertAsInDuckDb(file, "SELECT p.seen + INTERVAL 1 DAY FROM t"));
  }
}
