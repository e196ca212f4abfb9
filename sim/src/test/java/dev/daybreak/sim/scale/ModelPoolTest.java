package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.MINUTE;
import static dev.daybreak.sim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The scheduler's goals, in simulated time, at sizes that run in seconds. */
class ModelPoolTest {
  @Test
  void aNightWithLossesAndAFailoverPacksWellAndIsForecast() {
    Scenario clean = Scenario.of(1, 30, 8, Workloads.night(1, 0.01, MINUTE)).losing(0.3);
    Night night = Night.run(clean.withFaults(clean.losses(), List.of(5 * MINUTE)));

    assertThat(night.tally().jobsTouched).isNotEmpty();
    assertThat(night.overPacked()).isLessThan(1.15);
    assertThat(night.percentOfSlotTime(night.tally().starvedMicros)).isLessThan(3);
    assertThat(night.halfWayForecastErrorPercent()).isLessThan(15);
    assertThat(night.tally().failoverMicros).singleElement().matches(micros -> micros < 3 * SECOND);
  }

  @Test
  void aFloodCannotTakeAnotherTeamsShare() {
    assertThat(Sharing.shareUnderFlood(1, false)).isGreaterThan(0.47);
    assertThat(Sharing.shareUnderFlood(1, true)).isGreaterThan(0.47);
  }

  @Test
  void deadlinesThatCanBeMetAre() {
    assertThat(Night.run(Sharing.deadlines(1)).deadlinesMissed()).isZero();
    // In this one a split waits for one worker, which a later deadline keeps full.
    assertThat(Night.run(Sharing.deadlines(6)).deadlinesMissed()).isZero();
  }

  /** One stage's summaries stall its network threads for about four seconds. */
  @Test
  void aLeaderThatIsSlowToReadGivesNoWorkerUp() {
    assertThat(ModelPool.run(LoadContest.grouping(1, 64, 1)).jobsTouched).isEmpty();
  }

  @Test
  void slotsShareTheirWorkersCores() {
    var stage = new JobSpec.StageSpec(800, SECOND, 0, 1);
    var job = new JobSpec("job", "team", 0, null, 1, List.of(stage));
    Scenario scenario = Scenario.of(1, 2, 8, List.of(job));
    Hardware twoCores = scenario.hardware().with(Hardware.Cpu.plain(2));

    assertThat(Night.run(scenario).seconds()).isBetween(49.0, 53.0);
    assertThat(Night.run(scenario.on(twoCores)).seconds()).isBetween(196.0, 206.0);
  }

  @Test
  void aNightThatWaitsForItsLinksIsForecast() {
    var stage = new JobSpec.StageSpec(200, SECOND, 100_000_000, 1);
    var job = new JobSpec("job", "team", 0, null, 1, List.of(stage, stage));
    Night night = Night.run(Scenario.of(1, 4, 2, List.of(job)).on(Hardware.ample(20e6)));

    assertThat(night.overPacked()).isGreaterThan(3);
    assertThat(night.halfWayForecastErrorPercent()).isLessThan(15);
  }

  @Test
  void runsBeyondMemoryWaitForTheDisk() {
    var stage = new JobSpec.StageSpec(200, SECOND, 100_000_000, 1);
    var job = new JobSpec("job", "team", 0, null, 1, List.of(stage, stage.writing(0)));
    Hardware slowDisks = Hardware.ample(1e9).with(new Hardware.Disk(20e6, 750));
    Scenario roomy = Scenario.of(1, 4, 2, List.of(job)).on(slowDisks);

    assertThat(Night.run(roomy).overPacked()).isLessThan(1.15);
    Night tight = Night.run(roomy.on(slowDisks.tight()));
    assertThat(tight.overPacked()).isGreaterThan(8);
    assertThat(tight.overFloor()).isBetween(1.0, 1.3);
  }

  @Test
  void messagesGrowWithProducersPlusConsumers() {
    assertThat((double) messages(10) / messages(1)).isLessThan(12);
  }

  private static long messages(int size) {
    var stage = new JobSpec.StageSpec(800 * size, SECOND, 1 << 20, 1);
    var job = new JobSpec("job", "team", 0, null, 1, List.of(stage, stage, stage));
    return ModelPool.run(Scenario.of(1, 10 * size, 8, List.of(job))).messages;
  }
}
