package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.daybreak.coordinator.FakePlanning;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A state is copied or moved to another path. */
class MovedStateTest {
  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;

  @Test
  void aCopyDoesNotTakeTheOriginalsCommitForItsOwn() {
    assertThat(append("first", callsIn("original"))).isNull();
    assertThat(append("again", callsIn("original"))).isEqualTo("OUTPUT_EXISTS");
    assertThat(append("second", callsIn("copy"))).isNull();
    assertThat(FakeTable.jobsIn(store, "iceberg:" + root + "/t"))
        .containsExactlyInAnyOrder("first", "second");
  }

  @Test
  void anUploadOfTheFormerBucketCountsAsGoneOnADisk() {
    String id = "an-id-as-a-bucket-gives-it-which-is-longer-than-any-UUID";
    Throwable failure = catchThrowable(() -> store.uploadPart(root + "/j.csv", id, 1, List.of()));
    assertThat(failure)
        .isInstanceOfSatisfying(
            StoreException.class,
            e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.UPLOAD_GONE));
    store.abortUpload(root + "/j.csv", id);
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
