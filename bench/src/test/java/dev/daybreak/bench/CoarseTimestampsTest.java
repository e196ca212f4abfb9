package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.sql.syntax.Language;
import dev.daybreak.testkit.DuckDb;
import dev.daybreak.testkit.KnownIssue;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Columns such as {@code TIMESTAMP(3)}, which Iceberg keeps in microseconds. */
class CoarseTimestampsTest {
  @TempDir Path scratch;

  private void assertAsInDuckDb(String query) throws Exception {
    String script =
        "CREATE TABLE s (t TIMESTAMP(3)); INSERT INTO s VALUES ('2026-01-01 10:00:00.654721')";
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
        DuckDb duck = DuckDb.open()) {
      duck.execute(script);
      assertThat(rig.run(Language.DUCKDB, "USE lake; %s; %s".formatted(script, query)).getLast())
          .isEqualTo(duck.rows(query).getFirst().getFirst());
    }
  }

  @Test
  void aValueEqualsTheTextThatItWasWrittenAs() throws Exception {
    assertAsInDuckDb("SELECT count(*) FROM s WHERE t = '2026-01-01 10:00:00.654721'");
  }

  @Test
  void aValueIsRounded() {
    KnownIssue.shows(
        "timestamp-column-keeps-fraction",
        "654721",
        () -> assertAsInDuckDb("SELECT t::VARCHAR FROM s"));
  }
}
