package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.MILLI;
import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Use;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.Priorities;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Rig.Held;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A worker that is slow or behind is given less, and nothing that would put it further behind. */
class UnevenLoadTest {

  private final Rig rig = new Rig(4, 1);

  @Test
  void aSharedTableIsDividedByTheSpeedOfCoresAndNotByHowBusyTheyWere() {
    Stage scan = Rig.scan(0, 400);
    rig.tell(new Event.JobAdded("job", "team", null, false), shared(scan));
    while (!rig.tasks.isEmpty()) {
      Held task = rig.tasks.getFirst();
      switch (task.worker()) {
        case "w0" -> finish(task, 2 * SECOND, 2 * SECOND);
        case "w1" -> finish(task, 2 * SECOND, SECOND);
        default -> finish(task, SECOND, SECOND);
      }
    }
    rig.finished.clear();

    rig.tell(shared(Rig.shuffle(1, 64, scan)));
    // Until the first has done its share, after which it helps the others.
    while (Stream.of("w0", "w1", "w2", "w3").noneMatch(worker -> rig.on(worker).size() < 2)) {
      Stream.of("w0", "w1", "w2", "w3").forEach(worker -> rig.finish(rig.on(worker).getFirst()));
    }

    assertThat(rig.on("w0")).hasSize(1);
    assertThat(rig.on("w1")).hasSize(2);
    assertThat(rig.finished.size() / 4).isBetween(8, 10);
  }

  @Test
  void aHolderThatIsBehindKeepsSplitsThatAreDearToSendUntilItIsStuck() {
    rig.submit("job", Rig.scan(0, 80));
    rig.finishAll();
    Stage reader = Rig.stage(1, 80, i -> List.of(new Slice(0, 0, 0, 1, i, i + 1, false, 20 << 20)));
    rig.tell(Rig.stages("job", reader));
    Predicate<Held> ofOthers = task -> !task.worker().equals("w0");
    while (rig.tasks.stream().filter(ofOthers).findFirst().orElse(null) instanceof Held task) {
      finish(task, 300 * MILLI, 50 * MILLI);
    }
    rig.begin(rig.on("w0").getFirst());

    rig.pass(4 * SECOND);
    assertThat(rig.tasks).isNotEmpty().noneMatch(ofOthers);

    rig.pass(2 * SECOND);
    assertThat(rig.tasks).anyMatch(ofOthers);
  }

  @Test
  void idleWorkersHelpWithALongBacklogOfSplitsThatCostTwiceTheirSending() {
    rig.submit("job", Rig.scan(0, 200));
    rig.finishAll();
    var reader =
        Rig.stage(1, 200, i -> List.of(new Slice(0, 0, 0, 1, i, i + 1, false, 74_000_000)));
    rig.tell(Rig.stages("job", reader));
    rig.finished.clear();
    int held = rig.disks.get("w0").size();

    while (rig.tasks.stream().filter(task -> !task.worker().equals("w0")).findFirst().orElse(null)
        instanceof Held task) {
      finish(task, 400 * MILLI, 400 * MILLI);
    }

    assertThat(200 - rig.finished.size()).isPositive().isLessThan(held / 3);
  }

  @Test
  void theLastTasksToFetchAreDuplicatedThoughTheirQueueIsFull() {
    rig.submit("job", Rig.scan(0, 8));
    rig.finishAll();
    rig.tell(
        Rig.stages(
            "job",
            Rig.stage(1, 64, i -> List.of(new Slice(0, 0, i, i + 1, 0, 8, false, 1 << 27)))));
    rig.finishWhile(task -> !task.worker().equals("w0"));
    assertThat(rig.tasks).hasSize(2);

    rig.pass(2 * SECOND);

    assertThat(rig.tasks).hasSize(4);
  }

  @Test
  void workersCanTellAShortJobsTasksByTheirPriority() {
    rig.submit("long", Rig.scan(0, 10_000));
    rig.submit("short", Rig.scan(0, 2));
    rig.pass(SECOND / 5);

    assertThat(rig.tasks)
        .filteredOn(task -> Priorities.isOfShortJob(task.order().priority()))
        .map(Held::job)
        .containsExactly("short", "short");
  }

  private static Event shared(Stage stage) {
    var logged = new Event.LoggedStage(stage, "digest" + stage.id(), true);
    return new Event.StagesAdded("job", List.of(logged), List.of(stage.id()), SECOND);
  }

  private void finish(Held task, long slotMicros, long cpuMicros) {
    rig.tasks.remove(task);
    rig.finished.add(task);
    rig.disks.get(task.worker()).add(task.order().run());
    StageId stage = task.order().run().stage();
    var charge = new ToLeader.Charge(stage.job(), stage.stage(), false, Use.cpu(cpuMicros));
    rig.say(
        task.worker(),
        new ToLeader.TaskFinished(task.order().task(), slotMicros, 0, 1000, List.of(charge)));
  }
}
