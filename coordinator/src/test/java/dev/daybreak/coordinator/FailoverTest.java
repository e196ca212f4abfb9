package dev.daybreak.coordinator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.TeamSettings;
import dev.daybreak.api.client.Client;
import dev.daybreak.coordinator.host.NotLeading;
import dev.daybreak.coordinator.raft.RaftNode;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real coordinators, on real Ratis, whose processes and disks come and go. */
@Timeout(120)
class FailoverTest {
  private static final int LARGE_BYTES = 450_000;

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

  private List<String> submit(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> cluster.submit(prefix + i)).toList();
  }

  private void assertAllSucceed(List<String> ids) {
    cluster.startWorker();
    ids.forEach(cluster::assertSucceeds);
    assertThat(cluster.client().jobs(Map.of()).jobs()).hasSameSizeAs(ids);
  }

  private void wipe(int node) throws IOException {
    FileUtils.deleteFully(cluster.dir(node));
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  @Test
  void jobsAndKeysSurviveTheLeaderAndThenAWholeRestart() {
    List<String> ids = submit("job", 3);
    cluster.stop(cluster.leader());
    assertThat(submit("job", 3)).isEqualTo(ids);
    cluster.stopAll();
    cluster.startAll();
    assertThat(submit("job", 3)).isEqualTo(ids);
    assertAllSucceed(ids);
    assertThat(cluster.generation().number()).as("intact disks need no new one").isOne();
  }

  @Test
  void withoutAMajorityJobsAreRefusedWithTheReason() {
    int leader = cluster.leader();
    cluster.stop((leader + 1) % 3);
    cluster.stop((leader + 2) % 3);
    Client impatient = cluster.client(TestCluster.TOKEN, Duration.ofSeconds(3));
    assertThatThrownBy(() -> impatient.submit(cluster.job("a")))
        .hasMessageContaining("needs a majority of the 3 coordinators");
    cluster.start((leader + 1) % 3);
    assertAllSucceed(List.of(cluster.submit("a")));
  }

  @Test
  void aMemberThatIsInNoGenerationYetDoesNotMiscountThePool() {
    cluster.stopAll();
    cluster.heldAtStore.add(0);
    var starting = CompletableFuture.runAsync(() -> cluster.start(0), Thread::startVirtualThread);
    Client impatient = cluster.client(TestCluster.TOKEN, Duration.ofSeconds(1));
    try {
      TestCluster.await(
          () -> catchThrowable(impatient::pool).getMessage().contains("knows of no leader"));
      assertThatThrownBy(impatient::pool).hasMessageNotContaining("the 1 coordinators");
    } finally {
      cluster.heldAtStore.clear();
      starting.join();
    }
  }

  /** Plain Raft loses these jobs: the two members that are left have never heard of them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldOrEmptyDiskAndALaggingMemberLoseNoJob(boolean empty) throws IOException {
    List<String> ids = new ArrayList<>(submit("early", 2));
    cluster.stop(1);
    Path saved = root.resolve("saved");
    copy(cluster.dir(1), saved);
    cluster.start(1);
    cluster.stop(2);
    ids.addAll(submit("late", 5));
    cluster.stopAll();
    wipe(1);
    if (!empty) {
      copy(saved, cluster.dir(1));
    }
    cluster.start(2);
    cluster.start(1);
    assertThat(cluster.generation().number()).as("before it could vote").isEqualTo(2);
    assertAllSucceed(ids);
    cluster.start(0);
    cluster.stop(1);
    cluster.assertSucceeds(cluster.submit("last"));
  }

  @Test
  void aMemberThatHasNeverHadAnEntryCanElectALeader() throws IOException {
    cluster.submit("job0");
    cluster.stopAll();
    for (int node = 0; node < 3; node++) {
      wipe(node);
    }
    cluster.start(0);
    cluster.start(1);
    List<String> ids = submit("job", 2);
    cluster.stop(cluster.leader());
    cluster.start(2);
    assertAllSucceed(ids);
  }

  @ParameterizedTest
  @CsvSource({"snapshot., true", "raft-meta, true", "raft-meta, false"})
  void aDiskWithAMissingOrTruncatedFileIsNotTrusted(String prefix, boolean missing)
      throws IOException {
    List<String> ids = submit("job", 2);
    int leader = cluster.leader();
    cluster.stop(leader);
    for (ObjectInfo found : filesOf(leader, prefix)) {
      Path file = Path.of(found.url());
      if (missing) {
        Files.delete(file);
      } else {
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 10));
      }
    }
    cluster.start(leader);
    assertThat(cluster.generation().number()).isEqualTo(2);
    assertAllSucceed(ids);
  }

  @Test
  void everyDiskMayBeLostAtOnce() throws IOException {
    List<String> ids = submit("job", 3);
    String token = cluster.client().createToken("a").secret();
    cluster.stopAll();
    for (int node = 0; node < 3; node++) {
      wipe(node);
    }
    cluster.startAll();
    assertAllSucceed(ids);
    assertThat(cluster.client(token, Duration.ofSeconds(60)).identity().team()).isEqualTo("a");
  }

  @Test
  void aDeadCoordinatorIsReplacedByOneWithAnotherNameAndAddress() {
    List<String> ids = new ArrayList<>(submit("early", 2));
    cluster.stop(2);
    cluster.members.set(2, TestCluster.newMember("new"));
    cluster.start(2);
    cluster.stop(0);
    ids.addAll(submit("late", 2));
    assertThat(cluster.client().nodes())
        .extracting(NodeStatus::name)
        .containsExactly("c0", "c1", "new");
    assertAllSucceed(ids);
  }

  @Test
  void aLeaderThatIsCutOffFromTheStoreHandsOver() {
    List<String> ids = submit("job", 2);
    int first = cluster.leader();
    cluster.cutFromStore.add(first);
    assertAllSucceed(ids);
    assertThat(cluster.leader()).isNotEqualTo(first);
  }

  @Test
  void aLeaderThatReachesNoWorkerHandsOverToOneThatDoes() {
    int better = (cluster.leader() + 1) % 3;
    cluster.startWorker(List.of(cluster.members.get(better)));
    cluster.assertSucceeds(cluster.submit("job"));
    assertThat(cluster.leader()).isEqualTo(better);
  }

  @Test
  void aDeletedStateStoreStopsACoordinatorRatherThanErasingItsDisk() throws IOException {
    cluster.submit("a");
    cluster.stopAll();
    FileUtils.deleteFully(cluster.state());
    assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("have been deleted");
    assertThat(cluster.dir(0).resolve("raft")).isNotEmptyDirectory();
  }

  @Test
  void theLogIsCompactedAndALaggingMemberGetsASnapshot() throws IOException {
    List<String> ids = submit("job", 2);
    cluster.stop(2);
    Client client = cluster.client();
    client.setTeam("a", new TeamSettings(7));
    assertThat(hasPurgedItsFirstSegment(0)).isFalse();
    // Ratis purges whole segments, so the entries must fill one as well as call for a snapshot.
    byte[] noise = new byte[10_000];
    new Random(1).nextBytes(noise);
    var table =
        new TableDefinition(
            root + "/t", null, Map.of(HexFormat.of().formatHex(noise), "INT"), Map.of());
    for (int i = 0; i < 1100; i++) {
      client.declareTable("a", "t", table);
    }
    TestCluster.await(() -> Stream.of(0, 1).allMatch(this::hasPurgedItsFirstSegment));
    TestCluster.await(() -> cluster.store.list(cluster.state() + "/witness", 2000).size() < 600);
    cluster.start(2);
    TestCluster.await(
        () -> filesOf(2, "snapshot.").stream().anyMatch(file -> file.url().matches(".*_\\d{4}")));
    cluster.stop(0);
    cluster.submit("job0");
    cluster.stop(1);
    cluster.start(0);
    assertAllSucceed(ids);
    assertThat(cluster.client().pool().teams()).anyMatch(team -> team.weight() == 7);

    assertThat(cluster.generation().number()).isOne();

    // Ratis would pass over this snapshot, and load one that the purged log no longer follows.
    cluster.stop(0);
    for (ObjectInfo file : filesOf(0, "snapshot.")) {
      if (file.url().matches(".*_\\d{4}\\.md5")) {
        Files.delete(Path.of(file.url()));
      }
    }
    cluster.start(0);
    assertThat(cluster.generation().number()).isEqualTo(2);
    ids.forEach(cluster::assertSucceeds);
  }

  /** Entry 1 is the generation's base, so the log begins at 2. */
  private boolean hasPurgedItsFirstSegment(int node) {
    return filesOf(node, "log_").stream()
        .noneMatch(file -> file.url().matches(".*[a-z]_2(-\\d+)?"));
  }

  private List<ObjectInfo> filesOf(int node, String prefix) {
    return cluster.store.list(cluster.dir(node).toString(), 1000).stream()
        .filter(
            file ->
                file.url().contains("/sm/" + prefix) || file.url().contains("/current/" + prefix))
        .toList();
  }

  @Test
  void everythingWorksOverTls() {
    try (var secure = new TestCluster(root.resolve("tls"), true)) {
      secure.startWorker();
      secure.assertSucceeds(secure.submit("a"));
      secure.stop(secure.leader());
      secure.assertSucceeds(secure.submit("b"));
    }
  }

  /** After one failed write, Ratis stays up and refuses every entry. */
  @Test
  void membersWhoseLogsFailedOnceComeBack() throws IOException {
    List<String> ids = new ArrayList<>(submit("early", 2));
    int leader = cluster.leader();
    for (int follower : List.of((leader + 1) % 3, (leader + 2) % 3)) {
      Path current = Path.of(filesOf(follower, "raft-meta").getFirst().url()).getParent();
      // The next term's segment cannot be opened, at whichever entry it starts.
      for (int entry = 5; entry < 200; entry++) {
        Path segment = current.resolve("log_inprogress_" + entry);
        if (!Files.exists(segment)) {
          Files.createSymbolicLink(segment, root.resolve("missing/segment"));
        }
      }
    }
    cluster.stop(leader);
    ids.addAll(submit("late", 2));
    assertAllSucceed(ids);
  }

  @Test
  void aMemberThatCannotWriteToItsDiskLeavesTheOthersInPeace() throws IOException {
    List<String> ids = submit("job", 2);
    int leader = cluster.leader();
    cluster.stop(leader);
    wipe(leader);
    Files.createFile(cluster.dir(leader));
    assertThatThrownBy(() -> cluster.start(leader)).hasMessageContaining("its folder");
    assertThat(cluster.generation().number()).isOne();
    assertAllSucceed(ids);
  }

  @Test
  void aLeaderWhoseLoopStandsStillHandsOver() {
    int first = cluster.leader();
    var stall = new CompletableFuture<Boolean>();
    try {
      assertThatThrownBy(() -> cluster.supervisor(first).leadership().ask(_ -> stall.join()))
          .isInstanceOf(NotLeading.class);
      assertThat(cluster.leader()).isNotEqualTo(first);
    } finally {
      stall.complete(true);
    }
  }

  @Test
  void aLeaderWhoseLogStallsHandsOver() {
    int first = cluster.leader();
    String hook = "RaftServerImpl.appendTransaction";
    var stall = new CompletableFuture<Boolean>();
    CodeInjectionForTesting.put(
        hook, (member, _, _) -> member.toString().equals("c" + first) && stall.join());
    try {
      assertAllSucceed(submit("job", 2));
      assertThat(cluster.leader()).isNotEqualTo(first);
    } finally {
      CodeInjectionForTesting.remove(hook);
      stall.complete(true);
    }
  }

  /** The followers share a link of 600 kbit/s, in order, so heartbeats wait behind an entry. */
  @Test
  void aLargeEntryOnASlowLinkCostsNoLeader() {
    cluster.submit("small");
    RaftNode raft = cluster.supervisor(cluster.leader()).raft().orElseThrow();
    long term = raft.term();
    var freeAtNanos = new AtomicLong(System.nanoTime());
    var crossed = new AtomicLong();
    submitLarge(
        bytes -> {
          crossed.addAndGet(bytes);
          long now = System.nanoTime();
          long nanos = TimeUnit.MILLISECONDS.toNanos(bytes * 8L) / 600;
          long arrival = freeAtNanos.updateAndGet(free -> Math.max(free, now) + nanos);
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, arrival - now, TimeUnit.NANOSECONDS)
              .join();
        });
    assertThat(crossed).hasValueGreaterThan(LARGE_BYTES);
    assertThat(raft.term()).as("the term").isEqualTo(term);
  }

  @Test
  void aLeaderThatFallsWithinALargeEntryLeavesOneWholeJob() {
    RaftNode raft = cluster.supervisor(cluster.leader()).raft().orElseThrow();
    long term = raft.term();
    var crossed = new AtomicLong();
    String id =
        submitLarge(
            bytes -> {
              if (crossed.addAndGet(bytes) > LARGE_BYTES / 2) {
                TestCluster.await(() -> raft.term() > term);
              }
            });
    assertThat(raft.term()).isGreaterThan(term);
    cluster.stopAll();
    cluster.startAll();
    assertThat(submitLarge(_ -> {})).isEqualTo(id);
    assertAllSucceed(List.of(id));
    assertThat(cluster.generation().number()).isOne();
  }

  /** Tells the link the size of each request before a follower takes it. */
  private String submitLarge(IntConsumer link) {
    var noise = new byte[LARGE_BYTES];
    new Random(1).nextBytes(noise);
    var large =
        new Submission(
            "SELECT 1",
            Map.of(),
            Map.of("p", Base64.getEncoder().encodeToString(noise)),
            root.resolve("large.csv").toString(),
            false,
            null,
            null,
            "large",
            null,
            List.of());
    String hook = "RaftServerImpl.appendEntries";
    CodeInjectionForTesting.put(
        hook,
        (_, _, args) -> {
          link.accept(((AppendEntriesRequestProto) args[1]).getSerializedSize());
          return true;
        });
    try {
      return cluster.client().submit(large).id();
    } finally {
      CodeInjectionForTesting.remove(hook);
    }
  }

  @Test
  void fiveCoordinatorsOutliveTwoLeadersAndAnEmptyDisk() throws IOException {
    cluster.close();
    cluster = new TestCluster(root.resolve("five"), false, 5);
    List<String> ids = new ArrayList<>();
    int stopped = -1;
    for (String round : List.of("first", "second")) {
      ids.addAll(submit(round, 2));
      stopped = cluster.leader();
      cluster.stop(stopped);
    }
    ids.addAll(submit("third", 2));
    cluster.stop(cluster.leader());
    wipe(stopped);
    cluster.start(stopped);
    assertAllSucceed(ids);
    assertThat(cluster.generation().number()).isEqualTo(2);
  }

  @Test
  void aNewLeaderDeletesThePlansThatWereNeverLogged() {
    Map<String, String> large = Map.of("files", "20000");
    var job =
        new Submission(
            "SELECT 1", Map.of(), large, root + "/o.csv", false, null, null, null, null, List.of());
    String id = cluster.client().submit(job).id();
    Path stray = cluster.state().resolve("plans/j0123456789abcdef/digest");
    Path strangers = cluster.state().resolve("plans/2030/budget.txt");
    cluster.store.put(strangers.toString(), new byte[1], Condition.ALWAYS);
    cluster.store.put(stray.toString(), new byte[1], Condition.ALWAYS);
    cluster.stop(cluster.leader());
    TestCluster.await(() -> !Files.exists(stray));
    assertThat(cluster.state().resolve("plans/" + id)).isNotEmptyDirectory();
    assertAllSucceed(List.of(id));
    assertThat(strangers).exists();
  }

  @Test
  void aDamagedListOfMembersIsIgnored() throws IOException {
    List<String> ids = submit("job", 2);
    cluster.stopAll();
    for (int node = 0; node < 3; node++) {
      for (ObjectInfo found : filesOf(node, "raft-meta.conf")) {
        Path file = Path.of(found.url());
        Files.writeString(
            file, Files.readString(file, ISO_8859_1).replace("\2c", "\2b"), ISO_8859_1);
      }
    }
    cluster.startAll();
    assertAllSucceed(ids);
  }
}
