package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Grants;
import dev.daybreak.api.JobState;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Footprint;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.Receipt;
import dev.daybreak.coordinator.log.Receipts;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader lets into its log. */
class LogRoomTest {
  private static final long HEAP_BYTES = 128 << 20;

  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;
  private World world;
  private int jobs;

  @BeforeEach
  void start() {
    world = new World(store, store, root.resolve("state"));
    world.heapBytes = HEAP_BYTES;
    world.crashWithWorker();
  }

  private Change job(String team, int bytes) {
    String id = "j" + jobs++;
    var job =
        new Submission(
            "SELECT 1",
            Map.of(),
            Map.of("p", "x".repeat(bytes)),
            root.resolve(id + ".csv").toString(),
            false,
            team,
            null,
            id,
            null,
            List.of());
    return Change.Submitted.of(id, job, null, Instant.EPOCH);
  }

  private static Change table(String team, String name, int bytes) {
    return new Change.TableSet(team, name, TableDefinition.of("/" + "x".repeat(bytes)));
  }

  /** Proposes them all before any is logged, and counts those that are accepted. */
  private long accepted(Stream<Change> changes) {
    List<Long> asked = changes.map(change -> world.ask(Precondition.NONE, change)).toList();
    List<Verdict> verdicts = asked.stream().map(world::answerTo).toList();
    assertThat(verdicts)
        .allMatch(
            verdict ->
                verdict instanceof Verdict.Refused refused
                    ? refused.code() == ErrorCode.LIMIT_EXCEEDED
                    : verdict.equals(Verdict.ACCEPTED));
    return verdicts.stream().filter(Verdict.ACCEPTED::equals).count();
  }

  private long acceptedJobs(String team) {
    return accepted(Stream.generate(() -> job(team, 1_000_000)).limit(10));
  }

  @Test
  void unfinishedJobsHaveABudgetForEachTeamAndOneForThePool() {
    assertThat(Stream.of("a", "b", "c").map(this::acceptedJobs)).containsExactly(4L, 4L, 0L);
    assertThat(world.propose(job("c", 1000))).isEqualTo(Verdict.ACCEPTED);
    world.crash(true);
    assertThat(acceptedJobs("a")).isZero();
    world.answerTo(world.askToCancel("j0"));
    assertThat(acceptedJobs("a")).isOne();
  }

  @Test
  void whatWasAcknowledgedRunsHoweverMuchItIsAndThenKeepsItsKey() {
    IntStream.range(0, 20).forEach(_ -> world.commit(job("a", 1_000_000)));
    world.crash(false);
    world.workerIsUp(true);
    world.settle();
    assertThat(world.reported.values()).hasSize(20).containsOnly(JobState.SUCCEEDED);
    assertThat(Footprint.of(world.reports().log().since(0))).isLessThan(HEAP_BYTES / 15);
    world.propose(new Change.Barrier());
    world.crash(true);
    assertThat(world.reports().log().repeatOf("a", "j0", "")).isEqualTo(new Verdict.Repeated("j0"));
    assertThat(world.detail("j0").profile().plan()).contains("no room");
  }

  @Test
  void namedTablesHaveABudgetAndAreWitnessedOnlyWhenTheirTeamsChange() {
    assertThat(accepted(IntStream.range(0, 40).mapToObj(i -> table("a", "t" + i, 50_000))))
        .isEqualTo(20);
    assertThat(world.propose(table("a", "t0", 50_000))).isEqualTo(Verdict.ACCEPTED);
    world.propose(new Change.TableSet("a", "t0", null));
    assertThat(world.propose(table("a", "other", 50_000))).isEqualTo(Verdict.ACCEPTED);

    JobLog log = world.reports().log();
    JobLog witness = JobLog.of(log.since(0));
    world.propose(table("b", "t", 10));
    Snapshot news = log.since(witness.position().version());
    assertThat(news.settings().tables()).containsOnlyKeys("b");
    witness.absorb(news);
    assertThat(witness.settings()).isEqualTo(log.settings());
  }

