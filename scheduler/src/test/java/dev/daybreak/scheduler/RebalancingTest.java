package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.ToWorker;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A worker joins after an exchange has been gathered on the two that there were. */
class RebalancingTest {
  private static final int SPLITS = 6;

  private final Rig rig = new Rig(2, 1);

  private List<Integer> movedWhileReading(int readerSplits) {
    Stage scan = Rig.scan(0, SPLITS);
    List<Event.LoggedStage> shared =
        List.of(
            new Event.LoggedStage(scan, "scatter", true),
            new Event.LoggedStage(Rig.shuffle(1, SPLITS, scan), "gather", true));
    rig.tell(
        new Event.JobAdded("job", "team", null, false),
        new Event.StagesAdded("job", shared, List.of(1), 0));
    rig.finishAll();
    rig.tell(Rig.stages("job", Rig.stage(2, readerSplits, i -> List.of(inPlace(i % SPLITS)))));
    rig.pass(2 * SECOND);
    rig.start("w2");
    rig.pass(2 * SECOND);
    return rig.sent("w2", ToWorker.CopyRuns.class).stream()
        .flatMap(order -> order.runs().stream())
        .map(run -> run.range().start())
        .toList();
  }

  private static Slice inPlace(int split) {
    return new Slice(0, 1, split, split + 1, split, split + 1, false, 1L << 30);
  }

  @Test
  void itGetsAnEvenShareAndRunsThatSharesReaders() {
    List<Integer> moved = movedWhileReading(600);
    assertThat(moved).hasSize(SPLITS / 3);

    rig.finishAll();
    assertThat(rig.finished)
        .filteredOn(task -> task.worker().equals("w2"))
        .hasSizeGreaterThan(190)
        .allMatch(task -> moved.contains(task.range().start() % SPLITS));
  }

  @Test
  void nothingMovesForANightThatIsAboutToEnd() {
    assertThat(movedWhileReading(SPLITS)).isEmpty();
  }
}
