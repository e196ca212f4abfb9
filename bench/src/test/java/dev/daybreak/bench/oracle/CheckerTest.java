package dev.daybreak.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.bench.workload.Workload;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every benchmark figure rests on this check, so it must notice each kind of wrong output. */
class CheckerTest {
  private static final String ANSWER = "FROM (VALUES (1, 2.50), (1, 2.50), (2, NULL)) t(k, v)";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      nullValues = "right",
      textBlock =
          """
          parquet | FROM answer ORDER BY k DESC                       | right
          csv     | FROM answer                                       | right
          parquet | SELECT DISTINCT * FROM answer                     | 1 rows missing, 0 unexpected
          parquet | FROM answer UNION ALL FROM answer                 | 0 rows missing, 3 unexpected
          parquet | SELECT k, coalesce(v, 0.00) v FROM answer         | 1 rows missing, 1 unexpected
          parquet | SELECT k::BIGINT k, v FROM answer                 | columns are
          csv     | SELECT k, v::DOUBLE v FROM answer                 | 2 rows missing, 2 unexpected
          json    | FROM answer                                       | no output
          """)
  void exactMatch(String format, String output, String problem) throws IOException {
    String found = check(ANSWER, output, format, Checker.Match.EXACT);
    if (problem == null) {
      assertThat(found).isNull();
    } else {
      assertThat(found).startsWith(problem);
    }
  }

  @Test
  void anEmptyStringInCsvIsNotANull() throws IOException {
    assertThat(check("SELECT 1 k, NULL::VARCHAR s", "SELECT 1 k, '' s", "csv", Checker.Match.EXACT))
        .startsWith("1 rows missing");
  }

  @Test
  void roundedMatchForgivesOnlyTheRoundingOfFractions() throws IOException {
    String answer = "SELECT 1 / 3 AS mean, 2.50 AS total";
    var match = Checker.Match.ROUNDED;
    assertThat(check(answer, "SELECT 0.333333, 2.50", "parquet", match)).isNull();
    assertThat(check(answer, "SELECT 0.3333, 2.50", "parquet", match)).isNotNull();
    assertThat(check(answer, "SELECT 0.333333, 2.51", "parquet", match)).isNotNull();
  }

  private String check(String answer, String output, String format, Checker.Match match)
      throws IOException {
    Workload workload = new Workload(folder);
    Files.writeString(workload.nightFile(), "{\"jobs\": [{\"name\": \"j\", \"sql\": \"j.sql\"}]}");
    Files.createDirectories(workload.expected());
    try (DuckDb duckDb = DuckDb.open()) {
      duckDb.execute("CREATE TABLE answer AS " + answer);
      duckDb.execute("COPY answer TO " + DuckDb.quote(workload.expected().resolve("j.parquet")));
      duckDb.execute("COPY (" + output + ") TO " + DuckDb.quote(folder.resolve("j." + format)));
      return new Checker(duckDb, match).problems(workload, folder).get("j");
    }
  }
}
