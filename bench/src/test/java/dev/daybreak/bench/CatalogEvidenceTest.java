package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.bench.faults.StoreRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A REST catalog's reply to a commit tells nothing, and the table then leaves its name. */
class CatalogEvidenceTest {
  private static final String SWAP =
      "ALTER TABLE lake.t RENAME TO old; CREATE TABLE lake.t AS SELECT 7 AS n";

  @TempDir Path scratch;
  private ScriptRig rig;
  private final AtomicBoolean due = new AtomicBoolean(true);

  @BeforeEach
  void start() throws Exception {
    rig = new ScriptRig(ScriptRig.Kind.REST, scratch);
    rig.run("CREATE TABLE lake.t AS SELECT 1 AS n");
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  private boolean isFirstCommit(StoreRequest request) {
    return new String(request.body(), UTF_8).contains("add-snapshot") && due.getAndSet(false);
  }

  private void move(String from, String to) {
    rig.server.tables().renameTable(TableIdentifier.parse(from), TableIdentifier.parse(to));
  }

  @Test
  void anInsertThatIsSentTwiceFindsItsTableThoughThatMovesDuringTheSearch() {
    rig.run("CREATE SCHEMA way");
    var away = new AtomicBoolean();
    rig.proxy.follow(
        request -> {
          if (isFirstCommit(request)) {
            var _ = request.pass();
            rig.run(SWAP);
            move("lake.old", "way.old");
            away.set(true);
          } else if (request.target().contains("/way/tables") && away.getAndSet(false)) {
            move("way.old", "lake.old");
          }
          return request.pass();
        });
    rig.run("INSERT INTO lake.t VALUES (2)");
    assertThat(rig.run("SELECT * FROM lake.old")).containsExactly("1", "2");
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("7");
  }

  @Test
  void anUpdateThatIsSentTwiceActsOnceThoughAReplyIsOlderThanItsBase() {
    var old = new AtomicReference<byte[]>();
    var stale = new AtomicBoolean();
    due.set(false);
    rig.proxy.follow(
        request -> {
          if (isFirstCommit(request)) {
            var _ = request.pass();
            stale.set(true);
          } else if (request.method().equals("GET") && request.target().contains("/tables/t")) {
            old.compareAndSet(null, request.pass());
            if (stale.getAndSet(false)) {
              return old.get();
            }
          }
          return request.pass();
        });
    rig.run("INSERT INTO lake.t VALUES (2)");
    due.set(true);
    rig.run("UPDATE lake.t SET n = n + 10");
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("11", "12");
  }

  @Test
  void itKeepsItsFilesIfThatIsOutOfSight() {
    rig.run("CREATE SCHEMA hidden");
    rig.proxy.follow(
        request -> {
          if (isFirstCommit(request)) {
            var _ = request.pass();
            rig.run(SWAP);
            move("lake.old", "hidden.old");
          }
          return request.target().contains("/hidden/") ? request.reply(403, "No") : request.pass();
        });
    rig.refuses("INSERT INTO lake.t VALUES (2)", "were deleted while the job ran");
    rig.proxy.heal();
    assertThat(rig.run("SELECT * FROM hidden.old")).containsExactly("1", "2");
  }

  @Test
  void aReplacementThatIsSentTwiceSparesTheNextTable() {
    rig.proxy.follow(
        request -> {
          if (isFirstCommit(request)) {
            var _ = request.pass();
            rig.run(SWAP);
          }
          return request.pass();
        });
    rig.run("CREATE OR REPLACE TABLE lake.t (m INT)");
    assertThat(rig.run("SELECT * FROM lake.t")).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDropLeavesWhatAnInsertInDoubtNeeds(boolean landed) {
    rig.proxy.follow(
        request -> {
          if (!isFirstCommit(request)) {
            return request.pass();
          }
          var _ = landed ? request.pass() : null;
          rig.run("DROP TABLE lake.t; CREATE TABLE lake.t (n INT)");
          return request.reply(504, "No reply");
        });
    rig.run("INSERT INTO lake.t VALUES (2)");
    assertThat(rig.run("SELECT * FROM lake.t")).isEqualTo(landed ? List.of() : List.of("2"));
  }

  @Test
  void aLateCommitInFormatOneUndoesNoRollback() throws Exception {
    rig.run("CREATE TABLE lake.u TBLPROPERTIES ('format-version' = '1') AS SELECT 1 AS n");
    Table table = rig.server.tables().loadTable(TableIdentifier.parse("lake.u"));
    long first = table.currentSnapshot().snapshotId();
    List<StoreRequest> held = new CopyOnWriteArrayList<>();
    rig.proxy.follow(
        request ->
            isFirstCommit(request) && held.add(request)
                ? request.reply(504, "No reply")
                : request.pass());
    rig.run("INSERT INTO lake.u VALUES (2)");
    table.refresh();
    long second = table.currentSnapshot().snapshotId();
    table.manageSnapshots().rollbackTo(first).commit();
    table
        .expireSnapshots()
        .expireSnapshotId(second)
        .cleanupLevel(org.apache.iceberg.ExpireSnapshots.CleanupLevel.NONE)
        .commit();

    assertThat(new String(held.getFirst().pass(), UTF_8)).startsWith("HTTP/1.1 409");
    assertThat(rig.run("SELECT * FROM lake.u")).containsExactly("1");
  }
}
