package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The state is lost, and the coordinators bring a backup up to date. That lacks the large plans.
 */
class LostPlansTest {
  private static final String JOB = "job";

  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;

  private Submission job(String name, boolean table) {
    String output =
        table
            ? IcebergUrl.of(root.resolve(name).toString())
            : root.resolve(name + ".csv").toString();
    Submission job = World.job(output);
    return table ? job.writing(new TableWrite(TableWrite.Mode.APPEND, List.of())) : job;
  }

  @Test
  void aJobWhoseListOfFilesWasLostWithTheStateCommitsAllTheSame() throws IOException {
    var world = new World(store, store, root.resolve("state"));
    world.submit(JOB, job(JOB, true), null);
    world.runUntil(() -> world.next() instanceof Effect.Run(BlockingCall.Publish _));
    FileUtils.deleteFully(root.resolve("state/plans"));
    world.crash(false);
    world.settle();
    assertThat(world.status(JOB).errorCode()).isNull();
    assertThat(FakeTable.jobsIn(store, job(JOB, true).output())).containsExactly(JOB);
  }

  @ParameterizedTest
  @CsvSource({"false,", "true,OUTCOME_UNKNOWN"})
  void butNotTwice(boolean deleted, String code) throws IOException {
    var world = new World(store, store, root.resolve("state"));
    world.submit(JOB, job(JOB, true), null);
    world.runUntil(() -> world.next() instanceof Effect.Run(BlockingCall.Publish _));
    world.crash(false).forEach(world::wake);
    FileUtils.deleteFully(root.resolve("state/plans"));
    if (deleted) {
      FileUtils.deleteFully(root.resolve(JOB));
    }
    world.runUntil(() -> world.status(JOB).state().ended());
    assertThat(world.status(JOB).errorCode()).isEqualTo(code);
    assertThat(world.logged(JOB).upload().attempt()).isZero();
  }

  private Submission withLargePlan(boolean table) {
    Submission small = job(JOB, table);
    return new Submission(
        "SELECT 1",
        Map.of(),
        Map.of("files", "20000"),
        small.output(),
        false,
        "a",
        null,
        null,
        null,
        List.of(),
        small.write(),
        null);
  }

  private void losePlans(World world) throws IOException {
    FileUtils.deleteFully(root.resolve("state/plans"));
    world.crash(false);
    world.workerIsUp(true);
    world.settle();
  }

  @ParameterizedTest
  @CsvSource({"false,0", "false,1", "false,2", "false,3", "true,0", "true,1", "true,2"})
  void aJobWhosePlanWasLostWithTheStateIsPlannedAgain(boolean table, int steps) throws IOException {
    var world = new World(store, store, root.resolve("state"));
    Submission large = withLargePlan(table);
    world.submit(JOB, large, null);
    // It has two steps, and then commits.
    world.runUntil(
        () ->
            (world.logged(JOB).query() != null && world.logged(JOB).steps().size() == steps)
                || world.next() instanceof Effect.Run(BlockingCall.Publish _));
    losePlans(world);
    assertThat(world.status(JOB).state())
        .as(world.status(JOB).reason())
        .isEqualTo(JobState.SUCCEEDED);
    if (table) {
      assertThat(FakeTable.jobsIn(store, large.output())).containsExactly(JOB);
    } else {
      assertThat(Path.of(large.output())).isNotEmptyFile();
    }
  }

  @Test
  void soIsOneThatWasCommittingToATable() throws IOException {
    var world = new World(store, store, root.resolve("state"));
    world.submit(JOB, withLargePlan(true), null);
    world.runUntil(() -> world.next() instanceof Effect.Run(BlockingCall.Publish _));
    losePlans(world);
    KnownIssue.shows(
        "lost-state-loses-plans",
        "OUTCOME_UNKNOWN",
        () -> assertThat(world.status(JOB).errorCode()).isNull());
  }

  @Test
  void soIsOneThatAppendsToATableThatHasChanged() throws IOException {
    var world = new World(store, store, root.resolve("state"));
    world.submit("first", job(JOB, true), null);
    world.settle();
    world.workerIsUp(false);
    world.submit("other", job(JOB, true), null);
    world.submit(JOB, withLargePlan(true), null);
    world.runUntil(() -> world.logged(JOB).query() != null);
    world.workerIsUp(true);
    world.hangs = call -> call instanceof BlockingCall.ListFiles && call.job().equals(JOB);
    world.runUntil(() -> FakeTable.jobsIn(store, job(JOB, true).output()).contains("other"));
    assertThat(world.logged(JOB).upload().committing()).isFalse();
    world.hangs = _ -> false;
    losePlans(world);
    KnownIssue.shows(
        "lost-state-loses-plans",
        "INPUT_CHANGED",
        () -> assertThat(world.status(JOB).errorCode()).isNull());
  }
}
