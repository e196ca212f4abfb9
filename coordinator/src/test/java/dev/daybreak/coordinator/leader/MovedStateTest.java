package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.daybreak.coordinator.FakePlanning;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.coordinator.disks.StateFolder;
import dev.daybreak.coordinator.trails.Origin;
import dev.daybreak.coordinator.trails.OriginNote;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A state is restored under another path, with new credentials. */
class MovedStateTest {
  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;

  @Test
  void theNoteThatHasBeenStoredIsReadAndExtended() throws IOException {
    Path note = Files.createDirectory(root.resolve("second")).resolve("pool-origin");
    Files.writeString(note, "old\ns3://own/state\n");
    assertThat(originIn("second"))
        .isEqualTo(new Origin("old", List.of("s3://own/state", root + "/second")));
    assertThat(note).hasContent("old\ns3://own/state\n" + root + "/second\n");
  }

  @Test
  void aTableKnowsAKeyThatWasCommittedBeforeThereWasANote() throws IOException {
    assertThat(append("first", callsIn("first"))).isNull();
    var _ = originIn("first");
    Files.copy(
        root.resolve("first/pool-origin"),
        Files.createDirectory(root.resolve("second")).resolve("pool-origin"));

    assertThat(append("again", callsIn("second").withOrigin(() -> originIn("second"))))
        .isEqualTo("OUTPUT_EXISTS");
    assertThat(FakeTable.jobsIn(store, "iceberg:" + root + "/t")).containsExactly("first");
  }

  @Test
  void anUploadOfTheFormerBucketCountsAsGoneOnADisk() {
    String id = "an-id-as-a-bucket-gives-it-which-is-longer-than-any-UUID";
    Throwable failure = catchThrowable(() -> store.uploadPart(root + "/j.csv", id, 1, List.of()));
    KnownIssue.shows(
        "state-moved-to-disk-fails-query",
        "UUID string too large",
        () -> assertThat(failure).isInstanceOf(StoreException.class));
  }

  private Origin originIn(String state) {
    return OriginNote.in(store, new StateFolder(root + "/" + state, () -> {}), state).get();
  }

  private BlockingCalls callsIn(String state) {
    return new BlockingCalls(store, root + "/" + state, new FakePlanning(), _ -> {});
  }

  private String append(String id, BlockingCalls calls) {
    var world = new World(calls, store);
    var write = new TableWrite(TableWrite.Mode.APPEND, List.of());
    world.submit(id, World.job("iceberg:" + root + "/t").writing(write).withKey("monday"), null);
    world.settle();
    return world.status(id).errorCode();
  }
}
