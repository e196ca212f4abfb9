package dev.daybreak.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.witness.Witness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real coordinators that see a bare mount point in the place of a shared folder. */
@Timeout(180)
class LateMountTest {
  @TempDir private Path root;
  private TestCluster cluster;

  @BeforeEach
  void start() {
    cluster = new TestCluster(root, false);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewCoordinatorJoinsOnceTheStateIsMounted(boolean restarts) throws IOException {
    String early = cluster.submit("early");
    cluster.stop(2);
    FileUtils.deleteFully(cluster.dir(2));
    Path bare = Files.createDirectory(root.resolve("bare"));
    Path mountPoint = Files.createSymbolicLink(root.resolve("mnt"), bare);
    cluster.otherStates.put(2, mountPoint);
    cluster.start(2);
    assertThat(bare.resolve("witness")).isNotEmptyDirectory();

    if (restarts) {
      cluster.stop(2);
    }
    Path mounted = Files.createSymbolicLink(root.resolve("next"), cluster.state());
    Files.move(mounted, mountPoint, StandardCopyOption.ATOMIC_MOVE);
    if (restarts) {
      cluster.start(2);
    }
    cluster.stop(0);
    assertThat(cluster.submit("early")).isEqualTo(early);
  }

  @Test
  void aLeaderWithoutTheSharedDiskPinsNothingAndHandsOver() throws IOException {
    Path shared = Files.createDirectories(root.resolve("mnt/shared"));
    Files.writeString(shared.resolve("a.csv"), "n\n1\n");
    Files.createDirectories(root.resolve("bare/shared"));
    cluster.stopAll();
    cluster.alsoAllowed.add(shared.toString());
    cluster.startAll();
    cluster.startWorker();
    cluster.assertSucceeds(cluster.submit("elsewhere"));
    long epoch = epoch();

    Files.move(root.resolve("mnt"), root.resolve("away"));
    Files.move(root.resolve("bare"), root.resolve("mnt"));
    var job =
        Submission.of(
                "SELECT * FROM t",
                Map.of("t", TableDefinition.of(shared.toString())),
                root.resolve("totals.csv").toString())
            .withKey("totals");
    var hasty = cluster.client(TestCluster.TOKEN, Duration.ofSeconds(1));
    TestCluster.await(
        () -> {
          assertThatThrownBy(() -> hasty.submit(job));
          return epoch() > epoch;
        });

    Files.move(root.resolve("mnt"), root.resolve("bare"));
    Files.move(root.resolve("away"), root.resolve("mnt"));
    cluster.assertSucceeds(cluster.client().submit(job).id());
  }

  private long epoch() {
    return new Witness(cluster.store, cluster.state().toString()).latest().orElseThrow().epoch();
  }
}
