package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.MILLI;
import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.KeySketch;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.TaskKind;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Rig.Held;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WideTasksTest {
  private static final int WORKERS = 16;
  private static final int WIDTH = 128;
  private static final int ROWS_PER_SPLIT = 10_000;
  private static final int FEW_KEYS = WIDTH * ROWS_PER_SPLIT / 15;
  private static final long SPLIT_BYTES = 10 << 20;
  private static final long SPLIT_MICROS = 50 * MILLI;
  private static final long WIDE_MICROS = WIDTH * SPLIT_MICROS / 2;

  private final Rig rig = new Rig(WORKERS, 2);
  private final SplittableRandom random = new SplittableRandom(1);
  private int warmPercent;

  @Test
  void eachWorkerCombinesItsShareIfKeysRepeat() {
    List<Held> wide = beginWideTasks();

    assertThat(wide).map(Held::worker).hasSize(WORKERS).doesNotHaveDuplicates();
    assertThat(wide).allMatch(task -> task.range().size() == WIDTH);
    assertThat(rig.tasks).as("nothing waits behind them").hasSameSizeAs(wide);
    assertThat(rig.scheduler.job("j").orElseThrow().stages().getFirst().tasksRunning())
        .isEqualTo(2 * WORKERS);
    rig.finishAll();
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  @Test
  void soItDoesIfItsRowsAreNarrow() {
    rig.submit("j", totals());
    finishNarrowTasks(FEW_KEYS, 1_500_000);

    assertThat(rig.tasks).hasSize(WORKERS).allMatch(task -> task.order().kind() == TaskKind.WIDE);
  }

  @ParameterizedTest
  @CsvSource({
    "1000000000, 10000000, they do not repeat",
    "1280000,    10000000, a worker sees each about once",
    "85000,      10000,    their bytes cost next to nothing",
    "85000,      90000000, they would not fit a worker",
  })
  void tasksStayNarrow(int keys, long splitBytes, String because) {
    rig.submit("j", totals());
    finishNarrowTasks(keys, splitBytes);

    assertThat(rig.tasks).as(because).isEmpty();
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
    assertThat(rig.finished)
        .filteredOn(task -> task.order().kind() == TaskKind.PROBE)
        .hasSizeBetween(1, 2 * WORKERS);
    assertThat(rig.finished).anyMatch(task -> task.range().size() > 1);
  }

  @Test
  void narrowTasksStillJoinSplitsBesideAShortJob() {
    rig.submit("j", totals());
    rig.submit("short", Rig.scan(0, 1));
    for (int done = 0; done < 8 * WORKERS; done++) {
      Held task = rig.tasks.stream().filter(WideTasksTest::isOfTotals).findFirst().orElseThrow();
      if (task.order().kind() == TaskKind.PROBE) {
        rig.say(task.worker(), new ToLeader.KeysSeen(task.order().task(), sketch(1 << 30)));
      }
      rig.finish(task, SPLIT_BYTES * task.range().size());
    }

    assertThat(rig.tasks)
        .filteredOn(WideTasksTest::isOfTotals)
        .anyMatch(task -> task.range().size() >= 4);
  }

  private static boolean isOfTotals(Held task) {
    return task.job().equals("j");
  }

  @Test
  void warmKeysAreNotTakenForKeysThatRepeat() {
    warmPercent = 15;
    tasksStayNarrow(1_000_000_000, SPLIT_BYTES, "only a few keys repeat");
  }

  @Test
  void aShareThatIsLostLateIsSpreadThin() {
    List<Held> wide = beginWideTasks();
    rig.pass(WIDE_MICROS);
    rig.kill(wide.getFirst().worker());
    rig.finishAll();

    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
    assertThat(rig.finished)
        .filteredOn(task -> wide.getFirst().range().contains(task.range()))
        .allMatch(task -> task.range().size() <= 2 * WIDTH / WORKERS);
  }

  @Test
  void theDuplicatesOfAStragglerGoOnceItEnds() {
    List<Held> wide = beginWideTasks();
    Held slow = wide.getFirst();
    rig.pass(WIDE_MICROS);
    rig.finishWhile(task -> !task.equals(slow));
    assertThat(rig.tasks).containsExactly(slow);

    rig.pass(WIDE_MICROS / 2 + SECOND);
    assertThat(rig.tasks.stream().map(Held::worker).distinct()).hasSize(WORKERS);
    rig.finish(rig.tasks.getLast());
    rig.finish(slow);

    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
    assertThat(rig.disks.values().stream().flatMap(runs -> runs.stream().map(RunId::range)))
        .filteredOn(slow.range()::overlaps)
        .containsExactly(slow.range());
  }

  @Test
  void aNewLeaderKnowsThatTheyFillTheirWorkers() {
    List<Held> wide = beginWideTasks();
    rig.replaceLeader(new Event.JobAdded("j", "team", null, true), Rig.stages("j", totals()));
    wide.forEach(task -> rig.tell(new Event.WorkerConnected(task.worker())));
    rig.pass(SECOND);

    assertThat(rig.tasks).containsExactlyElementsOf(wide);
    rig.finishAll();
    assertThat(rig.commands(Command.StageComplete.class)).hasSize(1);
  }

  private List<Held> beginWideTasks() {
    rig.submit("j", totals());
    assertThat(rig.tasks).map(Held::range).allMatch(new Range(WORKERS * WIDTH, 1 << 20)::contains);
    finishNarrowTasks(FEW_KEYS, SPLIT_BYTES);
    List<Held> wide = List.copyOf(rig.tasks);
    wide.forEach(rig::begin);
    return wide;
  }

  private void finishNarrowTasks(int keys, long splitBytes) {
    for (int next = 0; next < rig.tasks.size(); ) {
      Held task = rig.tasks.get(next);
      if (task.order().kind() == TaskKind.WIDE) {
        next++;
        continue;
      }
      if (task.order().kind() == TaskKind.PROBE) {
        rig.say(task.worker(), new ToLeader.KeysSeen(task.order().task(), sketch(keys)));
      }
      rig.finish(task, splitBytes * task.range().size());
      next = 0;
    }
  }

  private KeySketch sketch(int keys) {
    long[] hashes =
        IntStream.range(0, ROWS_PER_SPLIT)
            .map(row -> random.nextInt(row % 100 < warmPercent ? warmPercent : keys))
            .mapToLong(key -> new SplittableRandom(key).nextLong())
            .toArray();
    var sketch = new KeySketch.Builder();
    sketch.add(hashes, hashes.length);
    return sketch.build();
  }

  private static Stage totals() {
    List<Symbol> key = List.of(new Symbol(0, "key", Type.BIGINT));
    Node root = new Node.Aggregate(new Node.Values(key, List.of()), key, List.of(), true);
    var split = new Split(List.of(), List.of(), 1, SPLIT_MICROS, null);
    return new Stage(
        0,
        "",
        new Program(root, new Sink.Hash(key, 64), Map.of()),
        Collections.nCopies(WORKERS * (WIDTH + 4), split),
        WIDTH,
        0);
  }
}
