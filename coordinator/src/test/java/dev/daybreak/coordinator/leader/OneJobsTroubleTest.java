package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobLimits;
import dev.daybreak.api.JobState;
import dev.daybreak.api.SlotSeconds;
import dev.daybreak.api.StageProfile;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.scheduler.JobView;
import dev.daybreak.scheduler.SlotTime;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.AbstractList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one job does, or has done to it, costs no other job anything. */
class OneJobsTroubleTest {
  private static final Instant SIX = Instant.parse("2030-01-01T06:00:00Z");

  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;
  private World world;

  @BeforeEach
  void start() {
    world = new World(store, store, root.resolve("state"));
  }

  private void submit(String id, String team, Instant deadline, List<String> after) {
    String output = root.resolve(id + ".csv").toString();
    var job =
        new Submission(
            "SELECT 1", Map.of(), Map.of(), output, false, team, null, null, deadline, after);
    assertThat(world.submit(id, job, null)).isEqualTo(Verdict.ACCEPTED);
  }

  private void submit(String id) {
    submit(id, "a", null, List.of());
  }

  @Test
  void jobsThatFailTogetherTakeTurnsAtTheStore() {
    world.workerIsUp(false);
    submit("first");
    IntStream.range(0, 300).forEach(i -> submit("waits" + i, "a", null, List.of("first")));
    submit("other", "b", null, List.of("first"));
    world.crash(true);
    Set<String> underWay = new HashSet<>();
    world.hangs =
        call -> {
          boolean hangs = call instanceof BlockingCall.Clean && call.job().startsWith("waits");
          if (hangs) {
            underWay.add(call.job());
          }
          return hangs;
        };
    world.askToCancel("first");
    world.runUntil(() -> world.logged("other").cleaned());
    assertThat(underWay).hasSizeBetween(1, 16);

    underWay.clear();
    world.crash(false);
    world.run(1000);
    assertThat(underWay).as("under the next leader").hasSizeBetween(1, 16);
    world.hangs = _ -> false;
    world.settle();
  }

  @Test
  void theSweepsOfManyTeamsAreBoundedToo() {
    world.workerIsUp(false);
    submit("first");
    IntStream.range(0, 300).forEach(i -> submit("waits" + i, "t" + i, null, List.of("first")));
    Set<String> underWay = new HashSet<>();
    world.hangs =
        call -> {
          if (call instanceof BlockingCall.Clean) {
            underWay.add(call.job());
          }
          return call instanceof BlockingCall.Clean;
        };
    world.askToCancel("first");
    world.run(1000);
    assertThat(underWay).hasSizeBetween(1, 64);
    world.hangs = _ -> false;
    world.settle();
  }

  @Test
  void aPlanThatCannotBeReadHoldsUpOnlyItsJobWhoseRunsAreKept() {
    submit("a");
    world.runUntil(() -> world.logged("a").steps().size() == 2);
    world.hangs = call -> call instanceof BlockingCall.Load && call.job().equals("a");
    world.crash(false);
    submit("b");
    world.runUntil(() -> world.reported.containsKey("b"));
    assertThat(world.status("a").reason()).contains("reading its plan");

    int scans = world.worker.scansDone();
    world.hangs = _ -> false;
    world.settle();
    assertThat(world.reported.values()).hasSize(2).containsOnly(JobState.SUCCEEDED);
    assertThat(world.worker.scansDone()).isEqualTo(scans);
    assertThat(world.worker.runsHeld()).isZero();
  }

  @Test
  void theRunsOfAJobThatEndsBeforeItsPlanIsReadAreDropped() {
    submit("a");
    world.runUntil(() -> world.logged("a").steps().size() == 2);
    world.hangs = BlockingCall.Load.class::isInstance;
    world.crash(false);
    world.runUntil(() -> world.reports().pool().workers() == 1);
    assertThat(world.worker.runsHeld()).isPositive();
    world.askToCancel("a");
    world.runUntil(() -> world.worker.runsHeld() == 0);
  }

