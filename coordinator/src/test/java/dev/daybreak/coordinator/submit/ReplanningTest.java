package dev.daybreak.coordinator.submit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.leader.BlockingCall;
import dev.daybreak.coordinator.leader.BlockingCalls;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Query;
import dev.daybreak.planner.Explain;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another query on the same table stands for what an earlier version made of the SQL. */
class ReplanningTest {
  private static final String SQL = "SELECT k FROM t WHERE k > 2";

  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;
  private Path table;
  private BlockingCalls calls;
  private Query earlier;

  @BeforeEach
  void accept() throws IOException {
    table = Files.createDirectory(root.resolve("t"));
    Files.writeString(table.resolve("a.csv"), "k\n1\n2\n3\n");
    var guard = new PathGuard(List.of(root.toString()), List.of());
    var planning = new SqlPlanning(store, Catalog.NONE, guard, PlanningBudget.unlogged());
    calls = new BlockingCalls(store, root.resolve("state").toString(), planning, _ -> {});
    earlier = calls.compile(job("SELECT k FROM t WHERE k > 1"), Instant.EPOCH, null);
  }

  @Test
  void theSqlIsPlannedAgainOnTheFilesThatWerePinned() throws IOException {
    Query expected = calls.compile(job(SQL), Instant.EPOCH, null);
    Files.writeString(table.resolve("later.csv"), "k\nno number\n");

    Query again = ((BlockingCall.Pinned) replan()).query().decode(Query.class);

    assertThat(Explain.of(again)).isEqualTo(Explain.of(expected)).isNotEqualTo(Explain.of(earlier));
    assertThat(again.tables().get("t").files()).isEqualTo(earlier.tables().get("t").files());
  }

  @Test
  void aFileThatWasReplacedIsNotTakenInItsNewVersion() throws IOException {
    Files.writeString(table.resolve("a.csv"), "k\n4\n5\n6\n7\n");

    switch (replan()) {
      case BlockingCall.Failed failed ->
          assertThat(failed.code()).isEqualTo(ErrorCode.INPUT_CHANGED);
      // The sample was remembered, so it is the scan that will fail.
      case BlockingCall.Result pinned ->
          assertThat(
                  ((BlockingCall.Pinned) pinned)
                      .query()
                      .decode(Query.class)
                      .tables()
                      .get("t")
                      .files())
              .isEqualTo(earlier.tables().get("t").files());
    }
  }

  private BlockingCall.Result replan() {
    return calls.run(new BlockingCall.Pin("j", job(SQL), Instant.EPOCH, null, Blob.of(earlier)));
  }

  private Submission job(String sql) {
    return new Submission(
        sql,
        Map.of("t", TableDefinition.of(table.toString())),
        Map.of(),
        root.resolve("out.csv").toString(),
        false,
        "a",
        null,
        null,
        null,
        List.of());
  }
}
