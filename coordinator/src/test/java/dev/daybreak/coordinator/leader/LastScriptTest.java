package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.daybreak.coordinator.forecast.Demand;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LastScriptTest {
  private static final long DAY = 1_000_000;

  /** Six statements, of 10 s each on six slots. Each reads one of 28 days. */
  private final LastScript last =
      new LastScript(
          IntStream.range(0, 6).mapToObj(n -> new LastScript.Step(n, 60, 60, 1)).toList(),
          new TreeMap<>(
              IntStream.range(0, 6).boxed().collect(Collectors.toMap(n -> n, _ -> days(1)))));

  private static InputSize days(long read) {
    return new InputSize(Map.of("t", (27 + read) * DAY), Map.of("t", read * DAY));
  }

  private Demand from(int statement, double earlierS, Map<Integer, InputSize> inputs) {
    return last.left(new LastScript.Today(statement, earlierS, inputs, 1));
  }

  @Test
  void whatIsLeftIsTheLaterStatementsOneAfterAnother() {
    assertThat(from(0, 0, Map.of()).chainS(6)).isEqualTo(60);
    assertThat(from(4, 240, Map.of()).chainS(2)).isEqualTo(60);
    assertThat(from(4, 240, Map.of()).chainS(6000)).isEqualTo(2);
  }

  @Test
  void aSlowerFirstStatementScalesTheRest() {
    assertThat(from(1, 240, Map.of()).chainS(6)).isBetween(125.0, 200.0);
  }

  @Test
  void aLaterStatementCountsByWhatItWillRead() {
    assertThat(from(0, 0, Map.of(5, days(4))).chainS(6)).isCloseTo(90, within(0.1));
  }

  @Test
  void aLargerFirstStatementScalesOnlyThoseThatCannotBeMeasured() {
    var inputs = Map.of(0, days(4), 2, days(1), 3, days(1), 4, days(1), 5, days(1));
    assertThat(from(1, 240, inputs).chainS(6)).isCloseTo(80, within(0.1));
  }

  @Test
  void aStatementThatIsUnlikeItsLastRunLeavesNoForecast() {
    assertThat(from(0, 0, Map.of(3, days(200)))).isNull();
    assertThat(from(0, 0, Map.of(6, days(1)))).as("it ran no job then").isNull();
  }

  @Test
  void withNoPlanATableCountsByWhatHasBeenAddedToIt() {
    var unplanned = new InputSize(Map.of("t", 32 * DAY), Map.of());
    assertThat(unplanned.expectedGrowthSince(days(1), 1)).isCloseTo(4, within(0.01));
  }

  @Test
  void withNoPlanAFilterThatMovesToALargerOldPartitionIsNotTakenForTheUsual() {
    var unplanned = new InputSize(Map.of("t", 28 * DAY), Map.of());
    assertThat(unplanned.isBlindBeside(days(1))).isTrue();
    assertThat(days(4).isBlindBeside(days(1))).as("its filter could be planned").isFalse();
    assertThat(unplanned.isBlindBeside(unplanned)).as("it has no filter").isFalse();
  }

  @Test
  void aTableOfWhichAPlanReadsNothingYetCountsByWhatHasBeenAdded() {
    var unset = new InputSize(Map.of("t", 32 * DAY), Map.of("t", 0L));
    assertThat(unset.expectedGrowthSince(days(1), 1)).isCloseTo(4, within(0.01));
    assertThat(unset.expectedGrowthSince(days(0), 1)).as("nor did the last").isEqualTo(1);
  }

  @Test
  void aRunThatNotedOnlyWholeTablesIsComparedByThose() {
    var older = new InputSize(Map.of("t", 28 * DAY), Map.of());
    assertThat(days(1).growthSince(older)).isEqualTo(1);
  }

  @Test
  void filesAtAnotherPathAreTakenForTheSameTable() {
    var today = new InputSize(Map.of(), Map.of("/tuesday", 3 * DAY));
    var then = new InputSize(Map.of(), Map.of("/monday", DAY));
    assertThat(today.growthSince(then)).isCloseTo(3, within(0.01));
  }
}
