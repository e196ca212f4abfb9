package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pool is restored from a backup in which a job had yet to publish what it then did. */
class RestoredJobTest {
  private static final String JOB = "job";

  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;

  @Test
  void aJobWhoseObjectIsThereHasSucceeded() {
    String output = root.resolve("out.csv").toString();
    var world = new World(store, store, root.resolve("state"));
    world.submit(JOB, World.job(output), null);
    world.runUntil(() -> world.logged(JOB).upload().id() != null);
    String upload = world.logged(JOB).upload().id();
    String part = store.uploadPart(output, upload, 1, List.of(ByteBuffer.wrap(new byte[] {'a'})));
    store.completeUpload(output, upload, List.of(part), Condition.IF_ABSENT);
    store.discardReceipt(output, upload);
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(Path.of(output)).hasContent("a");
  }

  @Test
  void aJobThatFindsItsObjectLeavesNoSecondUpload() {
    String output = root.resolve("out.csv").toString();
    // A bucket has no receipt. In a folder, removing that would remove the upload too.
    ObjectStore bucket =
        FaultyStore.of(
            store, (method, _, real) -> method.equals("discardReceipt") ? null : real.get());
    var world = new World(bucket, store, root.resolve("state"));
    world.submit(JOB, World.job(output), null);
    world.runUntil(() -> !world.backUp().jobs().isEmpty());
    Snapshot backup = world.backUp();
    assertThat(backup.jobs().getFirst().upload().id()).isNull();
    world.settle();
    world.restore(backup);
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(store.hasParts(output, world.logged(JOB).upload().id())).isFalse();
  }

  @Test
  void aJobThatIsCancelledLeavesTheFilesThatItHadCommitted() {
    String table = IcebergUrl.of(root.resolve("table").toString());
    FakeTable.append(store, table, JOB);
    var world = new World(store, store, root.resolve("state"));
    world.submit(
        JOB, World.job(table).writing(new TableWrite(TableWrite.Mode.APPEND, List.of())), null);
    world.runUntil(() -> world.logged(JOB).upload().id() != null);
    world.askToCancel(JOB);
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(JobState.CANCELLED);
    assertThat(FakeTable.jobsIn(store, table)).containsExactly(JOB);
  }
}
