package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableSpec;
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
}
