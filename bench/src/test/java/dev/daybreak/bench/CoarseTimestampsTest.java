package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.sql.syntax.Language;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Types such as {@code TIMESTAMP(3)}, whose digits no column can remember. */
class CoarseTimestampsTest {
  @TempDir Path scratch;

  @Test
  void noDeclarationTakesOne() throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      rig.run(Language.DUCKDB, "CREATE TABLE lake.t (at6 TIMESTAMP(6))");
      for (String statement :
          List.of(
              "CREATE TABLE lake.s (t TIMESTAMP(3))",
              "CREATE TABLE lake.s (t DATETIME(0))",
              "CREATE TABLE lake.s (t TIMESTAMP(1) WITH TIME ZONE)",
              "CREATE TABLE lake.s (t STRUCT(a TIMESTAMP(0)[]))",
              "CREATE TABLE lake.s (t TIME(0))",
              "CREATE TABLE lake.s AS SELECT [TIMESTAMP '2026-01-01 10:00:00.6']::TIMESTAMP(0)[] AS t",
              "ALTER TABLE lake.t ADD COLUMN t TIMESTAMP(0)",
              "ALTER TABLE lake.t ALTER COLUMN at6 TYPE TIMESTAMP(3)")) {
        assertThatThrownBy(() -> rig.run(Language.DUCKDB, statement))
            .as(statement)
            .hasMessageMatching("(?s).*(only in a cast|A TIME has 6 digits).*");
      }
    }
  }

  @Test
  void aCastRoundsWhatIsStored() throws Exception {
    String script =
        "CREATE TABLE s (t TIMESTAMP); INSERT INTO s VALUES ('2026-01-01 10:00:00.654721'::TIMESTAMP(3))";
    String query = "SELECT t::VARCHAR FROM s";
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
        DuckDb duck = DuckDb.open()) {
      duck.execute(script);
      assertThat(rig.run(Language.DUCKDB, "USE lake; %s; %s".formatted(script, query)).getLast())
          .isEqualTo(duck.rows(query).getFirst().getFirst());
    }
  }
}
