package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.syntax.Language;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the inferred types of text files in views and tables. */
class InferredTypesInScriptsTest {
  @TempDir Path scratch;
  private ScriptRig rig;

  @BeforeEach
  void open() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
  }

  @AfterEach
  void close() {
    rig.close();
  }

  private void give(String file, String text) throws IOException {
    rig.tables.put("f", TableSpec.of(Files.writeString(scratch.resolve(file), text).toString()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW lake.v AS SELECT id FROM f; SELECT hash(id) FROM lake.v",
        "CACHE TABLE c AS SELECT id FROM f; SELECT hash(id) FROM c",
        "CREATE TABLE lake.t AS SELECT id, hash(id) h FROM f; INSERT INTO lake.t VALUES (3000000000, 0); SELECT sum(h) FROM lake.t",
        "CREATE TABLE lake.t (h INT); MERGE INTO lake.t USING f ON h = hash(id) WHEN NOT MATCHED THEN INSERT (h) VALUES (hash(id)); SELECT h FROM lake.t",
        "CREATE TABLE lake.t AS SELECT hash(1) h, 0 n; MERGE INTO lake.t USING f ON h = hash(id) WHEN MATCHED THEN UPDATE SET n = hash(id); SELECT n FROM lake.t",
        "DECLARE h INT; SET VAR h = (SELECT hash(id) FROM f); SELECT h"
      })
  void sparkHashesASmallNumberOfCsvAsAnInt(String script) throws IOException {
    give("a.csv", "id,name\n1,x\n");
    assertThat(rig.run(script)).containsExactly("-559580957");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW lake.v AS FROM f; INSERT INTO lake.t SELECT id, v::DATE, v FROM lake.v",
        "INSERT INTO lake.t SELECT id, v, v FROM f",
        "INSERT INTO lake.t (id) VALUES (1); UPDATE lake.t SET d = v::DATE, z = v FROM f WHERE f.id = t.id",
        "INSERT INTO lake.t (id) VALUES (1); MERGE INTO lake.t USING f ON f.id = t.id WHEN MATCHED THEN UPDATE SET d = v, z = v WHEN NOT MATCHED THEN INSERT VALUES (f.id, v, v)"
      })
  void aJsonTimeWithAnOffsetIsStoredWithItsOwnDay(String script) throws IOException {
    give("a.json", "{\"id\": 1, \"v\": \"2026-01-14T23:00:00-05:00\"}\n");
    rig.run(Language.DUCKDB, "CREATE TABLE lake.t (id INT, d DATE, z TIMESTAMPTZ); " + script);
    assertThat(rig.run(Language.DUCKDB, "FROM lake.t"))
        .containsExactly("id,d,z", "1,2026-01-14,2026-01-15 04:00:00+00");
  }
}
