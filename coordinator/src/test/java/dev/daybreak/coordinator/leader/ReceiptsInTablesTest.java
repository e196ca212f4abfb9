package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Api;
import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TableWrite.Mode;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A table is rewritten, and its older snapshots expire, before a new leader looks for an append.
 */
class ReceiptsInTablesTest {
  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;

  @ParameterizedTest
  @CsvSource({
    "true,true,,rewriter",
    "false,true,,job rewriter",
    "true,false,OUTCOME_UNKNOWN,rewriter",
    "false,false,OUTCOME_UNKNOWN,rewriter"
  })
  void onlyReceiptsTellWhetherItHadCommitted(
      boolean committed, boolean kept, String code, String files) throws IOException {
    String table = IcebergUrl.of(root + "/table");
    FakeTable.append(store, table, "old");
    var world = new World(store, store, root.resolve("state"));
    world.hangs = call -> call instanceof BlockingCall.Publish && call.job().equals("job");
    world.submit("job", World.job(table).writing(new TableWrite(Mode.APPEND, List.of())), null);
    world.runUntil(() -> world.next() instanceof Effect.Run(BlockingCall.Publish _));
    world.crash(false).stream().filter(_ -> committed).forEach(world::wake);
    FakeTable.append(store, table, "other");
    world.submit(
        "rewriter", World.job(table).writing(new TableWrite(Mode.OVERWRITE, List.of())), null);
    world.runUntil(() -> world.logged("rewriter").cleaned());
    expire(kept);

    world.hangs = _ -> false;
    world.settle();
    assertThat(world.status("job").errorCode()).isEqualTo(code);
    assertThat(FakeTable.jobsIn(store, table)).containsExactly(files.split(" ", -1));
  }

  @Test
  void soTheyDoForAJobThatIsOlderThanItsTable() throws IOException {
    String table = IcebergUrl.of(root + "/table");
    var world = new World(store, store, root.resolve("state"));
    world.hangs = call -> call instanceof BlockingCall.Publish && call.job().equals("job");
    world.submit("job", World.job(table).writing(new TableWrite(Mode.APPEND, List.of())), null);
    world.runUntil(() -> world.status("job").state() == JobState.COMMITTING);
    List.of("old", "other", "rewriter").forEach(job -> FakeTable.append(store, table, job));
    expire(true);

    var _ = world.crash(false);
    world.hangs = _ -> false;
    world.settle();
    assertThat(world.status("job").errorCode()).isNull();
    assertThat(FakeTable.jobsIn(store, table)).containsExactly("job", "old", "other", "rewriter");
  }

  private void expire(boolean keepReceipts) throws IOException {
    Path folder = root.resolve("table/metadata");
    Path file =
        folder.resolve(
            "v" + Files.readString(folder.resolve("version-hint.text")) + ".metadata.json");
    var version = (ObjectNode) Api.JSON.readTree(file);
    var snapshots = (ArrayNode) version.get("snapshots");
    while (snapshots.size() > 1) {
      snapshots.remove(0);
    }
    version.remove("snapshot-log");
    assertThat(version.get("properties").get("daybreak.receipts").asString())
        .matches("rewriter,other,(job,)?old");
    if (!keepReceipts) {
      version.withObjectProperty("properties").put("daybreak.receipts", "rewriter");
    }
    Api.JSON.writeValue(file, version);
  }
}
