package dev.daybreak.coordinator.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.SlotSeconds;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.disks.StateFolder;
import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowFoldersTest {
  private static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

  private final JobLog log = new JobLog();
  private RowFolders folders;
  private List<String> held;

  @BeforeEach
  void storeRows(@TempDir Path state) throws IOException {
    var store = ObjectStores.fromEnvironment();
    folders = new Results(store, new StateFolder(state.toString(), () -> {})).rowFolders();
    held = List.of(folders.folderOf("fill"));
    store.put(held.getFirst() + "/data/a.parquet", new byte[1], Condition.ALWAYS);
  }

  private void submit(String id, Instant at) {
    var job = new Submission("", Map.of(), Map.of(), id, false, "a", null, null, null, List.of());
    log.apply(new Batch(1, List.of(Change.Submitted.of(id, job, null, at))));
  }

  private void end(String id) {
    var ending = new Ending(JobState.SUCCEEDED, null, null, START, 0, 0, SlotSeconds.NONE, null);
    log.apply(new Batch(1, List.of(new Change.Ended(id, ending, true))));
  }

  private List<String> dueAfter(Duration time) {
    return Expiry.dueRows(folders.all(), log, START.plus(time));
  }

  @Test
  void aJobsOwnRowsGoOnceItHasEnded() {
    submit("fill", START);
    assertThat(dueAfter(Duration.ofDays(9))).isEmpty();
    end("fill");
    assertThat(dueAfter(Duration.ZERO)).containsExactly("fill");
    folders.delete("fill");
    assertThat(folders.all()).isEmpty();
  }

  @Test
  void aSessionHoldsThemForADayThoughTheLogHasForgottenTheirJob() {
    folders.handOver(List.of(), held, START);
    assertThat(dueAfter(Duration.ofHours(23))).isEmpty();
    assertThat(dueAfter(Duration.ofHours(25))).containsExactly("fill");
  }

  @Test
  void freedRowsWaitForEarlierCalls() {
    folders.handOver(List.of(), held, START);
    submit("reader", START.plusSeconds(1));
    folders.handOver(held, List.of(), START.plusSeconds(2));
    submit("later", START.plusSeconds(3));
    assertThat(dueAfter(Duration.ofMinutes(1))).isEmpty();
    end("reader");
    assertThat(dueAfter(Duration.ofMinutes(1))).containsExactly("fill");
  }

  @Test
  void aClientThatMissedTheirReleaseHoldsThemAgain() {
    folders.handOver(held, List.of(), START);
    folders.handOver(List.of(), held, START.plusSeconds(1));
    assertThat(dueAfter(Duration.ofHours(1))).isEmpty();
  }
}