  @Test
  void theEndOfOneUpstreamJobDoesNotLookAtAllTheOthers() {
    world.workerIsUp(false);
    List<String> upstream = IntStream.range(0, 100).mapToObj(i -> "up" + i).toList();
    upstream.forEach(this::submit);
    var looks = new AtomicInteger();
    var counted =
        new AbstractList<String>() {
          @Override
          public String get(int index) {
            looks.incrementAndGet();
            return upstream.get(index);
          }

          @Override
          public int size() {
            return upstream.size();
          }
        };
    submit("last", "a", null, counted);
    looks.set(0);
    world.workerIsUp(true);
    world.runUntil(() -> world.reported.keySet().containsAll(upstream));
    assertThat(looks).hasValueLessThan(5 * upstream.size());
    world.settle();
    assertThat(world.reported).containsEntry("last", JobState.SUCCEEDED);
  }

  @Test
  void aDeadlineGoesWithTheJobThatLentIt() {
    world.workerIsUp(false);
    submit("a", "a", SIX.plusSeconds(9), List.of());
    submit("b", "a", null, List.of("a"));
    submit("c", "a", SIX.plusSeconds(1), List.of("b"));
    submit("d", "a", SIX, List.of("b", "b"));
    assertThat(world.status("a").deadline()).isEqualTo(SIX);
    world.answerTo(world.askToCancel("d"));
    assertThat(world.status("a").deadline()).isEqualTo(SIX.plusSeconds(1));
    world.answerTo(world.askToCancel("c"));
    assertThat(world.status("a").deadline()).isEqualTo(SIX.plusSeconds(9));
    assertThat(world.status("b").deadline()).isNull();
  }

  @Test
  void anotherTeamsDeadlineOrdersTheWorkAndMakesNoJobLate() {
    world.workerIsUp(false);
    IntStream.range(0, Admission.MAX_RUNNING_OF_TEAM + 2).forEach(i -> submit("j" + i));
    String last = "j" + (Admission.MAX_RUNNING_OF_TEAM + 1);
    submit("theirs", "b", Instant.EPOCH, List.of(last));
    assertThat(world.status(last).deadline()).isNull();
    world.answerTo(world.askToCancel("j0"));
    assertThat(world.status(last).reason()).doesNotContain("Queued");
  }

  @Test
  void aStatusIsWorkedOutOnceForAllWhoAskBetweenTwoSteps() {
    submit("a");
    Reports reports = world.reports();
    LoggedJob job = reports.log().get("a");
    assertThat(reports.status(job)).isSameAs(reports.status(job));
  }

  @Test
  void aJobIsShownAsCommittingOnlyOnceNoOldDiskCanUndoThat() {
    submit("a");
    world.runUntil(() -> world.status("a").state() == JobState.COMMITTING);
    world.crash(true);
    assertThat(world.status("a").state()).isEqualTo(JobState.COMMITTING);
  }

  @Test
  void timeIsCountedAcrossLeadersAndByNoWallClock() {
    world.propose(new Change.LimitsSet("a", new JobLimits(60.0, null, null)));
    world.worker.holdsTasks(true);
    submit("a");
    world.runUntil(() -> world.logged("a").startedAt() != null);
    long began = world.micros();
    world.clockError = Duration.ofHours(3);
    world.runUntil(() -> world.micros() - began > 40_000_000);
    world.crash(false);
    world.runUntil(() -> world.reported.containsKey("a"));
    assertThat(world.status("a").errorCode()).isEqualTo("LIMIT_EXCEEDED");
    assertThat(world.micros() - began).isBetween(60_000_000L, 65_000_000L);
  }

  @Test
  void aSharedStageThatAnEarlierLeaderSawFinishIsChargedToNoJob() {
    var view =
        new JobView(
            null,
            null,
            null,
            false,
            new JobView.Left(0, 0, 0),
            false,
            false,
            0,
            0,
            SlotTime.NONE,
            0,
            0,
            List.of());
    Function<String, String> excess =
        shared -> {
          var stage =
              new StageProfile(
                  0, "", "", List.of(), null, 1, 1, 0, 0, null, SIX, SIX, 1, 1, 1, 2L, 100L,
                  List.of(), shared, null, null);
          return new Usage(0)
              .excess(
                  new JobLimits(null, null, 50L),
                  view,
                  SlotSeconds.NONE,
                  List.of(stage),
                  new Moment(0, SIX));
        };
    assertThat(excess.apply("exchange")).isNull();
    assertThat(excess.apply(null)).contains("bytes written");
  }
}
