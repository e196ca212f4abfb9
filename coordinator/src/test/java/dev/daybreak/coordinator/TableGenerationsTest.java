package dev.daybreak.coordinator;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Submission;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A job's table is dropped before the job can run, and the pool begins new generations. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class TableGenerationsTest {
  private TestCluster cluster;
  private String job;

  @BeforeEach
  void submitAndDrop(@TempDir Path root) throws IOException {
    Path folder = root.toRealPath().resolve("table");
    String table = IcebergUrl.of(folder.toString());
    try (var store = ObjectStores.fromEnvironment()) {
      FakeTable.append(store, table, "old");
    }
    cluster = new TestCluster(root, false);
    var append = new TableWrite(TableWrite.Mode.APPEND, List.of());
    job = cluster.client().submit(Submission.of("SELECT 1", Map.of(), table).writing(append)).id();
    // Until then the leader is making a folder in it.
    TestCluster.await(this::hasUpload);
    FileUtils.deleteFully(folder);
    awaitJoined();
  }

  private boolean hasUpload() {
    return cluster.supervisor(0).raft().stream()
        .flatMap(raft -> raft.state().jobs().stream())
        .anyMatch(logged -> logged.upload().id() != null);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** The others go on running. */
  private void loseDisk(int node) throws IOException {
    int before = cluster.generation().number();
    cluster.stop(node);
    FileUtils.deleteFully(cluster.dir(node));
    cluster.start(node);
    TestCluster.await(() -> cluster.generation().number() > before);
    awaitJoined();
  }

  private void awaitJoined() {
    TestCluster.await(() -> IntStream.range(0, 3).allMatch(this::hasJoined));
  }

  private boolean hasJoined(int node) {
    try {
      return TestCluster.noteIn(cluster.dir(node)).group().equals(cluster.generation().group());
    } catch (UncheckedIOException noNoteYet) {
      return false;
    }
  }

  private String errorCode() {
    cluster.startWorker();
    return cluster.client().watch(List.of(job), Duration.ofMinutes(2)).getFirst().errorCode();
  }

  @Test
  void aLostDiskLeavesNoDoubt() throws IOException {
    loseDisk(cluster.leader());
    loseDisk(cluster.leader());
    assertThat(errorCode()).isEqualTo("OUTPUT_EXISTS");
  }

  /** Leaves the same files, as a copy that is put back at once does. */
  private void copyInPlace(int node) throws IOException {
    Path aside = Files.move(cluster.dir(node), cluster.root.resolve("aside"));
    try (Stream<Path> files = Files.walk(aside)) {
      for (Path file : files.toList()) {
        Files.copy(file, cluster.dir(node).resolve(aside.relativize(file)), COPY_ATTRIBUTES);
      }
    }
    FileUtils.deleteFully(aside);
  }

  @Test
  void norDoesARestartOfOneCoordinatorAtATimeEvenOnCopies() throws IOException {
    for (int node = 0; node < 3; node++) {
      cluster.stop(node);
      var _ = cluster.leader();
      copyInPlace(node);
      cluster.start(node);
      cluster.submit("other" + node);
    }
    assertThat(errorCode()).isEqualTo("OUTPUT_EXISTS");
  }

  @Test
  void norDoesALeaderThatHasJustStartedAmongOthersThatRanOn() {
    int fresh = (cluster.leader() + 1) % 3;
    List<Integer> others = List.of((fresh + 1) % 3, (fresh + 2) % 3);
    // Neither can move the witness on, or lead.
    cluster.cutFromStore.addAll(others);
    cluster.stop(fresh);
    cluster.start(fresh);
    TestCluster.await(() -> cluster.supervisor(fresh).isLeading());
    cluster.cutFromStore.removeAll(others);
    assertThat(errorCode()).isEqualTo("OUTPUT_EXISTS");
  }

  @Test
  void norDoesARestartOfAll() {
    cluster.stopAll();
    cluster.startAll();
    assertThat(errorCode()).isEqualTo("OUTPUT_EXISTS");
  }

  @Test
  void norDoCopiesOfAllFolders() throws IOException {
    cluster.stopAll();
    for (int node = 0; node < 3; node++) {
      copyInPlace(node);
    }
    cluster.startAll();
    cluster.stopAll();
    cluster.startAll();
    assertThat(errorCode()).isEqualTo("OUTPUT_EXISTS");
  }

  @Test
  void norDoEmptyFoldersOfWhichTheFirstToStartHadBeenAway() throws IOException {
    cluster.awaitMark(1);
    cluster.stop(2);
    int before = cluster.generation().number();
    cluster.stop(1);
    FileUtils.deleteFully(cluster.dir(1));
    cluster.start(1);
    assertThat(cluster.generation().number()).isGreaterThan(before);
    var _ = cluster.leader();
    cluster.stopAll();
    for (int node = 0; node < 3; node++) {
      FileUtils.deleteFully(cluster.dir(node));
    }
    cluster.start(2);
    cluster.start(0);
    assertThat(errorCode()).isEqualTo("OUTPUT_EXISTS");
  }

  @Test
  void norDoesTheLossOfEveryDiskAndThenOfAnother() throws IOException {
    cluster.stopAll();
    for (int node = 0; node < 3; node++) {
      FileUtils.deleteFully(cluster.dir(node));
    }
    cluster.startAll();
    awaitJoined();
    loseDisk(cluster.leader());
    assertThat(errorCode()).isEqualTo("OUTPUT_EXISTS");
  }
}
