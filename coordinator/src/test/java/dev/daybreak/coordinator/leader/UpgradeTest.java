package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Steps hold counts of rows and bytes, which another version's kernels need not make again. */
class UpgradeTest {
  private static final String JOB = "job";

  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;
  private int worlds;
  private String output;

  private World start(boolean table) {
    Path folder = root.resolve("world" + worlds++);
    output = table ? IcebergUrl.of(folder + "/table") : folder + "/out/result.csv";
    Submission job = World.job(output);
    var world = new World(store, store, folder.resolve("state"));
    world.submit(
        JOB, table ? job.writing(new TableWrite(TableWrite.Mode.CREATE, List.of())) : job, null);
    return world;
  }

  @ParameterizedTest
  @CsvSource({"false,0", "true,0", "false,9", "true,9", "false,25", "true,25"})
  void aJobStartsOverUnlessItIsCommitting(boolean table, int movesUntilAnotherLeader) {
    int restarts = 0;
    for (int moves = 0; ; moves++) {
      World world = start(table);
      world.run(moves);
      LoggedJob before = world.logged(JOB);
      if (before.ending() != null) {
        break;
      }
      List<Sink.Target> oldTargets = world.worker.targets();
      int oldTasks = world.worker.stagesRun().size();

      world.upgrade();
      world.run(movesUntilAnotherLeader);
      world.crash(false);
      world.settle();

      assertSucceeded(world, table);
      List<Integer> stages = after(oldTasks, world.worker.stagesRun());
      if (before.upload().publishable()) {
        assertThat(stages).isEmpty();
      } else {
        restarts += before.steps().isEmpty() ? 0 : 1;
        assertThat(stages).isNotEmpty().allMatch(stage -> stage >= before.steps().size());
        assertThat(after(oldTargets.size(), world.worker.targets()))
            .isNotEmpty()
            .noneMatch(oldTargets::contains);
      }
    }
    assertThat(restarts).isGreaterThan(5);
  }

  @Test
  void aCommittingJobThatMustUploadAgainStartsOver() {
    World world = start(false);
    world.runUntil(() -> world.logged(JOB).upload().publishable());
    int oldTasks = world.worker.stagesRun().size();
    world.commit(new Change.UploadDropped(JOB, 0, true, true));

    world.upgrade();
    world.settle();

    assertSucceeded(world, false);
    assertThat(after(oldTasks, world.worker.stagesRun())).isNotEmpty().doesNotContain(0, 1);
  }

  private void assertSucceeded(World world, boolean table) {
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
    if (table) {
      assertThat(FakeTable.jobsIn(store, output)).containsExactly(JOB);
    } else {
      assertThat(store.get(output).orElseThrow().bytes()).asString().isEqualTo(JOB);
      assertThat(store.listUploads(output)).isEmpty();
    }
  }

  private static <T> List<T> after(int count, List<T> all) {
    return all.subList(count, all.size());
  }
}
