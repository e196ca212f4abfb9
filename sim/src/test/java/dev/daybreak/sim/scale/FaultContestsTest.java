package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.MINUTE;
import static dev.daybreak.sim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Progress and peak disk under steady loss and grey faults, in simulated time. */
class FaultContestsTest {
  private static final long RUN_BYTES = 10_000_000;

  /** Three stages of 120 splits, of which the first two write a run for each. */
  private static Scenario threeStages() {
    var stage = new JobSpec.StageSpec(120, SECOND, RUN_BYTES, 1);
    var job = new JobSpec("job", "team", 0, null, 1, List.of(stage, stage, stage.writing(0)));
    return Scenario.of(1, 6, 1, List.of(job)).on(Hardware.cramped(Long.MAX_VALUE));
  }

  @Test
  void theIdealCostsOnlyTheSlotsThatAreAway() {
    Scenario pool = Scenario.of(1, 4, 1, List.of());
    Scenario halved = pool.losingSteadily(50, 52, 1, Scenario.NEVER);
    var ailing = GreyFault.from(10, new GreyFault.SlowWorker(0.1), 3).until(50);

    assertThat(pool.idealMicros(100)).isEqualTo(100);
    assertThat(halved.idealMicros(100)).isEqualTo(51 + (400 - 200 - 3) / 2.0);
    assertThat(pool.suffering(ailing).idealMicros(100)).isEqualTo(110);
  }

  @Test
  void aLongJobFitsItsDisks() {
    Tally tally = ModelPool.run(FaultContests.walk(1));

    assertThat(tally.longestStallMicros).isLessThan(10 * SECOND);
    assertThat(tally.peakDiskBytes).isBetween(2e9, 7.2e9);
  }

  @Test
  void aLongJobOnTightDisksEndsThoughAWorkerIsWipedEvery25Seconds() {
    Ordeal wiped = Ordeal.run(FaultContests.walk(2), FaultContests.wipingEvery(25 * SECOND));

    assertThat(wiped.overClean()).isLessThan(2);
  }

  @Test
  void aLongJobDoesNotOutrunItsCheckpointsOnSlowDisks() {
    Ordeal wiped =
        Ordeal.run(FaultContests.walkOnSlowDisks(2), FaultContests.wipingEvery(25 * SECOND));

    assertThat(wiped.overClean()).isLessThan(3);
    assertThat(wiped.longestStallSeconds()).isLessThan(100);
  }

  @Test
  void wipesThatNoLeaderSeesCostNoMoreThanOthers() {
    Ordeal wiped = Ordeal.run(FaultContests.walk(2), FaultContests.wipingEvery(25 * SECOND));
    Scenario faulty = wiped.scenario();
    List<Long> leaderDeaths =
        LongStream.rangeClosed(1, 10).mapToObj(n -> n * 75 * SECOND - SECOND / 10).toList();

    Tally tally = ModelPool.run(faulty.withFaults(faulty.losses(), leaderDeaths));

    assertThat((double) tally.makespanMicros / SECOND).isLessThan(1.15 * wiped.seconds());
  }

  @Test
  void aJobThatCannotFitFails() {
    Scenario cramped = threeStages().on(Hardware.cramped(10 * RUN_BYTES));

    assertThat(ModelPool.attempt(cramped, 30 * MINUTE).failures.get("job")).startsWith("DISK_FULL");
  }

  @Test
  void steadyLossOnRoomyDisksMakesProgress() {
    Ordeal wiped = Ordeal.run(threeStages(), FaultContests.wipingEvery(25 * SECOND));

    assertThat(wiped.tally().jobsTouched).hasSizeGreaterThan(1);
    assertThat(wiped.overClean()).isBetween(1.05, 2.0);
  }

  @Test
  void aSlowWorkerOrALossyLinkCostsLittleMoreThanItsSlots() {
    for (var faults : List.of(FaultContests.SLOW_WORKER, FaultContests.LOSSY_LINK)) {
      Ordeal ordeal = Ordeal.run(threeStages(), faults);

      assertThat(ordeal.overClean()).isGreaterThan(1.02);
      assertThat(ordeal.overIdeal()).isLessThan(1.25);
    }
  }

  @Test
  void aCrawlingDiskOrAThinLinkIsNamedAndCostsLittleMoreThanItsLoss() {
    for (var faults : List.of(FaultContests.CRAWLING_DISK, FaultContests.THIN_LINK)) {
      Ordeal ordeal = Ordeal.run(FaultContests.shortNight(1), faults);

      assertThat(ordeal.secondsUntilNamed()).isLessThan(30);
      assertThat(ordeal.overIdeal()).isLessThan(1.5);
    }
  }

  @Test
  void aOneWayCutIsNamedAndWorkedAround() {
    Ordeal cut = Ordeal.run(threeStages(), FaultContests.ONE_WAY_CUT);

    assertThat(cut.tally().allSucceeded()).isTrue();
    assertThat(cut.secondsUntilNamed()).isLessThan(30);
  }
}
