package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.submit.RealScripts;
import dev.daybreak.coordinator.trails.Trails;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a pool with a local state cannot tell after a restart or a restore. */
class TrailKnownIssuesTest {
  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;
  private boolean down;

  @Test
  void anOutputIsNotPublishedAgainThoughItsTrailWasPutBack() throws IOException {
    Path output = root.resolve("taken.csv");
    var world =
        failing(
            StoreException.Kind.REFUSED,
            url -> url.contains(Trails.FOLDER) && !url.startsWith(root + "/pool/"));
    world.submit("job", World.job(output), null);
    Snapshot backup = world.backUp();
    world.settle();
    Files.delete(output);
    store.delete(store.list(root + "/pool/" + Trails.FOLDER, 2).getLast().url());
    world.restore(backup);
    world.settle();
    KnownIssue.shows(
        "restored-trail-publishes-twice", "not to exist", () -> assertThat(output).doesNotExist());
  }

  @Test
  void aJobThatNeverRanHasAKnownOutcomeThoughItsTrailIsOutOfReach() {
    var world =
        failing(StoreException.Kind.TRY_AGAIN, url -> down && !url.startsWith(root + "/pool/"));
    world.workerIsUp(false);
    world.submit("job", World.job(root.resolve("out.csv")), null);
    down = true;
    world.crash(true);
    world.askToCancel("job");
    world.runUntil(() -> world.status("job").state().ended());
    KnownIssue.shows(
        "local-restart-doubts-job",
        "OUTCOME_UNKNOWN",
        () -> assertThat(world.status("job").errorCode()).isEqualTo("CANCELLED"));
  }

  @Test
  void aKeyIsKnownWhereverAStateWithNoOriginIsRestored() {
    String table = "iceberg:" + root + "/t";
    for (String state : List.of("first", "second")) {
      var world = new World(store, store, root.resolve(state));
      world.submit(
          state,
          World.job(table)
              .writing(new TableWrite(TableWrite.Mode.APPEND, List.of()))
              .withKey("monday"),
          null);
      world.settle();
    }
    KnownIssue.shows(
        "restored-elsewhere-forgets-keys",
        "but was: 2",
        () -> assertThat(FakeTable.jobsIn(store, table)).hasSize(1));
  }

  @Test
  void aScriptThatHasFailedSinceTheBackupDropsNothing() throws IOException {
    var real = RealScripts.in(root);
    var world = new World(real.calls(), store);
    world.propose(real.submitted("older", "CREATE TABLE t (n INT)"));
    world.settle();
    world.hangs = _ -> true;
    world.propose(real.submitted("s", "SELECT * FROM u; DROP TABLE t"));
    Snapshot backup = world.backUp();
    world.hangs = _ -> false;
    world.settle();
    assertThat(world.status("s").errorCode()).isEqualTo("TABLE_NOT_FOUND");
    world.propose(real.submitted("newer", "CREATE TABLE u (n INT)"));
    world.settle();

    world.reported.clear();
    world.restore(backup);
    world.runUntil(() -> world.status("s").state().ended());
    KnownIssue.shows(
        "restore-revives-failed-script",
        "but was: succeeded",
        () -> assertThat(world.status("s").state()).isEqualTo(JobState.FAILED));
  }

  private World failing(StoreException.Kind fault, Predicate<String> where) {
    ObjectStore faulty =
        FaultyStore.of(
            store,
            (_, url, real) -> {
              if (where.test(url)) {
                throw new StoreException(fault, "Not here.");
              }
              return real.get();
            });
    var world = new World(faulty, store, root.resolve("pool/state"));
    world.keepsTrails = true;
    return world;
  }
}
