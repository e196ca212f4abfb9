package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.coordinator.log.Trail;
import dev.daybreak.script.ScriptTraces;
import dev.daybreak.script.SessionState;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.StatementText;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A REST catalog's local folder may be put back with the state. Its names then stay. */
class LocalCatalogTrailTest {
  @TempDir private Path scratch;

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE s.t", "INSERT INTO s.t VALUES (1)", "DROP SCHEMA s CASCADE"})
  void aTrailThereDoesNotVouchForANewerTableElsewhere(String sql) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.REST, scratch)) {
      IntSupplier local = submit(rig, sql, true);
      IntSupplier inBucket = submit(rig, sql, false);
      IntSupplier ofOwnFolder = submit(rig, sql, true);
      rig.run("CREATE SCHEMA s; CREATE TABLE s.t (a INT)");
      assertThat(ofOwnFolder.getAsInt()).isZero();

      rig.run("DROP TABLE s.t; CREATE TABLE s.t (a INT) LOCATION '%s/far'".formatted(scratch));
      assertThatThrownBy(local::getAsInt).hasMessageContaining("this one is newer");
      assertThat(inBucket.getAsInt()).isZero();
      assertThat(submit(rig, "DROP TABLE s.t", true).getAsInt()).isZero();
    }
  }

  /** Gives the look that follows a stop of all coordinators, if the trail is whole and empty. */
  private static IntSupplier submit(ScriptRig rig, String sql, boolean stateIsLocal) {
    var traces =
        new ScriptTraces(
            StatementText.split(sql, Language.SPARK),
            SessionState.INITIAL,
            new Environment(Instant.now(), ZoneOffset.UTC, Map.of(), Language.SPARK),
            rig.resourcesOver(rig.stores));
    ScriptTraces.Pins pins = traces.pin();
    var trail = new Trail(rig.folder, "ab/cd/0.s", stateIsLocal);
    return () -> {
      traces.trust(trail.vouchesForCatalog(), trail.imagedWithState(), trail::vouchesFor);
      return traces.lastShown("s", 0, 0, pins);
    };
  }
}
