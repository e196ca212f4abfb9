package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.bench.faults.StoreRequest;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.CatalogIntent;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tags, and the procedures that make another snapshot the current one. */
class RollbacksTest {
  private static final String ROWS = "SELECT n FROM lake.t";
  private static final String EXPIRE =
      "CALL system.expire_snapshots('lake.t', TIMESTAMP '2999-01-01 00:00:00')";

  @TempDir Path scratch;
  private ScriptRig rig;
  private String good;
  private String bad;

  private void start(ScriptRig.Kind kind) throws Exception {
    rig = new ScriptRig(kind, scratch);
    rig.run("CREATE TABLE lake.t AS SELECT 1 AS n");
    good = current();
    rig.run("INSERT INTO lake.t VALUES (2)");
    bad = current();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  private String current() {
    return rig.run("SELECT snapshot_id FROM lake.t.refs WHERE name = 'main'").getFirst();
  }

  private static String rollBackTo(String snapshot) {
    return "CALL system.rollback_to_snapshot('lake.t', %s)".formatted(snapshot);
  }

  @ParameterizedTest
  @EnumSource(names = {"WAREHOUSE", "REST"})
  void aLoadIsUndoneAndCanBeBroughtBack(ScriptRig.Kind kind) throws Exception {
    start(kind);
    assertThat(rig.run(rollBackTo(good) + ";" + ROWS)).containsExactly("1");
    assertThat(rig.run("INSERT INTO lake.t VALUES (3);" + ROWS)).containsExactly("1", "3");
    rig.refuses(rollBackTo(bad), "no ancestor");
    rig.refuses(rollBackTo("7"), "no snapshot 7");
    rig.refuses(rollBackTo("NULL"), "Give the snapshot_id");
    rig.refuses("CALL system.set_current_snapshot('lake.t')", "either");
    rig.run("CALL system.set_current_snapshot('lake.t', %s)".formatted(bad));
    assertThat(rig.run(ROWS)).containsExactly("1", "2");

    String time =
        rig.run("SELECT string(committed_at) FROM lake.t.snapshots WHERE snapshot_id = " + bad)
            .getFirst();
    rig.refuses(
        "CALL system.rollback_to_timestamp('lake.t', TIMESTAMP '2001-01-01')", "before that time");
    rig.run("CALL system.rollback_to_timestamp('lake.t', TIMESTAMP '%s')".formatted(time));
    assertThat(rig.run(EXPIRE + ";" + ROWS)).containsExactly("1");
    assertThat(rig.files("t")).filteredOn(name -> name.endsWith(".parquet")).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"WAREHOUSE", "REST"})
  void aTagKeepsItsRows(ScriptRig.Kind kind) throws Exception {
    start(kind);
    rig.run(
        "ALTER TABLE lake.t CREATE TAG g; ALTER TABLE lake.t CREATE TAG `first one` AS OF VERSION "
            + good
            + " RETAIN 2 DAYS");
    rig.run(
        "INSERT OVERWRITE lake.t VALUES (5); ALTER TABLE lake.t CREATE TAG IF NOT EXISTS g;"
            + EXPIRE);
    assertThat(rig.run(ROWS + " VERSION AS OF 'g'")).containsExactly("1", "2");
    assertThat(rig.run("SELECT * FROM lake.t.refs WHERE type = 'TAG'"))
        .containsExactly("first one,TAG," + good + ",172800000", "g,TAG," + bad + ",");
    rig.refuses("ALTER TABLE lake.t CREATE TAG g", "already has");
    rig.refuses("ALTER TABLE lake.t REPLACE TAG h", "no tag h");
    rig.refuses("ALTER TABLE lake.t DROP TAG main", "is a branch");
    rig.run(
        "ALTER TABLE lake.t REPLACE TAG g; CALL system.set_current_snapshot('lake.t', ref => 'first one')");
    assertThat(rig.run(ROWS + " VERSION AS OF 'g'")).containsExactly("5");
    assertThat(rig.run(ROWS)).containsExactly("1");
    rig.run("ALTER TABLE lake.t DROP TAG g; ALTER TABLE lake.t DROP TAG IF EXISTS g");
    rig.refuses(ROWS + " VERSION AS OF 'g'", "no snapshot named g");
    rig.run("ALTER TABLE lake.t ADD COLUMN tag INT; ALTER TABLE lake.t DROP tag");
  }

  @ParameterizedTest
  @EnumSource(names = {"WAREHOUSE", "REST"})
  void anotherLeadersTryUndoesNoLaterLoad(ScriptRig.Kind kind) throws Exception {
    start(kind);
    CatalogIntent rollback = rig.intent(rollBackTo(good));
    CatalogIntent tag = rig.intent("ALTER TABLE lake.t CREATE OR REPLACE TAG g");
    rig.apply(rollback, "rollback", false);
    rig.apply(tag, "tag", false);
    rig.run("INSERT INTO lake.t VALUES (3)");
    rig.apply(rollback, "rollback", true);
    rig.apply(tag, "tag", true);
    assertThat(rig.run(ROWS)).containsExactly("1", "3");
    assertThat(rig.run(ROWS + " VERSION AS OF 'g'")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateRequestUndoesNothingEvenOnceItsBaseIsCurrentAgain(boolean arrived) throws Exception {
    start(ScriptRig.Kind.REST);
    CatalogIntent rollback = rig.intent(rollBackTo(good));
    List<StoreRequest> held = new CopyOnWriteArrayList<>();
    rig.proxy.follow(
        request -> {
          if (!request.method().equals("POST")) {
            return request.pass();
          }
          held.add(request);
          if (arrived) {
            ScriptRig.passWithoutKey(request);
          }
          return request.reply(504, "Lost");
        });
    assertThatThrownBy(() -> rig.apply(rollback, "job", false)).isInstanceOf(JobException.class);
    rig.proxy.follow(ScriptRig::passWithoutKey);
    rig.apply(rollback, "job", true);
    assertThat(rig.run(ROWS)).containsExactly("1");
    rig.run("CALL system.set_current_snapshot('lake.t', %s)".formatted(bad));
    ScriptRig.passWithoutKey(held.getFirst());
    assertThat(rig.run(ROWS)).containsExactly("1", "2");
  }

  @Test
  void aStatementThatReadTheUndoneRowsRunsAgain() throws Exception {
    start(ScriptRig.Kind.WAREHOUSE);
    Interrupted.run(
        rig,
        "INSERT INTO lake.t SELECT n + 10 FROM lake.t",
        Interrupted.COMMIT,
        Interrupted.after(rig, rollBackTo(good)));
    assertThat(rig.run(ROWS)).containsExactly("1", "11");
  }

  @Test
  void aRollbackThatLosesToAnExpiryChangesNothing() throws Exception {
    start(ScriptRig.Kind.WAREHOUSE);
    assertThatThrownBy(
            () ->
                Interrupted.run(
                    rig, rollBackTo(good), Interrupted.COMMIT, Interrupted.after(rig, EXPIRE)))
        .hasMessageContaining("may have expired");
    assertThat(rig.run(ROWS)).containsExactly("1", "2");
  }
}
