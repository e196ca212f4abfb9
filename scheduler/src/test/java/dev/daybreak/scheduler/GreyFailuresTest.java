package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Rig.Held;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six workers have scanned 1 GB each, and have each shown that they can move 200 MB a second. */
class GreyFailuresTest {
  private static final long MB = 1_000_000;
  private static final long HALF = SECOND / 2;
  private static final List<String> OTHERS = List.of("w1", "w2", "w3", "w4", "w5");

  private final Rig rig = new Rig(6, 1);
  private long probedSpeed = 200 * MB;

  @BeforeEach
  void scan() {
    rig.probedSpeeds = (_, holder) -> holder.equals("w0") ? probedSpeed : 200 * MB;
    Stage scan = Rig.scan(0, 6);
    rig.submit("job", scan);
    List.copyOf(rig.tasks).forEach(task -> rig.finish(task, 1000 * MB));
    rig.tell(Rig.stages("job", Rig.shuffle(1, 60, scan)));
    rig.disks.keySet().forEach(w -> rig.say(w, new ToLeader.Transferred(HALF, 100 * MB, 0, 0, 0)));
    rig.pass(2 * SECOND);
  }

  @Test
  void aCrawlingDiskIsNamedAndItsRunIsMadeElsewhere() {
    awaitW0(8, 2 * MB);

    assertThat(benched())
        .singleElement()
        .asString()
        .startsWith("w0")
        .contains("its disk reads only 2.0 MB/s");
    assertThat(rig.tasks)
        .filteredOn(task -> task.stage() == 0)
        .extracting(Held::worker)
        .hasSize(1)
        .isSubsetOf(OTHERS);
    assertThat(rig.sent("w1", ToWorker.PeersLost.class))
        .contains(new ToWorker.PeersLost(List.of("w0")));
    assertThat(rig.disks.get("w0")).hasSize(1);
  }

  @Test
  void itGetsWorkAgainAndDropsWhatHasBeenReplaced() {
    awaitW0(8, 2 * MB);
    rig.finishWhile(task -> task.stage() == 0);
    probedSpeed = 200 * MB;
    rig.pass(30 * SECOND);

    assertThat(rig.on("w0")).isNotEmpty();
    assertThat(rig.disks.get("w0")).isEmpty();
  }

  @Test
  void aRunThatHasNotBeenReplacedCountsAgain() {
    awaitW0(8, 2 * MB);
    probedSpeed = 200 * MB;
    rig.pass(30 * SECOND);

    assertThat(rig.tasks).extracting(Held::stage).containsOnly(1);
    assertThat(rig.disks.get("w0")).hasSize(1);
  }

  @Test
  void itStaysOutUntilAProbeShowsItWellAndNoLonger() {
    awaitW0(8, 2 * MB);
    rig.pass(300 * SECOND);
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.SUSPECT);
    assertThat(benched()).hasSize(1);

    probedSpeed = 200 * MB;
    rig.pass(6 * SECOND);

    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.UP);
  }

  @Test
  void aHolderThatIsOnlyBusyIsWaitedFor() {
    awaitW0(60, 100 * MB);

    assertThat(benched()).isEmpty();
  }

  @Test
  void aPauseOfAFewSecondsIsWaitedOut() {
    awaitW0(3, 0);
    rig.pass(10 * SECOND);

    assertThat(benched()).isEmpty();
  }

  @Test
  void aDiskIsNotSlowAmongOthersThatAreAsSlow() {
    OTHERS.forEach(w -> rig.say(w, new ToLeader.Transferred(HALF, MB, 0, MB, HALF)));
    awaitW0(60, 2 * MB);

    assertThat(benched()).isEmpty();
  }

  @Test
  void norIsItWhereFewOthersHaveHadToRead() {
    for (String added : List.of("x1", "x2", "x3", "x4")) {
      rig.start(added);
      rig.say(added, new ToLeader.Transferred(HALF, 100 * MB, 0, 0, 0));
    }
    OTHERS.subList(0, 3).forEach(w -> rig.say(w, new ToLeader.Transferred(HALF, MB, 0, MB, HALF)));
    awaitW0(60, 2 * MB);

    assertThat(benched()).isEmpty();
  }

  @Test
  void aReaderThatWaitsForEveryoneStandsAsideAndKeepsItsRun() {
    for (int ping = 0; ping < 16; ping++) {
      rig.say("w0", new ToLeader.Awaiting(1, List.of()));
      rig.say("w0", new ToLeader.Transferred(HALF, 0, MB, 0, 0));
      rig.pass(HALF);
    }

    assertThat(benched()).singleElement().asString().startsWith("w0").contains("it receives only");
    assertThat(rig.tasks).extracting(Held::stage).containsOnly(1);
  }

  @Test
  void readersThatAllWaitAreNotAtFault() {
    for (int ping = 0; ping < 60; ping++) {
      OTHERS.forEach(w -> rig.say(w, new ToLeader.Awaiting(1, List.of())));
      rig.pass(HALF);
    }

    assertThat(benched()).isEmpty();
  }

  @Test
  void aWorkerThatIsMostlyStoppedIsNamedOnceAndReturnsWhenItIsWell() {
    stop(8, 0.9, List.of("w0"));
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.SUSPECT);
    stop(100, 0.9, List.of("w0"));
    assertThat(benched()).singleElement().asString().startsWith("w0").contains("is stopped");
    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.SUSPECT);

    rig.pass(8 * SECOND);

    assertThat(rig.stateOf("w0")).isEqualTo(PoolView.State.UP);
  }

  @Test
  void oneThatRunsForHalfOfTheTimeIsStillOfUse() {
    stop(60, 0.5, List.of("w0"));

    assertThat(benched()).isEmpty();
  }

  @Test
  void stopsThatMostWorkersShareAreHeldAgainstNone() {
    stop(60, 0.9, OTHERS);

    assertThat(benched()).isEmpty();
  }

  @Test
  void oneLongStopIsWaitedOut() {
    rig.say("w0", new ToLeader.Stopped(20 * SECOND));
    rig.pass(10 * SECOND);

    assertThat(benched()).isEmpty();
  }

  private void stop(int seconds, double part, List<String> workers) {
    for (int ping = 0; ping < 2 * seconds; ping++) {
      workers.forEach(w -> rig.say(w, new ToLeader.Stopped((long) (part * HALF))));
      rig.pass(HALF);
    }
  }

  private void awaitW0(int seconds, long bytesPerSecond) {
    probedSpeed = bytesPerSecond;
    for (int ping = 0; ping < 2 * seconds; ping++) {
      if (rig.stateOf("w0") == PoolView.State.UP) {
        OTHERS.forEach(w -> rig.say(w, new ToLeader.Awaiting(1, List.of("w0"))));
        rig.say(
            "w0", new ToLeader.Transferred(HALF, bytesPerSecond / 2, 0, bytesPerSecond / 2, HALF));
      }
      rig.pass(HALF);
    }
  }

  private List<String> benched() {
    return rig.commands(Command.Notice.class).stream()
        .filter(notice -> notice.kind() == Command.Notice.Kind.QUARANTINED)
        .map(notice -> notice.worker() + " " + notice.text())
        .toList();
  }
}
