package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.table.TableSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row of a CSV file has the hash of its copy in a table, as in Spark. */
class HashedCopiesTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT * FROM f WHERE xxhash64(id, name) NOT IN (SELECT xxhash64(id, name) FROM t)",
        "DELETE FROM t WHERE hash(id) NOT IN (SELECT hash(id) FROM f)"
      })
  void aChangeByHashesFindsNothingToDo(String change) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      Path file = Files.writeString(scratch.resolve("f.csv"), "id,name\n1,a\n2,b\n3,c\n");
      rig.tables.put("f", TableSpec.of(file.toString()));
      rig.run("USE lake; CREATE TABLE t AS SELECT * FROM f; " + change);
      assertThat(rig.run("SELECT count(*) FROM lake.t")).containsExactly("3");
    }
  }
}
