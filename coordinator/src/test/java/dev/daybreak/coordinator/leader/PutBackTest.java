package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy of a pool's state and disks is put back, which looks just like a restart. */
class PutBackTest {
  private static final String JOB = "job";

  private final ObjectStore store = ObjectStores.fromEnvironment();

  @ParameterizedTest
  @CsvSource({
    "published,SUCCEEDED,",
    "nothing,CANCELLED,CANCELLED",
    "dropped,FAILED,OUTCOME_UNKNOWN",
    "published and dropped,FAILED,OUTCOME_UNKNOWN"
  })
  void aJobIsCancelledOnlyIfItSurelyPublishedNothing(
      String since, JobState end, String code, @TempDir Path root) throws IOException {
    String table = IcebergUrl.of(root + "/table");
    FakeTable.append(store, table, "old");
    var world = new World(store, store, root.resolve("state"));
    world.workerIsUp(false);
    world.witnessesUnasked = true;
    var append = new TableWrite(TableWrite.Mode.APPEND, List.of());
    world.submit(JOB, World.job(table).writing(append), null);
    world.runUntil(() -> world.backUp().jobs().getFirst().query() != null);
    Snapshot backup = world.backUp();
    if (since.contains("published")) {
      world.workerIsUp(true);
      world.settle();
      world.reported.clear();
      world.workerIsUp(false);
    }
    if (since.contains("dropped")) {
      FileUtils.deleteFully(root.resolve("table"));
    }
    world.putBack(backup);
    world.answerTo(world.askToCancel(JOB));
    world.settle();
    assertThat(world.status(JOB).state()).isEqualTo(end);
    assertThat(world.status(JOB).errorCode()).isEqualTo(code);
  }
}
