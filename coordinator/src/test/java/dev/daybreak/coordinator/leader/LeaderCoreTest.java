package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobProfile;
import dev.daybreak.api.JobState;
import dev.daybreak.api.StageProfile;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.FakePlanning;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderCoreTest {
  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;
  private World world;

  @BeforeEach
  void start() {
    world = new World(store, store, root.resolve("state"));
  }

  private Verdict submit(String id, Instant deadline, String... after) {
    return world.submit(id, World.job(out(id), false, deadline, List.of(after)), null);
  }

  private Path out(String id) {
    return root.resolve(id + ".csv");
  }

  @Test
  void anAcknowledgedJobSurvivesOldDisks() {
    submit("a", null);
    world.crash(true);
    world.settle();
    assertThat(out("a")).hasContent("a");
  }

  @Test
  void aJobIsPinnedOnlyOnceThoseBeforeItHaveSucceeded() {
    world.workerIsUp(false);
    submit("a", null);
    submit("b", null);
    submit("c", null, "a", "b");
    world.crash(false);
    world.run(100);
    assertThat(world.status("c").reason()).isEqualTo("Waiting for job a.");
    assertThat(world.status("a").reason()).isEqualTo("Waiting for workers to join.");
    world.workerIsUp(true);
    world.runUntil(() -> world.logged("c").query() != null);
    assertThat(List.of(out("a"), out("b"))).allMatch(Files::exists);
    world.settle();
    assertThat(out("c")).hasContent("c");
  }

  @Test
  void aChainFailsWithItsFirstCauseThoughAnotherJobStillRuns() {
    world.workerIsUp(false);
    submit("slow", null);
    submit("a", null);
    submit("b", null, "slow", "a");
    submit("c", null, "b");
    world.askToCancel("a");
    world.runUntil(() -> world.reported.containsKey("c"));
    assertThat(world.status("c").errorCode()).isEqualTo("UPSTREAM_FAILED");
    assertThat(world.status("c").reason()).contains("Job b", "Job a", "cancelled");
    world.workerIsUp(true);
    world.settle();
    assertThat(world.reported).containsEntry("slow", JobState.SUCCEEDED);
    assertThat(submit("d", null, "nothing")).isInstanceOf(Verdict.Refused.class);
  }

  @Test
  void aDeadlinePassesUpstreamUnderEveryLeader() {
    Instant six = Instant.parse("2030-01-01T06:00:00Z");
    world.workerIsUp(false);
    submit("a", null);
    submit("b", six.plusSeconds(60), "a");
    submit("c", six, "b");
    assertThat(world.status("a").deadline()).isEqualTo(six);
    world.crash(false);
    assertThat(world.status("a").deadline()).isEqualTo(six);
  }

  /** SPARK-33402. Ids are random, and every submission here has the same time. */
  @Test
  void twoJobsNeverShareAnId() {
    assertThat(List.of(submit("a", null), submit("b", null))).containsOnly(Verdict.ACCEPTED);
    assertThat(world.submit("a", World.job(out("c")), null)).isInstanceOf(Verdict.Refused.class);
  }

  @Test
  void oneLiveJobOwnsAnOutput() {
    world.workerIsUp(false);
    submit("a", null);
    assertThat(world.submit("b", World.job(out("a")), null)).isInstanceOf(Verdict.Refused.class);
    world.askToCancel("a");
    assertThat(world.submit("c", World.job(out("a")), null)).isEqualTo(Verdict.ACCEPTED);
    world.workerIsUp(true);
    world.settle();
    assertThat(out("a")).hasContent("c");
    assertThat(world.logged("c").upload().attempt()).isZero();
  }

  @Test
  void aBurstQueuesBehindItsTeamsLimit() {
    world.workerIsUp(false);
    int jobs = Admission.MAX_RUNNING_OF_TEAM + 3;
    IntStream.range(0, jobs).forEach(i -> submit("job" + i, null));
    String last = "job" + (jobs - 1);
    assertThat(world.status(last).reason()).startsWith("Queued");
    assertThat(store.listUploads(out(last).toString())).isEmpty();
    world.workerIsUp(true);
    world.settle();
    assertThat(world.reported.values()).hasSize(jobs).containsOnly(JobState.SUCCEEDED);
  }

  @Test
  void aLargeInputListStaysOutOfTheLogAndIsDeletedAtTheEnd() {
    var large =
        new Submission(
            "SELECT 1",
            Map.of(),
            Map.of("files", "300000"),
            out("a").toString(),
            false,
            "a",
            null,
            null,
            null,
            List.of());
    world.submit("a", large, null);
    world.runUntil(() -> !world.logged("a").steps().isEmpty());
    assertThat(Stored.encode(world.logged("a"))).hasSizeLessThan(4096);
    assertThat(store.list(root.resolve("state").toString(), 10)).hasSize(1);
    world.crash(false);
    world.settle();
    assertThat(out("a")).hasContent("a");
    assertThat(store.list(root.resolve("state").toString(), 10)).isEmpty();
  }

  @Test
  void aNewLeaderDoesNotExplainARunningJobAgain() {
    var planning = new FakePlanning();
    world =
        new World(
            new BlockingCalls(store, root.resolve("state").toString(), planning, _ -> {}), store);
    submit("a", null);
    world.runUntil(() -> world.logged("a").steps().size() == 1);
    world.crash(false);
    world.settle();
    assertThat(world.detail("a").profile().plan()).isEqualTo("SELECT 1");
    assertThat(planning.queriesExplained).hasValue(1);
  }

  @Test
  void aProfileOutlivesTheLeadersThatSawItsStages() {
    submit("a", null);
    world.runUntil(() -> world.logged("a").steps().size() == 2);
    world.crash(false);
    world.settle();
    world.crash(false);
    JobProfile profile = world.detail("a").profile();
    assertThat(profile.plan()).isEqualTo("SELECT 1");
    assertThat(profile.stages()).extracting(StageProfile::label).containsExactly("scan", "upload");
    assertThat(profile.stages()).extracting(StageProfile::rows).containsExactly(2L, 1L);
    assertThat(profile.stages().getFirst().slotS()).isPositive();
  }
}
