package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.sql.syntax.Language;
import dev.daybreak.testkit.DuckDb;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns such as {@code TIMESTAMP(0)}, which Iceberg keeps in microseconds. */
class CoarseTimestampsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(t TIMESTAMP(0)); INSERT INTO s VALUES ($), (NULL)",
        "(t TIMESTAMP(3)); INSERT INTO s SELECT $::TIMESTAMP",
        "(t timestamp(2) without time zone); INSERT INTO s VALUES ($)",
        "(t TIMESTAMP(6)); INSERT INTO s VALUES ($)",
        "(n INT, t TIMESTAMP(0)); INSERT INTO s (n) VALUES (1); UPDATE s SET t = $",
        "(t TIMESTAMP(0)); MERGE INTO s USING (SELECT 1 n) u ON false WHEN NOT MATCHED THEN INSERT (t) VALUES ($)",
        "(u TIMESTAMP(0)); ALTER TABLE s RENAME COLUMN u TO t; INSERT INTO s VALUES ($)",
        "(n INT); ALTER TABLE s ADD COLUMN t TIMESTAMP(0); INSERT INTO s VALUES (1, $)",
        "(n INT, t TIMESTAMP(0)); ALTER TABLE s DROP COLUMN t; ALTER TABLE s ADD COLUMN t TIMESTAMP; INSERT INTO s VALUES (1, $)",
        "(t TIMESTAMP(0)); CREATE OR REPLACE TABLE s (t TIMESTAMP); INSERT INTO s VALUES ($)"
      })
  void takeTheDigitsThatDuckDbKeeps(String rest, @TempDir Path scratch) throws Exception {
    String script = "CREATE TABLE s " + rest.replace("$", "'2026-01-01 10:00:00.654721'");
    String query = "SELECT max(t)::TIMESTAMP::VARCHAR AS t FROM s";
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
        DuckDb duck = DuckDb.open()) {
      duck.execute(script);
      assertThat(rig.run(Language.DUCKDB, "USE lake; %s; %s".formatted(script, query)))
          .containsExactly("t", duck.rows(query).getFirst().getFirst());
      assertThat(String.join(" ", rig.run("SHOW CREATE TABLE lake.s"))).contains("timestamp_ntz");
    }
  }
}
