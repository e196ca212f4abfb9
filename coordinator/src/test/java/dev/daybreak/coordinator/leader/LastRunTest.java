package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.daybreak.api.StageProfile;
import dev.daybreak.api.StageProfile.State;
import dev.daybreak.coordinator.forecast.NightPace;
import dev.daybreak.coordinator.log.Ending;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Last time, a scan took 1,000 slot-seconds and its aggregate 500. */
class LastRunTest {
  private static final int SPLITS = 100;

  private final LastRun last =
      new LastRun(
          List.of(
              new LastRun.Stage(0, "scan#1", List.of(), 1000, 10, false, null),
              new LastRun.Stage(1, "aggregate#1", List.of(0), 500, 5, false, null)),
          new Ending.Conditions(8, 1, Map.of()));

  private static StageProfile stage(int id, String label, State state, int done, double slotS) {
    return new StageProfile(
        id, label, "", List.of(), state, SPLITS, done, 0, 0, null, null, null, slotS, 1, 1, null,
        null, List.of(), null, null, null);
  }

  private double leftS(StageProfile... stages) {
    var today = LastRun.byKey(List.of(stages));
    var pace = new NightPace();
    last.compare(1, today, pace);
    return last.left(pace.factorFor(last.slotS()), today, 0, Map.of()).workS();
  }

  @Test
  void workersThatAreTwiceAsFastHalveWhatIsLeft() {
    assertThat(leftS(stage(0, "scan", State.SUCCEEDED, SPLITS, 500))).isCloseTo(250, within(25.0));
  }

  @Test
  void butSlotsStandEmptyForAsLongAsLastTime() {
    var halfIdle = new LastRun(last.stages(), new Ending.Conditions(8, 2, Map.of()));

    assertThat(halfIdle.atPace(0.5, 1).left(0.5, Map.of(), 0, Map.of()).workS())
        .isEqualTo(750 + 1500);
    assertThat(halfIdle.atPace(1, 0.5).left(0.5, Map.of(), 0, Map.of()).workS())
        .isEqualTo(750 + 750);
  }

  @Test
  void aSlowStageIsNoticedBeforeItHasUsedLastTimesTime() {
    assertThat(leftS(stage(0, "scan", State.RUNNING, 40, 800))).isCloseTo(2200, within(220.0));
  }

  @Test
  void aJobThatStartedOverIsMatchedByItsLabels() {
    assertThat(
            leftS(
                stage(0, "scan", State.SKIPPED, 10, 100),
                stage(1, "scan", State.SUCCEEDED, SPLITS, 1000),
                stage(2, "aggregate", State.RUNNING, 50, 250)))
        .isCloseTo(250, within(1.0));
  }
}
