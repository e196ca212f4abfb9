package dev.daybreak.coordinator.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Ten jobs came one a second to 100 slots. Their shared scan filled the pool for 50 s, and their
 * aggregates a fifth of it for 50 s more.
 */
class PastNightTest {
  private final PastNight night =
      new PastNight(
          IntStream.range(0, 10)
              .mapToObj(i -> new PastNight.Job(i, at(i), at(100), 100, stages(1, 1, 1)))
              .toList());

  private static Instant at(int seconds) {
    return Instant.ofEpochSecond(seconds);
  }

  private static SequencedMap<String, StageWork> stages(
      double scanned, double summed, double pace) {
    SequencedMap<String, StageWork> stages = new LinkedHashMap<>();
    double scanS = 5000 * scanned * pace;
    double sumS = 100 * summed * pace;
    stages.put(
        "scan",
        new StageWork(
            0, List.of(), "t", scanned, scanned, scanS, scanS, 1, at(0), at(50), List.of()));
    stages.put(
        "sum",
        new StageWork(
            1, List.of(0), null, summed, summed, sumS, sumS, 1, at(50), at(100), List.of()));
    return stages;
  }

  private static List<PastNight.Rerun> tonight(
      int jobs, double growth, Map<String, StageWork> stages) {
    return IntStream.range(0, jobs)
        .mapToObj(i -> new PastNight.Rerun("j" + i, i, i, false, growth, stages, 0))
        .toList();
  }

  @Test
  void theLastSixthOfTheWorkTakesHalfOfTheTimeAgain() {
    assertThat(night.restFor(tonight(10, 1, stages(1, 0, 1)), 50).seconds())
        .isCloseTo(50, within(0.1));
  }

  @Test
  void itFollowsTonightsPaceAndInput() {
    assertThat(night.restFor(tonight(10, 1, stages(1, 0, 0.5)), 25).seconds())
        .isCloseTo(25, within(2.0));
    assertThat(night.restFor(tonight(10, 1.5, stages(1, 0, 1.5)), 75).seconds())
        .isCloseTo(75, within(0.1));
  }

  @Test
  void jobsAreExpectedUntilTheyAreOverdue() {
    var firstFive = tonight(5, 1, stages(0.1, 0, 1));
    assertThat(night.restFor(firstFive, 5).seconds()).isCloseTo(95, within(0.1));
    assertThat(night.restFor(firstFive, 5).comingPart()).isCloseTo(500 / 5500.0, within(0.001));
    assertThat(night.restFor(firstFive, 25).seconds()).isCloseTo(90, within(0.1));
    assertThat(night.restFor(firstFive, 25).comingPart()).isZero();
  }

  @Test
  void aNewLeaderPlacesJobsThatItHasNotReadByTheirLoggedTime() {
    var unread =
        IntStream.range(0, 10)
            .mapToObj(i -> new PastNight.Rerun("j" + i, i, i, false, 1, Map.of(), 5050))
            .toList();
    assertThat(night.restFor(unread, 75).seconds()).isCloseTo(25, within(0.1));
  }

  @Test
  void itSaysNothingOfTooFewJobsOrOfOtherInputsPlansOrHours() {
    assertThat(night.restFor(tonight(2, 1, stages(0.1, 0, 1)), 2)).isNull();
    assertThat(night.restFor(tonight(10, 30, stages(0.1, 0, 1)), 10)).isNull();
    var otherPlan = Map.of("another scan", stages(0.5, 0, 1).get("scan"));
    assertThat(night.restFor(tonight(10, 1, otherPlan), 25)).isNull();
    var trickling =
        IntStream.range(0, 10)
            .mapToObj(i -> new PastNight.Rerun("j" + i, i, 30 * i, false, 1, Map.of(), 0))
            .toList();
    assertThat(night.restFor(trickling, 300)).isNull();
  }

  @Test
  void fittedJobsStillGiveWayToOthersAndGainByMoreSlots() {
    var job = new Playback.Job(Demand.of(1000, 0), List.of(), Double.POSITIVE_INFINITY, 0);
    Playback fitted = new Playback(List.of(job, job, job), 100).fitted(i -> i < 2, 100, 50);
    assertThat(fitted.endsOn(100)).containsExactly(35, 60, 10);
    assertThat(fitted.endsOn(200)).containsExactly(17.5, 30, 5);
  }

  @Test
  void aWorkerThatHasJustGoneIsCountedOnForAWhile() {
    var slots = new ExpectedSlots();
    slots.note(6, true, 0);
    slots.note(4, true, 14_000_000);
    assertThat(slots.count()).isEqualTo(6);
    slots.note(4, true, 15_000_000);
    assertThat(slots.count()).isEqualTo(4);
    slots.note(0, true, 16_000_000);
    assertThat(slots.count()).isZero();
  }
}
