package dev.daybreak.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.OperatorToken;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.coordinator.http.Authentication;
import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.witness.Generation;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.coordinator.witness.Witness;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.wire.NodeCredentials;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real coordinators that start with another time's, or another pool's, folder, file or state. */
@Timeout(180)
class JoiningTest {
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

  /** Over whatever is there, as tar unpacks. */
  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path target = to.resolve(from.relativize(file));
        Files.createDirectories(target.getParent());
        Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private void backUpState() throws IOException {
    cluster.stopAll();
    copy(cluster.state(), root.resolve("backup"));
    cluster.startAll();
  }

  private void restoreState() throws IOException {
    cluster.stopAll();
    FileUtils.deleteFully(cluster.state());
    copy(root.resolve("backup"), cluster.state());
  }

  private void wipe(int node) throws IOException {
    FileUtils.deleteFully(cluster.dir(node));
  }

  private List<Path> filesOf(int node, String prefix) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.dir(node))) {
      return files.filter(file -> file.getFileName().toString().startsWith(prefix)).toList();
    }
  }

  private void assertRefused(int node, String why) {
    assertThatThrownBy(() -> cluster.start(node))
        .isInstanceOfSatisfying(
            JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID_ARGUMENT))
        .hasMessageContaining(why);
  }

  /** Gives the nodes that start from now on this list. */
  private void list(List<Member> members) {
    cluster.members.clear();
    cluster.members.addAll(members);
  }

  @Test
  void aStateOfAnEarlierGenerationErasesNoDisk() throws IOException {
    cluster.submit("early");
    cluster.awaitMark(0);
    backUpState();
    cluster.stopAll();
    wipe(0);
    cluster.startAll();
    cluster.submit("late");
    // The other two are a majority without it.
    TestCluster.await(
        () ->
            cluster
                .supervisor(1)
                .raft()
                .filter(raft -> raft.generation().number() == 2)
                .isPresent());
    restoreState();

    assertRefused(1, "older than the log");
    assertThat(filesOf(1, "2-")).hasSize(1);
    // An empty one waits for the others.
    wipe(0);
    cluster.start(0);
    assertRefused(1, "older than the log");
    assertThat(filesOf(1, "2-")).hasSize(1);
  }

  @Test
  void noGenerationBeginsFromAnOlderStateWhileIntactDisksAreAway() throws IOException {
    cluster.submit("early");
    cluster.awaitMark(0);
    backUpState();
    String late = cluster.submit("late");
    long version = cluster.witnessed();
    for (int node = 0; node < 3; node++) {
      Path dir = cluster.dir(node);
      TestCluster.await(() -> TestCluster.noteIn(dir).witnessed() >= version);
    }
    restoreState();
    wipe(0);
    cluster.start(0);

    assertThat(cluster.supervisor(0).trouble().orElseThrow()).contains("behind the pool's mark");

    cluster.start(1);
    cluster.start(2);
    assertThat(cluster.submit("late")).isEqualTo(late);
    cluster.stop(1);
    assertThat(cluster.submit("late")).isEqualTo(late);
  }

  /** Makes the pool anew and backs it up, before the first member has ever run. All are stopped. */
  private void backUpWithoutTheFirst() throws IOException {
    cluster.stopAll();
    FileUtils.deleteFully(cluster.state());
    cluster.mark = root.resolve("new mark").toString();
    for (int node = 0; node < 3; node++) {
      wipe(node);
    }
    cluster.start(1);
    cluster.start(2);
    cluster.submit("early");
    cluster.stopAll();
    copy(cluster.state(), root.resolve("backup"));
  }

  @Test
  void anEmptyDiskThatTheOlderStateNeverSawCatchesUpFromTheOthers() throws IOException {
    backUpWithoutTheFirst();
    cluster.start(1);
    cluster.start(2);
    String late = cluster.submit("late");
    restoreState();
    cluster.startAll();

    assertThat(cluster.submit("late")).isEqualTo(late);
    assertThat(cluster.generation().number()).isOne();
  }

  @Test
  void suchADiskAndALaggingMemberEraseNoOthersLog() throws IOException {
    backUpWithoutTheFirst();
    cluster.start(0);
    cluster.start(1);
    String late = cluster.submit("late");
    restoreState();
    wipe(0);
    cluster.start(0);
    cluster.start(2);
    TestCluster.await(() -> cluster.supervisor(2).trouble().orElse("").contains("hear from c1"));
    assertThat(cluster.supervisor(0).raft()).isEmpty();

    cluster.start(1);
    assertThat(cluster.submit("late")).isEqualTo(late);
  }

  @Test
  void intactDisksBringAnOlderStateOfTheirGenerationUpToDate() throws IOException {
    cluster.submit("early");
    backUpState();
    String late = cluster.submit("late");
    restoreState();
    cluster.startAll();
    cluster.submit("later");
    cluster.stopAll();
    for (int node = 0; node < 3; node++) {
      wipe(node);
    }
    cluster.startAll();
    assertThat(cluster.submit("late")).isEqualTo(late);
  }

  /**
   * Backs up a new generation as a bucket's copy has it: beside a rival, and no word of who won.
   */
  private void backUpContestedFounding() throws IOException {
    cluster.stopAll();
    var witness = new Witness(cluster.store, cluster.state().toString());
    Path backup = root.resolve("backup");
    Path offers = Files.createDirectories(backup.resolve("testimonies"));
    String number = "%015d".formatted(witness.join(null, _ -> false).foundedAt());
    Path claim = Path.of("witness", number);
    Files.move(cluster.state().resolve(claim), offers.resolve(number + ".loser"));
    witness.join(null, _ -> false);
    copy(cluster.state(), backup);
    Files.move(backup.resolve(claim), offers.resolve(number + ".winner"));
    Files.createFile(backup.resolve(claim));
    cluster.startAll();
  }

  @Test
  void aBackupOfAContestedGenerationIsRestoredOnEmptyDisks() throws IOException {
    String early = cluster.submit("early");
    backUpContestedFounding();
    restoreState();
    for (int node = 0; node < 3; node++) {
      wipe(node);
    }
    cluster.startAll();
    assertThat(cluster.submit("early")).isEqualTo(early);
    assertThat(cluster.generation().number()).isGreaterThan(2);
  }

  @Test
  void intactDisksTellWhichGenerationWonAContest() throws IOException {
    cluster.submit("early");
    backUpContestedFounding();
    String late = cluster.submit("late");
    Generation winner = cluster.generation();
    restoreState();
    cluster.startAll();
    assertThat(cluster.submit("late")).isEqualTo(late);
    assertThat(cluster.generation()).isEqualTo(winner);
  }

  @Test
  void runningWorkersFollowARestoredPool() throws IOException {
    cluster.startWorker();
    backUpState();
    cluster.stopAll();
    new Witness(cluster.store, cluster.state().toString()).join(null, _ -> false, 9, old -> old);
    cluster.startAll();
    cluster.assertSucceeds(cluster.submit("lost"));
    restoreState();
    for (int node = 0; node < 3; node++) {
      wipe(node);
    }
    cluster.startAll();

    cluster.client().reopen("default");
    cluster.assertSucceeds(cluster.submit("restored"));
    assertThat(cluster.generation().number()).isGreaterThan(9);
  }

  @Test
  void aBackupThatIsUnpackedOverTheFoldersIsADamagedDisk() throws IOException {
    cluster.submit("early");
    cluster.stopAll();
    for (int node = 0; node < 3; node++) {
      copy(cluster.dir(node), root.resolve("backup" + node));
    }
    cluster.startAll();
    String late = cluster.submit("late");
    cluster.stopAll();
    for (int node = 0; node < 3; node++) {
      copy(root.resolve("backup" + node), cluster.dir(node));
    }
    cluster.startAll();
    assertThat(cluster.submit("late")).isEqualTo(late);
  }

  @Test
  void aFolderIsOneCoordinatorsAndKeepsOthersFiles() throws IOException {
    cluster.submit("job");
    cluster.stop(2);
    wipe(2);
    Files.createSymbolicLink(cluster.dir(2), cluster.dir(0));
    assertRefused(2, "Another coordinator is using");
    cluster.stop(0);
    assertRefused(2, "has the log of c0");

    Files.delete(cluster.dir(2));
    Path strangers = Files.createDirectories(cluster.dir(2).resolve("raft/snapshots"));
    Files.writeString(strangers.resolve("1"), "kept");
    cluster.start(2);
    assertThat(strangers.resolve("1")).hasContent("kept");
  }

  @Test
  void aPoolWithOtherCredentialsTakesNeitherTheStateNorADisk() throws IOException {
    cluster.submit("job");
    cluster.stopAll();
    FileUtils.deleteFully(root.resolve("credentials"));
    NodeCredentials.create(root.resolve("credentials"), List.of());
    assertRefused(0, "the log of a pool with other credentials");
    wipe(0);
    assertRefused(0, "belongs to a pool with other credentials");

    // As 0.2.0 left it.
    Files.delete(cluster.state().resolve("owner"));
    list(List.of(TestCluster.newMember("other")));
    assertRefused(0, "does not list this coordinator");
    assertThat(cluster.generation().number()).isOne();
    assertThat(cluster.state().resolve("owner")).doesNotExist();
  }

  @Test
  void aStateWithNoOwnerIsRestoredOnNewMachinesAsItsRefusalSays() throws IOException {
    String job = cluster.submit("job");
    cluster.stopAll();
    Path owner = cluster.state().resolve("owner");
    Files.delete(owner);
    list(List.of(TestCluster.newMember("other")));
    String id = NodeCredentials.load(root.resolve("credentials")).clusterId();
    assertRefused(0, "write %s to %s".formatted(id, owner));

    Files.writeString(owner, id + "\n");
    cluster.start(0);
    assertThat(cluster.submit("job")).isEqualTo(job);
  }

  @Test
  void aStateWithNoOwnerIsRestoredThoughTheNewCoordinatorStartsFirst() throws IOException {
    String job = cluster.submit("job");
    cluster.stopAll();
    Files.delete(cluster.state().resolve("owner"));
    for (int node = 0; node < 3; node++) {
      wipe(node);
    }
    list(List.of(cluster.members.get(0), cluster.members.get(1), TestCluster.newMember("new")));
    cluster.start(2);
    assertThat(cluster.state().resolve("owner")).doesNotExist();
    cluster.start(0);
    assertThat(cluster.submit("job")).isEqualTo(job);
  }

  @Test
  void aNewCoordinatorWithOtherCredentialsTakesNoStateThatHasNoOwner() throws IOException {
    String job = cluster.submit("job");
    cluster.stopAll();
    Files.delete(cluster.state().resolve("owner"));
    list(List.of(cluster.members.get(0), cluster.members.get(1), TestCluster.newMember("new")));
    Path credentials = root.resolve("credentials");
    Path kept = Files.move(credentials, root.resolve("kept"));
    NodeCredentials.create(credentials, List.of());
    try {
      cluster.start(2);
    } catch (JobException refusal) {
      assertThat(refusal.code()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }
    cluster.stopAll();
    FileUtils.deleteFully(credentials);
    Files.move(kept, credentials);
    cluster.start(0);
    cluster.start(1);
    assertThat(cluster.submit("job")).isEqualTo(job);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noStaleFileBringsAnOldListBack(boolean disksHaveNotes) throws IOException {
    String job = cluster.submit("job");
    List<Member> old = List.copyOf(cluster.members);
    List<Member> current = List.of(old.get(0), old.get(1), TestCluster.newMember("new"));
    cluster.stopAll();
    list(current);
    cluster.start(2);
    cluster.start(1);
    assertThat(cluster.submit("job")).isEqualTo(job);
    cluster.stop(2);

    list(old);
    for (int node : disksHaveNotes ? List.<Integer>of() : List.of(0, 2)) {
      Files.delete(filesOf(node, "note").getFirst());
    }
    assertRefused(2, "coordinators are now");
    cluster.start(0);
    assertThat(cluster.submit("job")).isEqualTo(job);
    cluster.stop(0);
    wipe(0);
    cluster.start(0);
    assertThat(cluster.generation().members()).isEqualTo(current);

    wipe(2);
    cluster.start(2);
    assertThat(cluster.generation().members()).as("taken back on purpose").isEqualTo(old);
  }

  @Test
  void norDoesOneThatItsCoordinatorHasNeverRunWith() {
    String job = cluster.submit("job");
    Member absent = cluster.members.getFirst();
    List<Member> missed = List.of(absent, cluster.members.get(1), TestCluster.newMember("d"));
    List<Member> current = List.of(absent, TestCluster.newMember("e"), TestCluster.newMember("f"));
    for (List<Member> next : List.of(missed, current)) {
      cluster.stopAll();
      list(next);
      cluster.start(2);
    }

    list(missed);
    cluster.start(0);
    assertThat(cluster.generation().members()).isEqualTo(current);
    list(current);
    assertThat(cluster.submit("job")).isEqualTo(job);
  }

  @Test
  void coordinatorsMayBeRemovedDuringAnUpgrade() throws IOException {
    String job = cluster.submit("job");
    cluster.stopAll();
    Files.delete(filesOf(0, "note").getFirst());
    list(List.of(cluster.members.getFirst()));
    cluster.start(0);
    assertThat(cluster.generation().members()).hasSize(1);
    assertThat(cluster.submit("job")).isEqualTo(job);
  }

  @Test
  void aPoolGrowsAndShrinksBackThoughItsFirstMembersRanAllAlong() {
    cluster.submit("job");
    List<Member> three = List.copyOf(cluster.members);
    cluster.members.addAll(List.of(TestCluster.newMember("c3"), TestCluster.newMember("c4")));
    List<Member> five = List.copyOf(cluster.members);
    var _ = cluster.attend(0, five);
    cluster.start(3);
    TestCluster.await(() -> TestCluster.noteIn(cluster.dir(0)).lists(five));

    cluster.stop(3);
    cluster.stop(0);
    list(three);
    cluster.start(0);
    assertThat(cluster.generation().members()).isEqualTo(three);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aRestoreKeepsTheListOfAPoolThatHasShrunkBack(int size) throws IOException {
    cluster.close();
    FileUtils.deleteFully(root);
    cluster = new TestCluster(root, false, size);
    String job = cluster.submit("job");
    List<Member> few = grow();
    backUpState();
    cluster.stopAll();
    list(few);
    cluster.startAll();
    assertThat(cluster.generation().members()).isEqualTo(few);

    restoreState();
    for (int node = 0; node < size; node++) {
      wipe(node);
    }
    cluster.startAll();
    assertThat(cluster.generation().members()).isEqualTo(few);
    assertThat(cluster.submit("job")).isEqualTo(job);
  }

  @Test
  void aStaleFileOnAnEmptyFolderShrinksNoPoolThatRuns() throws IOException {
    List<Member> few = grow();
    List<Member> all = List.copyOf(cluster.members);
    IntStream.of(0, 3, 4).forEach(cluster::stop);
    wipe(0);
    list(few);
    cluster.start(0);
    assertThat(cluster.generation().members()).isEqualTo(all);
  }

  /** Adds two coordinators, and returns those that there were before. */
  private List<Member> grow() {
    List<Member> before = List.copyOf(cluster.members);
    cluster.stopAll();
    cluster.members.addAll(List.of(TestCluster.newMember("d0"), TestCluster.newMember("d1")));
    cluster.startAll();
    cluster.submit("grown");
    return before;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newCredentialsEndTheOperatorsTokenOfTheLostOnes(boolean setByThisVersion)
      throws IOException {
    String replaced = "the-token-in-the-lost-folder";
    Duration patience = Duration.ofSeconds(60);
    Path credentials = root.resolve("credentials");
    String job = cluster.submit("job");
    if (setByThisVersion) {
      String replacing = NodeCredentials.load(credentials).derive(Authentication.REPLACING_PURPOSE);
      cluster.client(replacing, patience).replaceOperator(new OperatorToken(replaced));
    } else {
      restartWithLogged(new Change.OperatorSet(Stored.digest(replaced), null));
    }
    cluster.client(replaced, patience).submit(cluster.job("later"));
    assertThatThrownBy(() -> cluster.client().nodes()).isInstanceOf(RefusedException.class);

    cluster.stopAll();
    FileUtils.deleteFully(credentials);
    NodeCredentials.create(credentials, List.of());
    for (int node = 0; node < 3; node++) {
      wipe(node);
    }
    Files.delete(cluster.state().resolve("owner"));
    cluster.startAll();

    assertThat(cluster.submit("job")).isEqualTo(job);
    assertThatThrownBy(() -> cluster.client(replaced, patience).nodes())
        .isInstanceOf(RefusedException.class);
  }

  private void restartWithLogged(Change change) throws IOException {
    cluster.stopAll();
    var witness = new Witness(cluster.store, cluster.state().toString());
    Generation next = witness.join(null, _ -> false);
    JobLog log = JobLog.of(witness.base(next));
    log.apply(new Batch(next.epoch(0), List.of(change)));
    Path base = cluster.state().resolve("generations/%015d".formatted(next.number()));
    Files.write(base, Stored.encode(log.since(0)));
    cluster.startAll();
  }

  @Test
  void survivorsWhoCouldNotWriteTheirTermsElectALeaderOnceTheyCan() throws IOException {
    String job = cluster.submit("job");
    int leader = cluster.leader();
    List<Path> blocks =
        IntStream.of((leader + 1) % 3, (leader + 2) % 3)
            .mapToObj(node -> cluster.store.list(cluster.dir(node).toString(), 100))
            .flatMap(List::stream)
            .filter(file -> file.url().endsWith("/raft-meta"))
            .map(file -> Path.of(file.url() + ".tmp"))
            .toList();
    assertThat(blocks).hasSize(2);
    for (Path block : blocks) {
      Files.createDirectory(block);
    }
    cluster.stop(leader);
    // Ratis takes the empty folder away as it starts again, and only then.
    assertThat(cluster.submit("job")).isEqualTo(job);
    assertThat(cluster.generation().number()).isOne();
  }

  @Test
  void votesThatComeLateElectALeaderInTheEnd() {
    String job = cluster.submit("job");
    int leader = cluster.leader();
    String hook = "RaftServerImpl.requestVote";
    Set<List<Object>> synced = ConcurrentHashMap.newKeySet();
    // A voter syncs each new term before it answers.
    CodeInjectionForTesting.put(
        hook,
        (voter, candidate, args) -> {
          if (synced.add(List.of(voter, candidate, args[0]))) {
            new CompletableFuture<>().completeOnTimeout(true, 1500, TimeUnit.MILLISECONDS).join();
          }
          return true;
        });
    try {
      cluster.stop(leader);
      assertThat(cluster.submit("job")).isEqualTo(job);
    } finally {
      CodeInjectionForTesting.remove(hook);
    }
    for (int survivor : List.of((leader + 1) % 3, (leader + 2) % 3)) {
      TestCluster.await(
          () ->
              cluster
                  .supervisor(survivor)
                  .raft()
                  .filter(raft -> raft.electionWait().toSeconds() == 1)
                  .isPresent());
    }
  }

  @Test
  void aCoordinatorWhoseSupervisorHasDiedAsksForANewProcess() {
    cluster.submit("job");
    Future<?> attending = cluster.attend(0, cluster.members);
    cluster.outOfThreads.add(0);
    new Witness(cluster.store, cluster.state().toString()).join(null, _ -> false);
    assertThatThrownBy(attending::get).hasMessageContaining("is stuck");
  }

  @Test
  void aCoordinatorThatIsRemovedAsItRunsAsksToExit() {
    String job = cluster.submit("job");
    Future<?> attending = cluster.attend(2, List.copyOf(cluster.members));
    cluster.stop(0);
    list(List.of(cluster.members.getFirst()));
    cluster.start(0);
    assertThatThrownBy(() -> attending.get(1, TimeUnit.MINUTES))
        .cause()
        .isInstanceOfSatisfying(
            JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID_ARGUMENT))
        .hasMessageContaining("coordinators are now");
    assertThat(cluster.submit("job")).isEqualTo(job);
  }

  @Test
  void anOldDiskThatCannotListenLeavesTheOthersInPeace() throws IOException {
    int leader = cluster.leader();
    cluster.submit("job");
    cluster.stop(leader);
    wipe(leader);
    int port = cluster.members.get(leader).raftPort();
    try (var _ = new ServerSocket(port, 1, TestCluster.HOST)) {
      assertThatThrownBy(() -> cluster.start(leader)).hasMessageContaining("its ports");
    }
    assertThat(cluster.generation().number()).isOne();
  }

  @Test
  void aStateThatWasRestoredWithoutItsWitnessIsNoNewPool() throws IOException {
    String job = cluster.submit("job");
    backUpState();
    restoreState();
    FileUtils.deleteFully(cluster.state().resolve("witness"));
    for (int node = 0; node < 3; node++) {
      wipe(node);
    }
    var before = cluster.store.list(cluster.state().toString(), 1000);
    assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("Restore all of the state");
    assertThat(cluster.store.list(cluster.state().toString(), 1000)).isEqualTo(before);

    copy(root.resolve("backup"), cluster.state());
    cluster.startAll();
    assertThat(cluster.submit("job")).isEqualTo(job);
  }

  @Test
  void aStateWithAGapEndsNoGenerationThatWorks() throws IOException {
    int leader = cluster.leader();
    String job = cluster.submit("job");
    cluster.submit("later");
    cluster.stop(leader);
    wipe(leader);
    Files.delete(cluster.state().resolve("witness/000000000000002"));
    assertThatThrownBy(() -> cluster.start(leader)).hasMessageContaining("have been deleted");
    assertThat(cluster.submit("job")).isEqualTo(job);
  }

  @Test
  void aPortThatIsTakenIsWorthAnotherTryAndBeginsNoGeneration() throws IOException {
    cluster.submit("job");
    cluster.stop(0);
    Member member = cluster.members.getFirst();
    for (int port : List.of(member.raftPort(), member.workerPort(), member.httpPort())) {
      try (var _ = new ServerSocket(port, 1, TestCluster.HOST)) {
        assertThatThrownBy(() -> cluster.start(0))
            .isInstanceOfSatisfying(
                JobException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NODE_FAILED));
      }
    }
    cluster.start(0);
    assertThat(cluster.generation().number()).isOne();
  }
}
