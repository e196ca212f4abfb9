package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.storage.store.StoreException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commits whose only files are delete files. */
class DeleteFileCommitsTest {
  private static final String CREATE =
      """
      CREATE TABLE lake.t TBLPROPERTIES ('format-version' = '%d', 'write.delete.mode' = 'merge-on-read')
      AS SELECT id FROM range(40000)""";
  private static final String DELETE_LAST =
      "DELETE FROM lake.t WHERE id = (SELECT max(id) FROM lake.t)";
  private static final String FIGURES = "SELECT count(*), max(id) FROM lake.t";

  @TempDir Path scratch;

  @ParameterizedTest
  @CsvSource({"2,true", "2,false", "3,true", "3,false"})
  void aLostReplyDeletesOnceThoughItsSnapshotExpires(int version, boolean arrived)
      throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch)) {
      rig.run(CREATE.formatted(version));
      Interrupted.run(
          rig,
          DELETE_LAST,
          Interrupted.COMMIT,
          call -> {
            if (arrived) {
              call.call();
            }
            Interrupted.aside(
                rig,
                "INSERT INTO lake.t VALUES (-1); CALL system.expire_snapshots('lake.t', TIMESTAMP '2999-01-01 00:00:00')");
            throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply");
          });
      assertThat(rig.run(FIGURES)).containsExactly("40000,39998");
      assertThat(rig.files("t")).filteredOn(name -> name.contains(".deletes.")).hasSize(1);
    }
  }
}
