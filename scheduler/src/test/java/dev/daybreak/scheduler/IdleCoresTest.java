package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.MILLI;
import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Rig.Held;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No task shares a core, or waits for one, while another core could run it. */
class IdleCoresTest {
  @Test
  void aNarrowStageTakesACoreForEachTask() {
    assertThat(workersUsed(1)).isEqualTo(20);
  }

  @Test
  void itGetsNoWiderWhereEachSlotHasACore() {
    assertThat(workersUsed(2)).isEqualTo(10);
  }

  @Test
  void stagesAreCutForTwoSlotsOfEachCore() {
    Rig rig = new Rig(3, 8);
    rig.say("w0", new ToLeader.Cores(1));
    rig.say("w1", new ToLeader.Cores(4));

    assertThat(rig.scheduler.shapeForStages().slots()).isEqualTo(2 + 8 + 8);
    assertThat(rig.scheduler.shape().slots()).isEqualTo(24);
  }

  @Test
  void aShortJobLeavesSpareSlotsOfACoreToOthers() {
    Rig rig = new Rig(1, 8);
    rig.say("w0", new ToLeader.Cores(1));
    rig.submit("long", Rig.scan(0, 10_000));
    rig.submit("short", Rig.scan(0, 20));
    rig.pass(SECOND / 5);

    assertThat(rig.tasks).filteredOn(task -> task.job().equals("short")).hasSize(4);
    assertThat(rig.tasks).filteredOn(task -> task.job().equals("long")).hasSizeGreaterThan(4);
  }

  @Test
  void theLastSplitsWaitForACoreRatherThanCrowdOne() {
    Rig rig = new Rig(4, 8);
    IntStream.range(0, 4).forEach(i -> rig.say("w" + i, new ToLeader.Cores(1)));
    rig.submit("job", longScan(12));

    assertThat(rig.tasks).hasSizeBetween(8, 11);
    IntStream.range(0, 4).forEach(i -> assertThat(rig.on("w" + i)).hasSizeBetween(2, 3));

    rig.pass(5 * SECOND);
    assertThat(rig.tasks).as("though no task has ended").hasSize(12);
  }

  @Test
  void aLoneWorkerUsesEverySlot() {
    Rig rig = new Rig(1, 8);
    rig.say("w0", new ToLeader.Cores(1));
    rig.submit("job", longScan(8));

    assertThat(rig.tasks).hasSize(8);
  }

  private static Stage longScan(int splits) {
    var split = new Split(List.of(), List.of(), 1, 10 * SECOND, null);
    return Rig.withSplits(0, Collections.nCopies(splits, split), 1);
  }

  @Test
  void aShortJobReachesOwnersWhoseQueuesAreFullOfTasksThatWaitForPeers() {
    Rig rig = new Rig(2, 1);
    Stage stored = Rig.scan(0, 8);
    rig.submit("inPlace", stored);
    rig.submit("fetching", stored);
    rig.finishAll();
    rig.submit("long", Rig.scan(0, 10_000));
    List.of("w0", "w1").forEach(worker -> rig.begin(rig.on(worker).getFirst()));
    rig.tell(Rig.stages("fetching", Rig.shuffle(1, 4, stored)));
    rig.pass(SECOND / 5);
    Stage reader = Rig.stage(1, 8, i -> List.of(new Slice(0, 0, 0, 1, i, i + 1, false, 1 << 30)));
    rig.tell(Rig.stages("inPlace", reader));
    assertThat(rig.tasks).map(Held::job).doesNotContain("inPlace");

    rig.pass(SECOND / 10);

    assertThat(rig.tasks).filteredOn(task -> task.job().equals("inPlace")).hasSize(2);
  }

  @Test
  void aSlowWorkerHelpsWithALongStageButNotWithAShortOne() {
    assertThat(tasksOfSlowWorker(100, 0)).isNotEmpty();
    assertThat(tasksOfSlowWorker(6, 0)).isEmpty();
  }

  @Test
  void aSlowWorkerIsTimedAgainAfterAWhile() {
    assertThat(tasksOfSlowWorker(6, 6 * SECOND)).isNotEmpty();
  }

  /** It has taken eight times as long as the other five over the splits of an earlier job. */
  private static List<Held> tasksOfSlowWorker(int splits, long afterMicros) {
    Rig rig = new Rig(6, 1);
    rig.submit("earlier", Rig.scan(0, 400));
    while (!rig.tasks.isEmpty()) {
      for (int i = 0; i < 40; i++) {
        rig.tasks.stream()
            .filter(task -> !task.worker().equals("w5"))
            .findFirst()
            .ifPresent(rig::finish);
      }
      for (Held task : rig.on("w5")) {
        rig.tasks.remove(task);
        rig.say("w5", new ToLeader.TaskFinished(task.order().task(), 8 * SECOND, 0, 1));
      }
    }
    rig.pass(afterMicros);
    rig.submit("job", Rig.scan(0, splits));
    return rig.on("w5");
  }

  /** The stage's work pays for ten workers of two slots. */
  private static long workersUsed(int cores) {
    Rig rig = new Rig(60, 2);
    IntStream.range(0, 60).forEach(i -> rig.say("w" + i, new ToLeader.Cores(cores)));
    var split = new Split(List.of(), List.of(), 1, 20 * MILLI, null);
    rig.submit("job", Rig.withSplits(0, Collections.nCopies(20, split), 1));
    assertThat(rig.tasks).hasSize(20);
    return rig.tasks.stream().map(Held::worker).distinct().count();
  }
}
