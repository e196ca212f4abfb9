package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every coordinator stops at some step of a job, and the pool restarts or is restored. */
class RestoredJobTest {
  private static final String JOB = "job";

  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;

  /** More than a job takes. */
  private static final int MOVES = 60;

  private Submission job(String name, boolean table) {
    String output =
        table
            ? IcebergUrl.of(root.resolve(name).toString())
            : root.resolve(name + ".csv").toString();
    Submission job = World.job(output);
    return table ? job.writing(new TableWrite(TableWrite.Mode.APPEND, List.of())) : job;
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aRestartAtAnyStepFailsNoJob(boolean table) {
    var world = new World(store, store, root.resolve("state"));
    for (int moves = 0; moves < MOVES; moves++) {
      String id = JOB + moves;
      world.submit(id, job(id, table), null);
      world.run(moves);
      world.crash(true);
      world.runUntil(() -> world.status(id).state().ended());
      assertThat(world.status(id).state()).isEqualTo(JobState.SUCCEEDED);
    }
  }

  @Test
  void anAppendToATableThatWasMadeMeanwhileOutlivesARestart() {
    var world = new World(store, store, root.resolve("state"));
    world.workerIsUp(false);
    world.submit(JOB, job(JOB, true), null);
    world.runUntil(() -> world.logged(JOB).query() != null);
    FakeTable.append(store, job(JOB, true).output(), "outsider");
    world.crash(true);
    world.workerIsUp(true);
    world.settle();
    assertThat(world.status(JOB).errorCode()).isNull();
  }

  /** The output is left in place, or is taken away as its reader might. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void afterABackupAtAnyStepAJobWritesAndDeletesNothingMore(boolean table, boolean taken) {
    var world = new World(store, store, root.resolve("state"));
    int unfinished = 0;
    for (int moves = 0; moves < MOVES; moves++) {
      String id = JOB + moves;
      String folder = root.resolve(id).toString();
      world.submit(id, job(id + "/out", table), null);
      world.run(moves);
      Snapshot backup = world.backUp();
      boolean hadEnded = JobLog.of(backup).get(id).ending() != null;
      world.settle();
      store.list(folder, Integer.MAX_VALUE).stream()
          .filter(_ -> taken)
          .map(ObjectInfo::url)
          .forEach(store::delete);
      List<ObjectInfo> before = store.list(folder, Integer.MAX_VALUE);

      world.restore(backup);
      world.askToCancel(id);
      world.settle();
      assertThat(world.status(id).errorCode()).isEqualTo(hadEnded ? null : "OUTCOME_UNKNOWN");
      assertThat(store.list(folder, Integer.MAX_VALUE)).isEqualTo(before);
      unfinished += hadEnded ? 0 : 1;
    }
    assertThat(unfinished).isBetween(5, MOVES - 1);
  }

  @Test
  void aJobThatWaitedEndsTooAndItsOutputIsFreeForAnother() {
    var world = new World(store, store, root.resolve("state"));
    world.workerIsUp(false);
    world.submit("first", job("first", false), null);
    world.submit(JOB, World.job(root.resolve("job.csv"), false, null, List.of("first")), null);
    world.restore(world.backUp());
    world.workerIsUp(true);
    world.submit("again", job(JOB, false), null);
    world.settle();
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(world.detail(JOB).submission().sql()).isEqualTo("SELECT 1");
    assertThat(root.resolve("job.csv")).hasContent("again");
    assertThat(root.resolve("first.csv")).doesNotExist();
  }

  /** The table is a second guard, for a team that was reopened too soon. */
  @ParameterizedTest
  @CsvSource({"monday,OUTPUT_EXISTS,1", "tuesday,,2"})
  void aKeyThatARestoreHasFreedAddsNoRowsTwice(String key, String code, int files) {
    var world = new World(store, store, root.resolve("state"));
    Snapshot backup = world.backUp();
    Submission append = job(JOB, true);
    world.submit(JOB, append.withKey("monday"), null);
    world.settle();
    world.restore(backup);
    world.submit("retry", append.withKey(key), null);
    world.settle();
    assertThat(world.status("retry").errorCode()).isEqualTo(code);
    assertThat(FakeTable.jobsIn(store, append.output())).hasSize(files);
  }
}
