package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLocalTableGetsTheFolderThatAnEarlierVersionLeftToItsWorkers(int steps) throws IOException {
    World world = start(true);
    world.hangs =
        call -> call instanceof BlockingCall.Advance && world.logged(JOB).steps().size() == steps;
    world.runUntil(
        () -> world.logged(JOB).upload().id() != null && world.logged(JOB).steps().size() == steps);
    Path folder = Path.of(TableOutput.dataFolder(output, JOB));
    Files.delete(folder);

    world.hangs = _ -> false;
    world.upgrade();
    world.runUntil(() -> Files.isDirectory(folder));
    assertThat(world.worker.targets()).as("where workers were sent before that").isEmpty();
    world.settle();
    assertSucceeded(world, true);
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

  @Test
  void aFileThatTheFirstVersionWasToReplaceIsReplacedByAnotherUpload() throws IOException {
    Path file = Files.writeString(root.resolve("result.csv"), "old");
    output = file.toString();
    BasicFileAttributes old = Files.readAttributes(file, BasicFileAttributes.class);
    String etag =
        "%x-%x-%x"
            .formatted(
                old.fileKey().hashCode(),
                old.size(),
                old.lastModifiedTime().to(TimeUnit.NANOSECONDS));
    var world = new World(store, store, root.resolve("state"));
    world.submit(JOB, World.job(output, true, null, List.of()), etag);
    world.runUntil(() -> world.logged(JOB).steps().size() == 2);

    world.upgrade();
    world.settle();
    assertSucceeded(world, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noStageIsPlannedFromAnotherVersionsQuery(boolean table) {
    int replanned = 0;
    for (int moves = 0; ; moves++) {
      World world = start(table);
      world.run(moves);
      LoggedJob before = world.logged(JOB);
      if (before.ending() != null) {
        break;
      }
      List<Blob> earlier = new ArrayList<>();
      world.upgrade();
      world.hangs =
          call -> {
            if (call instanceof BlockingCall.Pin pin && pin.earlier() != null) {
              earlier.add(pin.earlier());
            }
            assertThat(call instanceof BlockingCall.Load load && load.query().outdated()).isFalse();
            return false;
          };
      world.settle();

      assertSucceeded(world, table);
      if (before.query() != null && !before.upload().publishable()) {
        assertThat(earlier).containsOnly(before.query());
        replanned++;
      }
    }
    assertThat(replanned).isGreaterThan(5);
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
