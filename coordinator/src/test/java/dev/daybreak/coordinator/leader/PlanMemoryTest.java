package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.FakePlanning;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanMemoryTest {
  private static final int FILES = 2000;

  @TempDir private Path root;
  private World world;

  @BeforeEach
  void startWithRoomForThreeLargePlans() {
    ObjectStore store = ObjectStores.fromEnvironment();
    world = new World(store, store, root.resolve("state"));
    Blob query = Blob.of(new FakePlanning().compile(job("x", "x", FILES), Instant.EPOCH, null));
    world.planBytes = query.plainBytes() * 26;
    world.workerIsUp(false);
    world.crash(false);
  }

  @Test
  void largePlansTakeTurnsAndLeaveRoomForOtherTeamsAndSmallJobs() {
    List<String> ids = List.of("a1", "a2", "a3", "b1", "c1", "d1");
    ids.forEach(id -> world.submit(id, job(id, id.substring(0, 1), FILES), null));
    world.submit("small", job("small", "a", 1), null);
    world.run(200);

    assertThat(ids.stream().filter(this::waitsForRoom)).containsExactly("a2", "a3", "d1");
    assertThat(world.detail("a2").profile().plan()).isEmpty();
    assertThat(world.detail("small").profile().plan()).isNotEmpty();
    world.askToCancel("b1");
    world.run(200);
    assertThat(ids.stream().filter(this::waitsForRoom)).containsExactly("a2", "a3");
    world.workerIsUp(true);
    world.settle();
    assertThat(ids.stream().filter(id -> world.status(id).state() != JobState.SUCCEEDED))
        .containsExactly("b1");
  }

  @Test
  void plansThatOutgrowTheirRoomTakeTurns() {
    Blob query = Blob.of(new FakePlanning().compile(job("x", "x", 0), Instant.EPOCH, null));
    world.planBytes = query.plainBytes() * 280;
    world.crash(false);
    List<String> ids = List.of("a", "b", "c");
    ids.forEach(id -> world.submit(id, job(id, id, Map.of(FakePlanning.GROWS, "")), null));
    world.workerIsUp(true);
    Set<String> paused = new TreeSet<>();
    for (int i = 0; i < 1000; i++) {
      world.run(1);
      ids.stream()
          .filter(id -> !world.logged(id).steps().isEmpty() && waitsForRoom(id))
          .forEach(paused::add);
    }
    assertThat(paused).hasSizeBetween(1, 2);
    world.settle();
    assertThat(ids).map(world::status).allMatch(job -> job.state() == JobState.SUCCEEDED);
  }

  @Test
  void aPlanThatCouldNeverFitFailsItsJob() {
    world.submit("huge", job("huge", "a", 4 * FILES), null);
    world.settle();
    assertThat(world.status("huge").errorCode()).isEqualTo("LIMIT_EXCEEDED");
  }

  private boolean waitsForRoom(String id) {
    return String.valueOf(world.status(id).reason()).contains("no room for its plan");
  }

  private Submission job(String id, String team, int files) {
    return job(id, team, Map.of("files", "" + files));
  }

  private Submission job(String id, String team, Map<String, String> parameters) {
    String output = root.resolve(id + ".csv").toString();
    return new Submission(
        "SELECT 1", Map.of(), parameters, output, false, team, null, null, null, List.of());
  }
}