  @Test
  void aProposalIsJudgedAfterTheRevocationThatWasAheadOfIt() {
    var grants = new Grants(List.of("/in"), List.of());
    world.propose(new Change.Granted("a", grants));
    world.ask(Precondition.NONE, new Change.Barrier());
    world.ask(Precondition.NONE, new Change.GrantsRevoked("a", grants));
    long request = world.ask(Precondition.stillGranted("a", grants), job("a", 1));
    assertThat(world.answerTo(request)).isEqualTo(Verdict.TOO_LATE);
    assertThat(world.reports().log().jobs()).isEmpty();
  }

  /** The revocation is logged while the pin is under way, or is just ahead of it in the queue. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPinIsMadeAgainIfAGrantGoesBeforeItIsLogged(boolean revokedFirst) {
    var read = new Grants(List.of("/in"), List.of());
    var write = new Grants(List.of(), List.of(root.toString()));
    world.propose(new Change.Granted("a", read.plus(write)));
    Submission job = World.job(root.resolve("a.csv"));
    world.ask(Precondition.NONE, new Change.Submitted("a", job, "", null, Instant.EPOCH, true));
    world.runUntil(() -> world.next() instanceof Effect.Run(BlockingCall.Pin _));
    world.ask(Precondition.NONE, new Change.GrantsRevoked("a", read));
    if (revokedFirst) {
      world.putOff();
      world.runUntil(() -> world.reports().log().settings().grantsOf("a").equals(write));
    }
    world.runUntil(
        () ->
            world.logged("a").query() != null
                || (world.next() instanceof Effect.Run(BlockingCall.Pin pin)
                    && pin.grants().equals(write)));
    assertThat(world.logged("a").query()).isNull();
    world.runUntil(() -> world.logged("a").query() != null);
  }

  @Test
  void aDecisionToCommitThatIsQueuedBehindARevocationPublishesNothing() {
    var write = new Grants(List.of(), List.of(root.toString()));
    world.propose(new Change.Granted("a", write));
    Submission job = World.job(root.resolve("a.csv"));
    world.propose(new Change.Submitted("a", job, "", null, Instant.EPOCH, true));
    world.workerIsUp(true);
    world.runUntil(
        () ->
            world.worker.partsSent() > 0
                && world.next() instanceof Effect.Send send
                && send.messages().stream().anyMatch(ToWorker.Summarize.class::isInstance));
    world.ask(Precondition.NONE, new Change.GrantsRevoked("a", write));
    world.settle();
    assertThat(world.status("a").errorCode()).isEqualTo("ACCESS_DENIED");
    assertThat(root.resolve("a.csv")).doesNotExist();
  }

  @Test
  void aJobThatWaitsForAnotherFailsAsSoonAsItsGrantToReadIsRevoked() {
    var read = new Grants(List.of("/in"), List.of());
    world.propose(new Change.Granted("a", new Grants(read.read(), List.of(root.toString()))));
    world.propose(job("a", 1));
    var tables = Map.of("t", TableDefinition.of("/in/t"));
    var job =
        new Submission(
            "", tables, Map.of(), root + "/b.csv", false, "a", null, null, null, List.of("j0"));
    world.propose(new Change.Submitted("b", job, "", null, Instant.EPOCH, true));
    world.propose(new Change.GrantsRevoked("a", read));
    world.runUntil(() -> world.reported.containsKey("b"));
    assertThat(world.status("b").errorCode()).isEqualTo("ACCESS_DENIED");
  }

  @Test
  void aRequestActsOnceUnderEveryLeader() {
    var first =
        new Change.Requested(new Receipt("r", "", null, null), new Change.WeightSet("a", 2));
    assertThat(world.propose(first)).isEqualTo(Verdict.ACCEPTED);
    world.propose(new Change.WeightSet("a", 3));
    IntStream.range(0, Receipts.MAX_OF_CALLER)
        .forEach(
            i -> world.commit(new Change.Requested(new Receipt("b" + i, "b", null, null), null)));
    world.crash(false);
    world.crash(true);
    assertThat(world.propose(first)).isEqualTo(Verdict.TOO_LATE);
    assertThat(world.reports().log().settings().weight("a")).isEqualTo(3);
  }
}
