package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.plan.table.TextOptions.EmptyRows;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A CSV file that ends in rows of only delimiters, which may be padding or nulls. */
class EmptyRowsTest {
  private static final String ROWS = "city,kg\nOslo,2\nLyon,4\n";

  @TempDir Path folder;

  @BeforeEach
  void writePadded() throws IOException {
    write(ROWS + ",\r\n,\r\n\n");
  }

  private void write(String text) throws IOException {
    Files.writeString(Files.createDirectories(folder.resolve("t/day=1")).resolve("a.csv"), text);
  }

  private String run(String sql, EmptyRows meaning) throws IOException {
    Path output = folder.resolve("out.csv");
    Files.deleteIfExists(output);
    var options = new TextOptions(null, null, null, null, List.of(), null, null, meaning);
    Reference.run(
        sql,
        Map.of("t", new TableSpec(folder + "/t", null, List.of(), List.of(), options)),
        output.toString(),
        ObjectStores.fromEnvironment(),
        Reference.Options.defaults().withPool(1, 1, 64 << 20));
    return String.join(" ", Files.readAllLines(output).stream().skip(1).toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM t",
        "FROM t",
        "SELECT city, sum(kg) FROM t GROUP BY city",
        "SELECT day, count(*) FROM t GROUP BY day",
        "SELECT DISTINCT city FROM t",
        "SELECT avg(coalesce(kg, 0)) FROM t",
        "SELECT sum(day) FROM t",
        "SELECT sum(coalesce(kg, 0)) FROM t WHERE city IS NULL",
        "SELECT day, sum(kg) FROM t WHERE city IS NULL GROUP BY day",
        "SELECT 7 NOT IN (SELECT kg FROM t)",
        "SELECT count(*) FROM t LEFT JOIN range(3) ON kg = range",
        "SELECT count(*) FROM range(3) WHERE EXISTS (FROM t WHERE kg IS NULL OR kg = range)",
        "SELECT sum(kg) FROM (FROM t ORDER BY kg NULLS FIRST LIMIT 1)",
        "FROM (SELECT kg, rank() OVER (ORDER BY kg NULLS FIRST) FROM t) WHERE kg > 0",
        "SELECT n FROM (SELECT kg, count(*) OVER () n FROM t) WHERE kg = 2",
        "WITH w AS (FROM t) SELECT count(*) FROM (FROM w WHERE kg > 0 UNION ALL FROM w)"
      })
  void anAnswerThatDependsOnThemNeedsTheOption(String sql) throws IOException {
    assertThatThrownBy(() -> run(sql, null))
        .hasMessageContainingAll("a.csv", "empty_rows=skip", "empty_rows=keep");
    String skipped = run(sql, EmptyRows.SKIP);
    assertThat(run(sql, EmptyRows.KEEP)).isNotEqualTo(skipped);
    write(ROWS);
    assertThat(run(sql, null)).isEqualTo(skipped);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(kg), avg(kg * 2), count(city), count(DISTINCT city), stddev(kg) FROM t",
        "SELECT sum(CASE WHEN city = 'Oslo' THEN 1 ELSE 0 END), max(day) FROM t",
        "SELECT median(kg), quantile_disc(kg, 0.9) FROM t",
        "FROM (SELECT kg, rank() OVER (ORDER BY kg), sum(kg) OVER () FROM t) WHERE kg > 0",
        "SELECT count(*) FILTER (WHERE kg > 2) FROM t",
        "SELECT count(*) FROM t WHERE upper(city) LIKE 'O%' OR kg > 3",
        "FROM t WHERE city IS NOT NULL",
        "SELECT day, sum(kg) FROM t GROUP BY day",
        "SELECT city FROM t GROUP BY city HAVING sum(kg) > 2",
        "SELECT count(*) FROM t, range(3) WHERE kg = range",
        "SELECT count(*) FROM range(3) LEFT JOIN t ON kg = range",
        "FROM range(5) WHERE range IN (SELECT kg FROM t)",
        "FROM t WHERE kg > (SELECT avg(kg) FROM t)",
        "FROM (SELECT city, rank() OVER (PARTITION BY city ORDER BY kg) FROM t) WHERE city > ''"
      })
  void anyOtherAnswerIsGiven(String sql) throws IOException {
    assertThat(run(sql, null))
        .isEqualTo(run(sql, EmptyRows.SKIP))
        .isEqualTo(run(sql, EmptyRows.KEEP));
  }

  @ParameterizedTest
  @ValueSource(strings = {",\nBern,1\n", "\"\",\n"})
  void aRowAmongOthersOrWithAnEmptyStringIsNoPadding(String rest) throws IOException {
    write(ROWS + rest);
    assertThat(run("SELECT count(*) FROM t", null)).isEqualTo("" + (2 + rest.lines().count()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(day) FROM t",
        "SELECT DISTINCT day FROM t",
        "SELECT day, sum(kg) FROM t GROUP BY day"
      })
  void aFileOfOnlyPaddingMakesNoGroupUnasked(String sql) throws IOException {
    String without = run(sql, null);
    Path holiday = Files.createDirectories(folder.resolve("t/day=2")).resolve("a.csv");
    Files.writeString(holiday, "city,kg\n,\n,\n");
    assertThatThrownBy(() -> run(sql, null)).hasMessageContainingAll("day=2", "empty_rows=skip");
    assertThat(run(sql, EmptyRows.SKIP)).isEqualTo(without);
    assertThat(run("SELECT sum(kg) FROM t", null)).isEqualTo("6");
    Files.writeString(holiday, "city,kg\n");
    assertThat(run(sql, null)).isEqualTo(without);
    Files.writeString(holiday, "city,kg\n,\nBern,1\n,\n");
    assertThat(run(sql, null)).isEqualTo(run(sql, EmptyRows.SKIP));
  }

  @Test
  void theEndOfAFileIsSeenBeyondItsSample() throws IOException {
    write(ROWS + "Copenhagen,1000\n".repeat(400_000) + ",\n");
    assertThatThrownBy(() -> run("SELECT count(*) FROM t", null))
        .hasMessageContaining("empty_rows");
  }
}
