package dev.daybreak.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Restore;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.witness.MarkFolder;
import dev.daybreak.coordinator.witness.Testimony;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real coordinators are stopped with a job unfinished, and start on folders that have gone back.
 */
@Timeout(180)
class RestoreTest {
  private static final String[] FOLDERS = {"c0", "c1", "c2"};

  @TempDir private Path root;
  @TempDir private Path backup;
  private TestCluster cluster;
  private String unfinished;

  @BeforeEach
  void backUpEverything() throws IOException {
    cluster = new TestCluster(root, false);
    unfinished = cluster.submit("unfinished");
    cluster.stopAll();
    copy(root, backup);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path target = to.resolve(from.relativize(file));
        Files.createDirectories(target.getParent());
        Files.copy(file, target);
      }
    }
  }

  private void wipe(String... names) throws IOException {
    for (String name : names) {
      FileUtils.deleteFully(root.resolve(name));
    }
  }

  private void putBack(String... names) throws IOException {
    wipe(names);
    for (String name : names) {
      copy(backup.resolve(name), root.resolve(name));
    }
  }

  private String markFolder() throws IOException {
    try (Stream<Path> files = Files.list(root)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith(MarkFolder.PREFIX))
          .findAny()
          .orElseThrow();
    }
  }

  /** Both jobs publish, and a reader takes their outputs away. Gives the later one. */
  private String goOn() throws IOException {
    cluster.startAll();
    cluster.startWorker();
    String later = cluster.submit("later");
    cluster.assertSucceeds(unfinished);
    cluster.assertSucceeds(later);
    cluster.stopAll();
    wipe("unfinished.csv", "later.csv");
    return later;
  }

  private void assertWaits(int node, String why) {
    TestCluster.await(() -> cluster.supervisor(node).trouble().orElse("").contains(why));
    assertThat(cluster.supervisor(node).raft()).isEmpty();
  }

  private void assertRestarted() {
    cluster.startWorker();
    cluster.assertSucceeds(unfinished);
    cluster.assertSucceeds(cluster.submit("new"));
  }

  private void assertRestored() {
    cluster.startWorker();
    Client client = cluster.client();
    assertThat(client.status(unfinished).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(cluster.submit("unfinished")).isEqualTo(unfinished);
    assertThatThrownBy(() -> cluster.submit("later"))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.code()).isEqualTo("KEY_IN_DOUBT"));
    // Each client meets the followers first or not, as the election has gone.
    cluster.assertSucceeds(cluster.client().submit(cluster.job("made up").withKey(null)).id());
    assertThat(root.resolve("unfinished.csv")).doesNotExist();
    assertThat(root.resolve("later.csv")).doesNotExist();
  }

  @Test
  void aRestartWithEveryDiskLostIsNoRestore() throws IOException {
    wipe(FOLDERS);
    cluster.start(0);
    cluster.start(1);
    assertRestarted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStateBehindTheMarkIsRestoredOnceAllHaveBeenHeard(boolean images) throws IOException {
    goOn();
    putBack("state");
    wipe(FOLDERS);
    if (images) {
      putBack(FOLDERS);
    }
    cluster.start(0);
    cluster.start(1);
    assertWaits(0, "hear from c2");
    cluster.start(2);
    assertRestored();

    cluster.stopAll();
    wipe(FOLDERS);
    cluster.startAll();
    cluster.client().reopen("another");
    assertThatThrownBy(() -> cluster.submit("later")).hasMessageContaining("team reopen default");
    cluster.client().reopen("default");
    cluster.assertSucceeds(cluster.submit("later"));
  }

  @Test
  void oneIntactFolderOutweighsTwoImages() throws IOException {
    cluster.start(1);
    cluster.start(2);
    String later = cluster.submit("later");
    cluster.stopAll();
    putBack("state", "c0", "c1");
    cluster.startAll();
    assertThat(cluster.submit("later")).isEqualTo(later);
    assertRestarted();
  }

  @Test
  void aDeclaredRestoreWaitsForNobodyAndEndsLaterLogs() throws IOException {
    goOn();
    wipe("c0");
    cluster.startAll();
    cluster.awaitMark(0);
    assertThatThrownBy(cluster::declareRestore).hasMessageContaining("is running");
    cluster.stopAll();
    putBack("state");
    cluster.declareRestore();
    cluster.start(0);
    cluster.start(1);
    assertRestored();

    cluster.start(2);
    cluster.stop(0);
    assertThat(cluster.client().status(unfinished).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
  }

  @Test
  void aCopyOfEverythingIsRestoredIfThatIsDeclared() throws IOException {
    goOn();
    putBack("state", markFolder());
    putBack(FOLDERS);
    cluster.declareRestore();
    cluster.startAll();
    assertRestored();
  }

  @Test
  void aSecondRestoreClosesTheKeysAgain() throws IOException {
    cluster.declareRestore();
    cluster.startAll();
    Client early = cluster.client();
    early.submit(cluster.job("early").withKey(null));
    early.reopen(Restore.ALL_TEAMS);
    cluster.submit("later");
    cluster.stopAll();
    putBack("state");
    wipe(FOLDERS);
    cluster.startAll();
    assertRestored();
    cluster.assertSucceeds(early.submit(cluster.job("late").withKey(null)).id());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStateAtANewUrlIsRestoredUnlessItIsDeclaredCurrent(boolean declared) throws IOException {
    Path moved = Files.move(root.resolve("state"), root.resolve("moved"));
    List.of(0, 1, 2).forEach(node -> cluster.otherStates.put(node, moved));
    cluster.stateIsCurrent = declared;
    cluster.startAll();
    if (declared) {
      assertRestarted();
    } else {
      assertRestored();
    }
  }

  @Test
  void noWordMakesAStateCurrentThatTheMarkShowsToBeBehind() throws IOException {
    goOn();
    putBack("state");
    wipe(FOLDERS);
    cluster.stateIsCurrent = true;
    cluster.startAll();
    assertRestored();
  }

  @Test
  void ifTheMarkIsLostWithTheStateTheFoldersJobsAreKept() throws IOException {
    String later = goOn();
    putBack("state");
    wipe(markFolder());
    cluster.startAll();
    assertThat(cluster.submit("later")).isEqualTo(later);
    assertThatThrownBy(() -> cluster.submit("other")).hasMessageContaining("was restored");
  }

  @Test
  void aMarkThatHasBeenMovedStillFindsABackupFromBefore() throws IOException {
    cluster.mark = root.resolve("elsewhere").toString();
    goOn();
    putBack("state");
    wipe(FOLDERS);
    cluster.mark = null;
    cluster.startAll();
    assertRestored();
  }

  /** Leaves the state as a release up to 0.5.0 would have. */
  private void unmark() throws IOException {
    wipe(markFolder());
    try (Stream<Path> files = Files.list(root.resolve("state/witness"))) {
      for (Path file : files.toList()) {
        Testimony t = Stored.decode(Files.readAllBytes(file), Testimony.class);
        Files.write(
            file,
            Stored.encode(
                new Testimony(
                    t.number(),
                    t.generation(),
                    t.writer(),
                    t.epoch(),
                    t.marks(),
                    t.position(),
                    t.checkpoint(),
                    t.changes(),
                    null)));
      }
    }
  }

  @Test
  void aMajorityOfIntactFoldersVouchesForAnUpgrade() throws IOException {
    unmark();
    wipe("c0");
    cluster.startAll();
    assertRestarted();
    cluster.stopAll();
    wipe(FOLDERS);
    cluster.startAll();
    cluster.assertSucceeds(cluster.submit("after"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutOneTheOperatorSaysWhatHappened(boolean current) throws IOException {
    unmark();
    wipe("c0", "c1");
    cluster.startAll();
    assertWaits(0, "--state-is-current");
    cluster.stopAll();
    if (current) {
      cluster.stateIsCurrent = true;
      cluster.startAll();
      assertRestarted();
    } else {
      cluster.declareRestore();
      cluster.startAll();
      assertRestored();
    }
  }
}
