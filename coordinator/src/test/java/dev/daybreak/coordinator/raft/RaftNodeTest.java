package dev.daybreak.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.witness.Generation;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.wire.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class RaftNodeTest {
  private static final Member SELF = new Member("a", "127.0.0.1", 0, 0, 0);
  private static final Generation GENERATION = new Generation(1, new UUID(1, 1), 1, List.of(SELF));

  @Test
  void aSnapshotThatFallsDueAmongABatchsFragmentsLosesNone(@TempDir Path folder) throws Exception {
    var credentials = NodeCredentials.create(folder.resolve("credentials"), List.of());
    var noise = new byte[1_000_000];
    new Random(1).nextBytes(noise);
    String sql = HexFormat.of().formatHex(noise);
    var job =
        new Submission(
            sql, Map.of(), Map.of(), "/out.csv", false, "a", null, null, null, List.of());
    try (var disk = new RaftDisk(folder, credentials)) {
      try (RaftNode node = lead(disk, credentials)) {
        for (int n = 0; n < RatisSettings.SNAPSHOT_EVERY_ENTRIES - 5; n++) {
          node.append(new Batch(node.leadingEpoch(), List.of()), () -> {});
        }
        Change large = Change.Submitted.of("job", job, null, Instant.EPOCH);
        node.append(new Batch(node.leadingEpoch(), List.of(large)), () -> {});
      }
      try (RaftNode node = lead(disk, credentials)) {
        assertThat(node.state().jobs().stream().map(each -> each.submission().equals(job)))
            .containsExactly(true);
      }
    }
  }

  private static RaftNode lead(RaftDisk disk, NodeCredentials credentials)
      throws IOException, InterruptedException {
    var node =
        new RaftNode(SELF, GENERATION, new JobLog().since(0), disk, credentials, 1, () -> {});
    while (node.leadingEpoch() == 0) {
      assertThat(node.isAlive()).isTrue();
      Thread.sleep(20);
    }
    return node;
  }
}
