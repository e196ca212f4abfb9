package dev.daybreak.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.witness.Generation;
import dev.daybreak.coordinator.witness.Witness;
import dev.daybreak.storage.iceberg.CatalogPlace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class FatalScriptTest {
  /** The job log of a pool of 0.4.0, after its one script had run two leaders out of heap. */
  private static final Path SAMPLE = Path.of("src/test/resources/stored-v3/snapshot-fatal-script");

  @Test
  void aPoolThatAScriptHadStoppedStartsAfterAnUpgrade(@TempDir Path root) throws IOException {
    try (var cluster = new TestCluster(root, false)) {
      cluster.stopAll();
      Generation next =
          new Witness(cluster.store, cluster.state().toString()).join(null, _ -> false);
      Files.copy(SAMPLE, cluster.state().resolve("generations/%015d".formatted(next.number())));
      cluster.warehouse = new CatalogPlace.Folder(root.resolve("warehouse").toString());
      cluster.startAll();

      var client = cluster.client();
      String fatal = "j589923305534b2a8";
      TestCluster.await(() -> client.status(fatal).state().ended());
      assertThat(client.status(fatal).errorCode()).isEqualTo("LIMIT_EXCEEDED");
      String later = client.submit(Submission.of("CREATE TABLE t (k INT)", Map.of(), "")).id();
      TestCluster.await(() -> client.status(later).state().ended());
      assertThat(client.status(later).state()).isEqualTo(JobState.SUCCEEDED);
    }
  }
}
