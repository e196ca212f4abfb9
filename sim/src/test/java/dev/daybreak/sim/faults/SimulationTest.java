package dev.daybreak.sim.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.daybreak.scheduler.Tuning;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A case that hangs fails with its stack. It has a thread of its own, since it may be spinning. */
@Timeout(value = 4, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SimulationTest {
  @Test
  void aThousandSeedsKeepThePromises() {
    for (long seed = 1; seed <= 1000; seed++) {
      long chosen = seed;
      assertThatCode(() -> Simulation.run(chosen, null))
          .as("scripts/simulate faults %d 1", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void aReaderSeesEachJobOfATableWholeAndOnce() {
    for (long seed = 1; seed <= 80; seed++) {
      long chosen = seed;
      assertThatCode(() -> Simulation.runTables(chosen, null))
          .as("scripts/simulate faults %d 1 tables", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void eachStatementOfAScriptActsOnceAndInOrder() {
    for (long seed = 1; seed <= 60; seed++) {
      long chosen = seed;
      assertThatCode(() -> Simulation.runScripts(chosen, null))
          .as("scripts/simulate faults %d 1 scripts", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void noEffectHappensTwiceAcrossRestores() {
    List<Simulation.Outcome> outcomes =
        LongStream.rangeClosed(1, 60)
            .mapToObj(
                seed ->
                    assertDoesNotThrow(
                        () -> Simulation.runRestores(seed, null),
                        "scripts/simulate faults %d 1 restores".formatted(seed)))
            .toList();
    assertThat(outcomes).filteredOn(outcome -> outcome.restores() > 0).hasSizeGreaterThan(20);
    assertThat(Simulation.runRestores(3, _ -> {})).isEqualTo(outcomes.get(2));
  }

  /** Seeds 2, 9 and 11 of these lost a job while two leaders could make changes in one epoch. */
  @Test
  void aBackupWithUnmarkedChangesDoesNotPassForALaterHistory() {
    LongStream.range(Simulation.FIRST_FORKING_SEED, Simulation.FIRST_FORKING_SEED + 12)
        .forEach(
            seed ->
                assertDoesNotThrow(
                    () -> Simulation.runRestores(seed, null),
                    "scripts/simulate faults %d 1 restores".formatted(seed)));
  }

  /** The state that a restore had replaced is put back, under the folders of the later history. */
  @Test
  void aLogIsNotAddedToTheWitnessOfAnotherHistory() {
    LongStream.of(11_966, 13_698)
        .forEach(seed -> assertDoesNotThrow(() -> Simulation.runRestores(seed, null)));
  }

  /** The mark goes back, so that two incarnations have one number, and then the first returns. */
  @Test
  void aBackupOfAnotherIncarnationIsNotCurrent() {
    for (long seed = 1; seed <= 5; seed++) {
      assertThat(Simulation.runNamesakes(seed).restores()).isEqualTo(3);
    }
  }

  @Test
  void aSeedOfTablesReplaysExactly() {
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(Simulation.runTables(seed, null)).isEqualTo(Simulation.runTables(seed, _ -> {}));
    }
  }

  @Test
  void jobsThatShareExchangesAndRunWideTasksKeepThePromises() {
    List<Simulation.Outcome> outcomes =
        LongStream.range(0, 300)
            .mapToObj(seed -> passing(Simulation.FIRST_SHARING_SEED + seed))
            .toList();
    assertThat(outcomes).filteredOn(outcome -> outcome.sharedRuns() > 0).hasSizeGreaterThan(100);
    assertThat(outcomes).filteredOn(outcome -> outcome.wideRuns() > 0).hasSizeGreaterThan(100);
  }

  @Test
  void soDoOwnersThatTakeInAndFoldRuns() {
    assertThat(LongStream.range(0, 200).mapToObj(i -> passing(Simulation.FIRST_OWNED_SEED + i)))
        .filteredOn(outcome -> outcome.folds() > 0)
        .hasSizeGreaterThan(80);
  }

  @Test
  void soDoCrowdsOnRacks() {
    assertThat(LongStream.range(0, 60).mapToObj(i -> passing(Simulation.FIRST_CROWDED_SEED + i)))
        .filteredOn(outcome -> outcome.jobsSucceeded() >= Tuning.CROWD_JOBS)
        .hasSizeGreaterThan(10);
  }

  /**
   * In turn: a reader cannot fetch a shared run; the only worker with good keys is benched for
   * timing out; urgent tasks come to a worker with tasks in the background; a deposed leader pings
   * a worker that is stopping.
   */
  @Test
  void seedsThatOnceFailedPass() {
    LongStream.of(1_000_376, 1_002_247, 1_001_928, 1_033_586).forEach(SimulationTest::passing);
  }

  /**
   * A shared stage has fewer owners under a new leader; only a cut-off worker reaches the store.
   */
  @Test
  void seedsWithOwnersThatOnceFailedPass() {
    LongStream.of(3_006_646, 3_009_670).forEach(SimulationTest::passing);
  }

  private static Simulation.Outcome passing(long seed) {
    return assertDoesNotThrow(
        () -> Simulation.run(seed, null), "scripts/simulate faults %d 1".formatted(seed));
  }

  /** A worker answers two invitations, and is sent tasks between its answers. */
  @Test
  void aWorkerThatRegistersTwiceKeepsNothing() {
    assertThat(Simulation.run(42714, null).jobsSucceeded()).isPositive();
  }

  @Test
  void aLeaderWaitsForOtherWorkersIfItsFirstIsDenied() {
    assertThat(Simulation.run(5892, null).jobsSucceeded()).isPositive();
  }

  @Test
  void tasksThatSeemEndlessCountAmongThePaused() {
    assertThat(Simulation.run(6373, null).jobsSucceeded()).isPositive();
  }

  @Test
  void aTaskIsNotStolenForeverBeforeItsPausedHolderTimesOut() {
    assertThat(passing(5_732_773).jobsSucceeded()).isPositive();
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = 1; seed <= 100; seed++) {
      assertThat(Simulation.run(seed, null)).isEqualTo(Simulation.run(seed, _ -> {}));
    }
  }
}
