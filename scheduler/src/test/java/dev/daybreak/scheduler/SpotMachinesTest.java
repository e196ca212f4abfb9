package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Rig.Held;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which runs get a second copy on a pool of cloud machines, and where it lands. */
class SpotMachinesTest {
  private static final int SPLITS = 1200;

  /**
   * It takes a twentieth as long to copy as to make, which the rate of steady machines never
   * repays.
   */
  private static final long RUN_BYTES = Rig.SPLIT_MICROS * 20;

  private record Copy(String from, String to) {}

  private final Rig rig = new Rig(0, 1, Tuning.DEFAULT.withLossRate(1));

  /** Each is named by its class, its zone and a number, as spot-a-1 is. */
  private void start(String... workers) {
    for (String worker : workers) {
      rig.racks.put(worker, worker.split("-", -1)[1]);
      if (worker.startsWith("spot")) {
        rig.spot.add(worker);
      }
      rig.start(worker);
    }
    rig.pass(SECOND);
  }

  private void makeRuns(int each) {
    rig.submit("job", Rig.scan(0, SPLITS));
    rig.pass(SECOND);
    for (int i = 0; i < each; i++) {
      for (String worker : rig.disks.keySet()) {
        Held task = rig.on(worker).getFirst();
        rig.finish(task, RUN_BYTES);
      }
    }
    rig.pass(SECOND);
  }

  private List<Copy> copies() {
    List<Copy> copies = new ArrayList<>();
    for (String to : rig.disks.keySet()) {
      for (ToWorker.CopyRuns order : rig.sent(to, ToWorker.CopyRuns.class)) {
        order.runs().forEach(_ -> copies.add(new Copy(order.from().name(), to)));
      }
    }
    return copies;
  }

  @Test
  void onlyASpotMachinesRunsAreCopiedAndTheyGoToASteadyOneInAnotherZone() {
    start("spot-a-1", "spot-b-1", "steady-a-1", "steady-b-1");
    makeRuns(3);

    assertThat(copies())
        .hasSize(6)
        .containsOnly(new Copy("spot-a-1", "steady-b-1"), new Copy("spot-b-1", "steady-a-1"));
  }

  @Test
  void aSteadyMachineInTheSameZoneIsBetterThanASpotOneElsewhere() {
    start("spot-a-1", "spot-b-1", "steady-a-1");
    makeRuns(3);

    assertThat(copies()).hasSize(6).extracting(Copy::to).containsOnly("steady-a-1");
  }

  @Test
  void withNoSteadyMachineALostZoneCostsNoRun() {
    start("spot-a-1", "spot-a-2", "spot-b-1", "spot-b-2");
    makeRuns(3);
    rig.kill("spot-a-1");
    rig.kill("spot-a-2");
    rig.finishAll();

    assertThat(rig.finished).hasSize(SPLITS);
  }

  @Test
  void oneSteadyMachineIsNotSentTheCopiesOfMany() {
    start(IntStream.range(0, 12).mapToObj(n -> "spot-" + n % 2 + "-" + n).toArray(String[]::new));
    start("steady-0-1");
    makeRuns(2);

    assertThat(copies().stream().map(Copy::to).distinct()).hasSizeGreaterThan(4);
  }

  @Test
  void aLossMakesTheRunsThatAreLeftWorthCopying() {
    start("steady-a-1", "steady-b-1", "steady-c-1", "steady-d-1");
    makeRuns(3);
    assertThat(copies()).isEmpty();

    rig.kill("steady-a-1");
    rig.pass(SECOND);
    assertThat(copies()).hasSize(9);
  }

  @Test
  void aLostZoneCountsAsOneLoss() {
    start("steady-a-1", "steady-a-2", "steady-a-3", "steady-b-1", "steady-c-1");
    rig.pass(3600 * SECOND);
    makeRuns(3);
    List.of("steady-a-1", "steady-a-2", "steady-a-3").forEach(rig::kill);
    rig.pass(SECOND);

    assertThat(copies()).isEmpty();
  }

  @Test
  void aWorkerThatHasNoticeLeavesItsRunsToTheOneThatHoldsLeast() {
    start("steady-a-1", "steady-b-1", "steady-c-1");
    makeRuns(3);
    start("steady-a-2");
    rig.say("steady-a-1", new ToLeader.Leaving());
    rig.pass(SECOND);

    assertThat(copies()).hasSize(3).containsOnly(new Copy("steady-a-1", "steady-a-2"));
  }
}
