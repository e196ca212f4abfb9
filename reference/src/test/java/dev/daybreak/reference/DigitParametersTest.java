package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.sql.Environment;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.KnownIssue;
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
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "month = $m | 9",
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

  @Test
  void anotherColumnOfTheSameNameIsText() throws IOException {
    String sql =
        """
        SELECT word FROM (VALUES ('9', 'bare'), ('09', 'padded'), ('all', 'word')) u(month, word)
        WHERE month = $m AND EXISTS (FROM t)""";
    assertThat(run(sql)).isEqualTo("bare");
    Files.writeString(folder.resolve("u.csv"), "month,word\n9,bare\n09,padded\nall,word\n");
    assertThat(run("SELECT word FROM u WHERE month = $m AND EXISTS (FROM t)")).isEqualTo("bare");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT word FROM u WHERE month = $m",
        "SELECT n FROM t WHERE coalesce(month, 'all') = $m"
      })
  void aNumberFindsItsDigitsInOtherText(String sql) throws IOException {
    Files.writeString(folder.resolve("u.csv"), "month,word\n09,9\n10,10\n");
    showsAsText(run(sql));
  }

  @Test
  void aNumberFindsItsFolderAmongSeveralWidths() throws IOException {
    Path wide = Files.createDirectories(folder.resolve("t/month=100"));
    Files.writeString(wide.resolve("a.csv"), "n\n100\n");
    showsAsText(run("SELECT n FROM t WHERE month = $m"));
  }

  private static void showsAsText(String rows) {
    KnownIssue.shows(
        "number-parameter-is-text", "but was: \"\"", () -> assertThat(rows).isEqualTo("9"));
  }

  private String run(String sql) throws IOException {
    for (int month = 8; month <= 10; month++) {
      Path place = Files.createDirectories(folder.resolve("t/month=%02d".formatted(month)));
      Files.writeString(place.resolve("a.csv"), "n\n" + month + "\n");
    }
    var parameters = Map.of("m", "9", "padded", "09", "last", "10");
    Path output = folder.resolve("out.csv");
    Files.deleteIfExists(output);
    var columns = List.of(new Field("month", Type.VARCHAR), new Field("word", Type.VARCHAR));
    var words = new TableSpec(folder + "/u.csv", null, columns, List.of(), TextOptions.NONE);
    Reference.run(
        sql,
        Map.of("t", TableSpec.of(folder + "/t"), "u", words),
        output.toString(),
        ObjectStores.fromEnvironment(),
        TestTable.options()
            .withEnvironment(new Environment(Instant.EPOCH, ZoneOffset.UTC, parameters)));
    return String.join(" ", Files.readAllLines(output).stream().skip(1).toList());
  }
}
