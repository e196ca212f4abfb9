package dev.daybreak.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Submission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputGuardTest {
  @Test
  void aFolderThatBecomesALinkAfterSubmissionIsRefused(@TempDir Path root, @TempDir Path outside)
      throws IOException {
    try (var cluster = new TestCluster(root, false, 1)) {
      String output = root.resolve("folder/out.csv").toString();
      List<String> after = List.of(cluster.submit("first"));
      var job =
          new Submission(
              "SELECT 1", Map.of(), Map.of(), output, false, null, null, null, null, after);
      String id = cluster.client().submit(job).id();
      Files.createSymbolicLink(root.resolve("folder"), outside);
      cluster.startWorker();
      JobStatus status = cluster.client().watch(List.of(id), Duration.ofSeconds(30)).getFirst();
      assertThat(status.errorCode()).isEqualTo("ACCESS_DENIED");
      assertThat(outside).isEmptyDirectory();
    }
  }
}
