package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.scheduler.Rig.Held;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A chain of joins, each with a scan of its own. The planner cuts all the scans at once. */
class LookaheadTest {
  private static final int SCANS = 8;
  private static final long TENTH_OF_DISKS = (2L << 40) / 10;

  private final Rig rig = new Rig(2, 8);
  private long stageBytes = TENTH_OF_DISKS;

  @Test
  void smallScansAllRunAtOnce() {
    stageBytes = 1 << 20;
    submit();

    assertThat(stagesAtWork()).hasSize(SCANS);
  }

  @Test
  void largeScansRunOneAheadOfThatWhichIsNeeded() {
    submit();

    assertThat(stagesAtWork()).containsExactly(6, 7);
  }

  @Test
  void noneStartsWhileThePlannerMayAddTheReaderOfTheLast() {
    submit();
    finishAll();
    rig.pass(5 * SECOND);
    assertThat(rig.tasks).isEmpty();

    want(List.of(), 7, 6, 5, 4, 3, 2, 1, 0);

    assertThat(stagesAtWork()).containsExactly(4, 5);
  }

  @Test
  void aLossOfEverythingIsRepairedInTheOrderOfTheFirstRun() {
    submit();
    finishAll();
    int last = SCANS - 1;
    for (int scan = SCANS - 2; scan >= 0; scan--) {
      Stage join = join(2 * SCANS - scan, last, scan);
      last = join.id();
      want(List.of(join), IntStream.concat(IntStream.of(last), descendingFrom(scan - 1)).toArray());
      finishAll();
    }
    rig.finished.clear();
    for (String worker : List.of("w0", "w1")) {
      rig.kill(worker);
      rig.disks.remove(worker);
    }
    rig.start("w0");
    rig.start("w1");
    rig.pass(SECOND);

    assertThat(stagesAtWork()).containsExactly(6, 7);
    finishAll();
    List<Integer> order = rig.finished.stream().map(Held::stage).distinct().toList();
    assertThat(order).hasSize(2 * SCANS - 1).containsSubsequence(10, 4, 11, 3, 12, 2, 13, 1, 14, 0);
  }

  private static IntStream descendingFrom(int first) {
    return IntStream.iterate(first, id -> id >= 0, id -> id - 1);
  }

  private void submit() {
    rig.tell(new Event.JobAdded("job", "team", null, false));
    want(
        IntStream.range(0, SCANS).mapToObj(id -> sized(Rig.scan(id, 2))).toList(),
        descendingFrom(SCANS - 1).toArray());
  }

  private Stage join(int id, int left, int right) {
    return sized(
        Rig.stage(
            id,
            2,
            i ->
                List.of(
                    new Slice(0, left, i, i + 1, 0, 2, false, 1),
                    new Slice(1, right, i, i + 1, 0, 2, false, 1))));
  }

  private Stage sized(Stage stage) {
    return new Stage(stage.id(), "", stage.program(), stage.splits(), 1, stageBytes);
  }

  private void want(List<Stage> added, int... wanted) {
    List<Event.LoggedStage> logged = new ArrayList<>();
    added.forEach(stage -> logged.add(new Event.LoggedStage(stage, "digest")));
    rig.tell(new Event.StagesAdded("job", logged, IntStream.of(wanted).boxed().toList(), 0));
  }

  private void finishAll() {
    while (!rig.tasks.isEmpty()) {
      rig.finish(rig.tasks.getFirst(), stageBytes / 2);
    }
  }

  private List<Integer> stagesAtWork() {
    return rig.tasks.stream().map(Held::stage).distinct().sorted().toList();
  }
}
