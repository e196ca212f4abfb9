package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitQueuesTest {
  private static final TableWrite APPEND = new TableWrite(TableWrite.Mode.APPEND, List.of());
  private static final List<String> JOBS = List.of("a", "b", "c", "d");

  @Test
  void commitsToOneTableTakeTurnsAndPassOneThatHangs(@TempDir Path root) {
    ObjectStore store = ObjectStores.fromEnvironment();
    String table = IcebergUrl.of(root + "/table");
    var world = new World(store, store, root.resolve("state"));
    SequencedSet<String> begun = new LinkedHashSet<>();
    world.hangs =
        call -> {
          boolean commits = call instanceof BlockingCall.Publish && JOBS.contains(call.job());
          if (commits) {
            begun.add(call.job());
          }
          return commits;
        };
    JOBS.forEach(job -> world.submit(job, World.job(table).writing(APPEND), null));
    world.submit("other", World.job(table + "2").writing(APPEND), null);
    world.runUntil(() -> world.reported.containsKey("other"));
    assertThat(JOBS).allMatch(job -> world.status(job).state() == JobState.COMMITTING);
    assertThat(begun).hasSize(1);

    world.runUntil(() -> world.micros() > 10 * CommitQueues.TURN_MICROS);
    assertThat(begun).hasSize(2);

    world.hangs = call -> call.job().equals(begun.getFirst());
    world.runUntil(() -> world.reported.size() == JOBS.size());
    world.hangs = _ -> false;
    world.settle();
    assertThat(FakeTable.jobsIn(store, table)).containsExactlyElementsOf(JOBS);
  }
}
