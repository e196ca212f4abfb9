package dev.daybreak.coordinator.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrialSweeperTest {
  @Test
  void onlyATrialsUploadThatTwoSweepsHaveSeenIsAborted(@TempDir Path folder) {
    String state = folder.toString();
    var dead = new Member("c2", "127.0.0.1", 1, 2, 3);
    String url = state + "/" + TrialSweeper.nameOfTrial(state, dead);
    try (var store = ObjectStores.fromEnvironment()) {
      var sweeper = new TrialSweeper(store, state, List.of(dead));
      String old = store.createUpload(url, "trial");
      sweeper.sweep();
      assertThat(store.listUploads(url)).containsExactly(old);
      String running = store.createUpload(url, "trial");
      sweeper.sweep();
      assertThat(store.listUploads(url)).containsExactly(running);
    }
  }
}
