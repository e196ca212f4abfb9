package dev.daybreak.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallWatchTest {
  private double wall;
  private double collecting;
  private final StallWatch watch =
      new StallWatch(() -> new StallWatch.Clocks(wall, collecting, 0, 0, 0));

  @Test
  void aStallIsToldWithItsCauseEvenBeforeTheNextTick() {
    tickOnTime(3);
    wall += 4.5;
    collecting += 3.9;
    assertThat(watch.explain()).contains("stalled for 4.0 s", "garbage for 3.9 s");
  }

  @Test
  void anOldStallIsNotBlamedForANewSilence() {
    tickOnTime(3);
    wall += 4.5;
    tickOnTime(30);
    assertThat(watch.explain()).contains("had not stalled");
  }

  private void tickOnTime(int times) {
    for (int i = 0; i < times; i++) {
      wall += 0.5;
      watch.tick();
    }
  }
}
