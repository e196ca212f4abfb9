package dev.daybreak.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.daybreak.api.Grants;
import dev.daybreak.api.JobState;
import dev.daybreak.api.Rows;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.coordinator.witness.Witness;
import dev.daybreak.storage.iceberg.CatalogPlace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.ratis.util.FileUtils;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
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
    cluster.disks.putAll(TestCluster.marked(shared));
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

  @Test
  void aPathThroughALinkToAMissingDiskIsNotRefusedForGood() throws IOException {
    Path shared = root.resolve("mnt/shared");
    Files.writeString(Files.createDirectories(shared.resolve("x")).resolve("a.csv"), "n\n1\n");
    Files.createDirectories(root.resolve("bare/shared"));
    Path link = Files.createSymbolicLink(root.resolve("link"), shared.resolve("x"));
    Path broken = Files.createSymbolicLink(root.resolve("broken"), root.resolve("nowhere"));
    cluster.stopAll();
    cluster.disks.putAll(TestCluster.marked(shared));
    cluster.startAll();
    cluster.startWorker();
    Client operator = cluster.client();
    operator.grant("red", new Grants(List.of(shared + "/x"), List.of(shared + "/x")));
    Client red = cluster.client(operator.createToken("red").secret(), Duration.ofSeconds(1));
    Client blue = cluster.client(operator.createToken("blue").secret(), Duration.ofSeconds(60));
    var job = Submission.of("SELECT 1", Map.of(), link + "/out.csv").withKey("out");

    Files.move(root.resolve("mnt"), root.resolve("away"));
    Files.move(root.resolve("bare"), root.resolve("mnt"));
    assertThatThrownBy(() -> blue.submit(job)).hasMessageContaining("outside the team's grants");
    assertThatThrownBy(
            () -> operator.submit(Submission.of("SELECT 1", Map.of(), broken + "/o.csv")))
        .hasMessageContaining("Cannot tell where");
    for (Client hasty : List.of(red, cluster.client(TestCluster.TOKEN, Duration.ofSeconds(1)))) {
      awaitMiss(() -> hasty.submit(job));
      awaitMiss(() -> hasty.declareTable("red", "t", TableDefinition.of(link + "/*.csv")));
    }

    Files.move(root.resolve("mnt"), root.resolve("bare"));
    Files.move(root.resolve("away"), root.resolve("mnt"));
    cluster.assertSucceeds(operator.submit(job).id());
  }

  @Test
  void aBareMountPointIsNoEmptyWarehouse() throws IOException {
    Path shared = root.resolve("mnt/shared");
    Path bare = Files.createDirectories(root.resolve("bare/shared"));
    cluster.stopAll();
    cluster.disks.putAll(TestCluster.marked(shared));
    cluster.warehouse = new CatalogPlace.Folder(shared.resolve("warehouse").toString());
    cluster.startAll();
    assertRuns("CREATE TABLE t (k INT)");

    Files.move(root.resolve("mnt"), root.resolve("away"));
    Files.move(root.resolve("bare"), root.resolve("mnt"));
    var hasty = cluster.client(TestCluster.TOKEN, Duration.ofSeconds(1));
    awaitMiss(() -> hasty.submit(script("SHOW TABLES", Rows.OUTPUT)));

    Files.move(root.resolve("mnt"), root.resolve("bare"));
    Files.move(root.resolve("away"), root.resolve("mnt"));
    assertThat(bare).isEmptyDirectory();
    assertRuns("DROP TABLE t");
  }

  private void assertRuns(String sql) {
    String id = cluster.client().submit(script(sql, "")).id();
    TestCluster.await(() -> cluster.client().status(id).state().ended());
    assertThat(cluster.client().status(id).state()).isEqualTo(JobState.SUCCEEDED);
  }

  private static Submission script(String sql, String output) {
    return Submission.of(sql, Map.of(), output);
  }

  /** The leader hands over meanwhile, so an answer may be that there is none. */
  private static void awaitMiss(ThrowingCallable request) {
    TestCluster.await(
        () -> {
          Throwable failure = catchThrowable(request);
          assertThat(failure instanceof RefusedException refusal && refusal.blamesRequest())
              .as("refused for good: %s", failure)
              .isFalse();
          return failure.getMessage().contains("does not see the disk");
        });
  }

  private long epoch() {
    return new Witness(cluster.store, cluster.state().toString()).latest().orElseThrow().epoch();
  }
}
