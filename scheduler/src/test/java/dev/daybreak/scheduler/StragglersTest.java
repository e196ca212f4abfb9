package dev.daybreak.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Use;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.core.Micros;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StragglersTest {
  private static final int WORKERS = 12;

  @Test
  void aFewLateScansAreDoneElsewhereToo() {
    assertThat(duplicatesIfLateOn(2)).isEqualTo(2);
  }

  @Test
  void scansThatAreLateOnManyWorkersAreLeftToTheirStore() {
    assertThat(duplicatesIfLateOn(6)).isZero();
  }

  /** Three tasks had a core each and took a second. Eight on one core will take eight. */
  @Test
  void tasksThatShareACoreAreNotLateUntilTheyHaveHadTheirTurns() {
    Rig rig = new Rig(1, 8);
    rig.say("w0", new ToLeader.Cores(1));
    rig.submit("job", Rig.scan(0, 11));
    for (int i = 0; i < 3; i++) {
      Rig.Held alone = rig.tasks.getFirst();
      rig.begin(alone);
      rig.pass(Micros.SECOND);
      rig.finish(alone);
    }
    List.copyOf(rig.tasks).forEach(rig::begin);
    rig.start("w1");
    rig.pass(9 * Micros.SECOND);
    assertThat(rig.on("w1")).isEmpty();
    rig.pass(25 * Micros.SECOND);
    assertThat(rig.on("w1")).hasSize(8);
  }

  @Test
  void veryLateScansAreLeftToTheirStoreOnlyIfTheyWaitForItAndOnlyForAWhile() {
    Use waiting = Use.storeWait(Micros.SECOND);
    assertThat(duplicatesIfLateOn(6, Use.NONE, 20)).isEqualTo(6);
    assertThat(duplicatesIfLateOn(6, waiting, 20)).isZero();
    assertThat(duplicatesIfLateOn(6, waiting, 61)).isEqualTo(6);
  }

  @Test
  void scansOfManyJobsThatWaitForTheStoreCountTogether() {
    for (int jobs : List.of(2, 6)) {
      Rig rig = new Rig(WORKERS, 1);
      for (int job = 0; job < jobs; job++) {
        rig.submit("job" + job, Rig.scan(0, 1));
        var charge = new ToLeader.Charge("job" + job, 0, false, Use.storeWait(Micros.SECOND));
        rig.say("w0", new ToLeader.Heartbeat(0, rig.disk, 0, 0, List.of(charge)));
      }
      List.copyOf(rig.tasks).forEach(rig::begin);
      rig.pass(40 * Micros.SECOND);
      assertThat(rig.tasks).hasSize(jobs == 2 ? 4 : 6);
    }
  }

  @Test
  void aLastScanHasNoDuplicateWhileTheStoreTurnsItsWorkerAway() {
    Rig rig = new Rig(WORKERS, 1);
    rig.submit("job", Rig.scan(0, 1));
    Rig.Held scan = rig.tasks.getFirst();
    rig.begin(scan);
    for (int second = 0; second < 40; second++) {
      rig.say(scan.worker(), new ToLeader.Throttled());
      rig.pass(Micros.SECOND);
    }
    rig.pass(8 * Micros.SECOND);
    assertThat(rig.tasks).hasSize(1);

    rig.pass(2 * Micros.SECOND);
    assertThat(rig.tasks).hasSize(2);
  }

  @Test
  void stalledScansHaveDuplicatesOnlyIfTheirWorkerIsTheOnlyOne() {
    for (int stalled : List.of(1, 2)) {
      Rig rig = new Rig(WORKERS, 1);
      rig.submit("job", Rig.scan(0, stalled));
      List<Rig.Held> scans = List.copyOf(rig.tasks);
      scans.forEach(rig::begin);
      for (int half = 0; half < 80; half++) {
        scans.forEach(
            scan -> rig.say(scan.worker(), new ToLeader.TaskStalled(scan.order().task())));
        rig.pass(Micros.SECOND / 2);
      }
      assertThat(rig.tasks).hasSize(2);
    }
  }

  @Test
  void aWorkerThatHasBeenSlowIsDuplicatedSooner() {
    for (int slowness : List.of(1, 4)) {
      Rig rig = new Rig(1, 1);
      rig.submit("earlier", Rig.scan(0, 40));
      rig.start("w1");
      while (!rig.tasks.isEmpty()) {
        Rig.Held task = rig.tasks.getFirst();
        rig.tasks.remove(task);
        long micros = (task.worker().equals("w0") ? slowness : 1) * Micros.SECOND;
        rig.say(task.worker(), new ToLeader.TaskFinished(task.order().task(), micros, 0, 1));
      }
      rig.pass(6 * Micros.SECOND);
      rig.submit("job", Rig.scan(0, 8));
      Rig.Held last = rig.on("w0").getFirst();
      rig.begin(last);
      rig.finishWhile(task -> !task.equals(last));
      rig.pass(3 * Micros.SECOND);
      assertThat(rig.tasks).hasSize(slowness == 1 ? 1 : 2);
    }
  }

  @Test
  void theLastFewOfManyReadersAreDuplicatedSoonAfterTheOthersHadTheirInput() {
    for (int waiting : List.of(3, 10)) {
      Rig rig = new Rig(40, 1);
      Stage scan = Rig.scan(0, 40);
      rig.submit("job", scan);
      rig.finishWhile(_ -> true);
      rig.tell(Rig.stages("job", Rig.shuffle(1, 40, scan)));
      List<Rig.Held> readers = List.copyOf(rig.tasks);
      rig.pass(2 * Micros.SECOND);
      readers.stream().skip(waiting).forEach(rig::begin);
      rig.pass(Micros.SECOND);
      readers.stream().skip(waiting).forEach(rig::finish);
      assertThat(rig.tasks).hasSize(waiting);

      rig.pass(Micros.SECOND);
      assertThat(rig.tasks).hasSize(waiting == 3 ? 6 : waiting);
    }
  }

  private static int duplicatesIfLateOn(int workers) {
    return duplicatesIfLateOn(workers, Use.NONE, 5);
  }

  private static int duplicatesIfLateOn(int workers, Use use, int seconds) {
    Rig rig = new Rig(WORKERS, 1);
    rig.submit("job", Rig.scan(0, WORKERS));
    List<Rig.Held> slow =
        IntStream.range(0, workers).mapToObj(i -> rig.on("w" + i).getFirst()).toList();
    slow.forEach(rig::begin);
    rig.finishWhile(task -> !slow.contains(task));
    var charge = new ToLeader.Charge("job", 0, false, use);
    rig.say("w0", new ToLeader.Heartbeat(0, rig.disk, 0, 0, List.of(charge)));
    rig.pass(seconds * Micros.SECOND);
    return rig.tasks.size() - workers;
  }
}
