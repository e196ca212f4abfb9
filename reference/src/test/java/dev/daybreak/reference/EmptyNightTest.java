package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that runs on a night with rows also runs when its columns have no value. */
class EmptyNightTest {
  private static final String HEADER = "id,hub,day,ts,amount\n";

  @TempDir Path folder;
  private TestTable table;
  private int nights;

  @BeforeEach
  void open() {
    table = new TestTable(folder);
  }

  @AfterEach
  void close() {
    table.close();
  }

  private void night(String rows, String sql) throws IOException {
    Path file = Files.writeString(folder.resolve("night-" + nights++ + ".csv"), HEADER + rows);
    Reference.run(
        sql,
        Map.of("n", TableSpec.of(file.toString())),
        table.url(),
        new TableWrite(TableWrite.Mode.OVERWRITE_PARTITIONS, List.of("k")),
        table.store,
        TestTable.options());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT coalesce(hub, 'unknown') k, count(*) c FROM n GROUP BY ALL",
        "SELECT coalesce(CASE WHEN hub > 'A' THEN NULL END, 'x') k, count(*) c FROM n GROUP BY ALL",
        "SELECT upper(hub) k, count(*) c FROM n GROUP BY ALL",
        "SELECT hub IS NULL k, count(*) c FROM (FROM n) GROUP BY ALL",
        "SELECT date_trunc('month', day) k, count(*) c FROM n GROUP BY ALL",
        "SELECT (SELECT count(*) FROM range(3) WHERE range = id) k, count(*) c FROM n GROUP BY ALL",
        "SELECT day k, sum(amount) a FROM n GROUP BY day",
        "SELECT day + 1 k, amount * 2 a, round(amount, 2) b, coalesce(amount, 0) c FROM n",
        "SELECT id k, year(day + INTERVAL 1 DAY) y, hour(ts - INTERVAL 1 HOUR) h FROM n",
        "SELECT date_trunc('month', day + INTERVAL 1 DAY) k, strftime(ts + INTERVAL 1 DAY, '%H') h FROM n",
        "SELECT (day + INTERVAL 1 MONTH)::DATE k, dayofweek(day - INTERVAL 1 YEAR) d FROM n",
        "SELECT id k, extract(day FROM day + INTERVAL 7 DAY) d, (ts + INTERVAL 1 DAY)::VARCHAR t FROM n",
        "SELECT day - INTERVAL 1 DAY k, ts + INTERVAL 1 HOUR a, year(day + 1) b FROM n",
        "WITH w AS (SELECT day - 7 k, amount + id x FROM n) SELECT k, coalesce(sum(x), 0) a FROM w WHERE k > '2020-01-01' GROUP BY k",
        "SELECT id k, sum(amount) OVER (ORDER BY ts) a, lag(day + 1) OVER (ORDER BY ts) b FROM n",
        "SELECT day + 1 k FROM n UNION ALL SELECT DATE '2026-01-01' FROM n",
        "SELECT hub k, epoch(max(ts) - min(ts)) a, median(amount) b FROM n GROUP BY hub"
      })
  void aNightWithNoRowsChangesNothing(String sql) throws IOException {
    night("1,Oslo,2026-01-31,2026-01-31 08:00:00Z,2.5\n2,,2026-01-31,,4\n", sql);
    List<String> before = table.query("FROM t");
    night("", sql);
    assertThat(table.query("FROM t")).isEqualTo(before).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "SELECT id k, lead(hub, 1, 'end') OVER (ORDER BY id) x FROM n | 1,end",
        "SELECT id k, lag(hub, 1, '007') OVER (ORDER BY id) x FROM n | 1,007",
        "SELECT 1 k, coalesce(hub, '007') x FROM n FULL JOIN n m USING (hub) LIMIT 1 | 1,007",
        "SELECT id k, coalesce(day + 1, '2026-01-01') x FROM n | 1,2026-01-01",
        "SELECT 1 k, (SELECT max(hub) FROM n) x, count(*) c FROM n WHERE false GROUP BY ALL | 1,,0"
      })
  void anEmptyColumnTakesTheTypeOfItsUse(String sql, String row) throws IOException {
    night("1,,,,\n", sql);
    assertThat(table.query("FROM t")).containsExactly(row);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT id k, hub x FROM n | 2,007",
        "SELECT id k, max(hub) x FROM n GROUP BY id | 2,007",
        "SELECT id k, hub x, amount + 1 > 0 y FROM n | 2,007,true"
      })
  void aColumnThatIsEmptyOnTheFirstNightIsText(String sql, String row) throws IOException {
    night("1,,,,\n", sql);
    night("2,007,,,1\n", sql);
    assertThat(table.query("FROM t WHERE k = 2")).containsExactly(row);
  }

  @Test
  void anEmptyColumnThatIsUsedAsANumberRoundsNoFractionLater() throws IOException {
    String sql = "SELECT id k, amount a FROM n WHERE amount IS NULL OR amount > 0";
    night("1,,,,\n", sql);
    assertThatThrownBy(() -> night("2,,,,0.75\n", sql))
        .hasMessageContaining("INTEGER in the table");
    night("2,,,,3\n", sql);
    assertThat(table.query("FROM t")).containsExactly("1,", "2,3");
  }

  @Test
  void anEmptyColumnThatIsUsedAsANumberTakesFractionsLater() throws IOException {
    String sql = "SELECT id k, amount a FROM n WHERE amount IS NULL OR amount > 0";
    night("1,,,,\n", sql);
    KnownIssue.shows("guessed-type-refuses-fraction", "INTEGER", () -> night("2,,,,0.75\n", sql));
  }

  @ParameterizedTest
  @ValueSource(strings = {"day + INTERVAL 1 DAY", "day + INTERVAL 1 MONTH", "ts - INTERVAL 1 HOUR"})
  void aFirstNightWithNoDatesMakesATableOfTimestamps(String time) throws IOException {
    String sql = "SELECT id k, %s t FROM n".formatted(time);
    night("1,,,,\n", sql);
    night("2,,2026-01-31,2026-01-31 08:00:00,\n", sql);
    assertThat(table.query("SELECT k, year(t) FROM t")).containsExactly("1,", "2,2026");
  }

  @Test
  void aMistakeIsStillRefused() throws IOException {
    night("1,,,,2.5\n", "SELECT id k, amount a FROM n");
    assertThatThrownBy(() -> night("", "SELECT id k, upper(hub) a FROM n"))
        .hasMessageContaining("VARCHAR in the query");
    assertThatThrownBy(() -> night("", "SELECT day - INTERVAL 1 DAY k, amuont a FROM n"))
        .hasMessageContaining("no column \"amuont\"");
  }
}
