package dev.daybreak.coordinator.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.WorkersNeeded;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlaybackTest {
  private static final double NEVER = Double.POSITIVE_INFINITY;
  private static final int SLOTS = 4;

  /** A job that fills the pool for this long. */
  private static Playback.Job even(double seconds, double dueS, Integer... after) {
    return new Playback.Job(Demand.of(seconds * SLOTS, 0), List.of(after), dueS, 0);
  }

  private static Playback.Job oneTask(double seconds, double dueS) {
    return new Playback.Job(Demand.of(seconds, seconds), List.of(), dueS, 0);
  }

  private static Playback night(Playback.Job... jobs) {
    return new Playback(List.of(jobs), SLOTS);
  }

  @Test
  void aChainAndAJobThatEachFitAloneAreLateTogether() {
    Playback night = night(even(8, 40), even(8, 40, 0), even(8, 40, 1), even(39, 40));
    assertThat(night.endsOn(SLOTS)).containsExactly(8, 16, 24, 63);
    assertThat(PoolSizing.of(night, 2, SLOTS / 2.0, _ -> 0)).isEqualTo(new WorkersNeeded(4, 0));
  }

  @Test
  void aJobThatCannotFillThePoolDelaysOthersOnlyByItsSlotTime() {
    assertThat(night(oneTask(40, NEVER), even(20, NEVER), even(1, NEVER, 0)).endsOn(SLOTS))
        .containsExactly(40, 30, 41);
  }

  @Test
  void aSmallJobThatBecomesReadyPassesALargeOne() {
    assertThat(night(oneTask(4, NEVER), even(20, NEVER), even(1, NEVER, 0)).endsOn(SLOTS))
        .containsExactly(4, 22, 5);
  }

  @Test
  void aDeadlineGoesFirstOnlyIfItMustAndCanBeMet() {
    assertThat(night(even(5, NEVER), even(10, 20)).endsOn(SLOTS)).containsExactly(5, 15);
    assertThat(night(even(5, NEVER), even(10, 12)).endsOn(SLOTS)).containsExactly(15, 10);
    assertThat(night(even(5, NEVER), even(10, 1)).endsOn(SLOTS)).containsExactly(5, 15);
  }

  @Test
  void stagesThatReadEachOtherAddUpAndOthersOverlap() {
    var demand =
        new Demand(
            0,
            List.of(
                new Demand.Stage(0, List.of(), 40, 1),
                new Demand.Stage(1, List.of(), 7, 7),
                new Demand.Stage(2, List.of(0, 1), 8, 1)));
    assertThat(List.of(demand.chainS(4), demand.chainS(400))).containsExactly(12.0, 8.0);
  }

  @Test
  void noWorkersAreAskedForATaskThatIsLongerThanItsDeadline() {
    assertThat(PoolSizing.of(night(oneTask(45, 31)), 2, SLOTS / 2.0, _ -> 0))
        .isEqualTo(new WorkersNeeded(1, 1));
  }

  @Test
  void aJobThatIsAlreadyLateKeepsItsWorkers() {
    assertThat(PoolSizing.of(night(even(45, -1)), 2, SLOTS / 2.0, _ -> 0))
        .isEqualTo(new WorkersNeeded(2, 1));
  }

  @Test
  void aFarDeadlineNeedsOneWorkerAndSoDoesNoDeadline() {
    assertThat(PoolSizing.of(night(even(9, 999)), 2, SLOTS / 2.0, _ -> 0).workers()).isEqualTo(1);
    assertThat(PoolSizing.of(night(even(9, NEVER)), 2, SLOTS / 2.0, _ -> 0).workers()).isOne();
  }

  @Test
  void aPoolWithNoWorkersIsSizedLikeAnyOther() {
    var night = new Playback(List.of(even(400, 100)), 0);
    assertThat(PoolSizing.of(night, 0, SLOTS / 2.0, _ -> 0))
        .isEqualTo(PoolSizing.of(night, 7, SLOTS / 2.0, _ -> 0))
        .isEqualTo(new WorkersNeeded(10, 0));
  }

  @Test
  void aJobWithNoDeadlineGetsAnHourButNoRush() {
    var night = night(even(8000, Double.POSITIVE_INFINITY));
    assertThat(PoolSizing.of(night, 0, SLOTS / 2.0, _ -> 0).workers()).isEqualTo(5);
    assertThat(PoolSizing.of(night, 0, SLOTS / 2.0, _ -> 86_400).workers()).isEqualTo(18);
  }
}
