package dev.daybreak.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.Floor.Resource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FloorTest {
  private static final long MB = 1_000_000;
  private static final Account USED =
      new Account(80, 400 * MB, 200 * MB, 600 * MB, 100 * MB, 300 * MB, 4000, 0, 0, 0, 0, 0, 0);

  @Test
  void theSlowestResourceWithAKnownRateSetsIt() {
    assertThat(on(null, null, null, null))
        .isEqualTo(new Floor(10, Resource.CPU, 10, null, null, null));
    assertThat(on(10.0, 50.0, null, 100.0))
        .isEqualTo(new Floor(25, Resource.LINK, 10, 25.0, 2.0, 6.0));
    assertThat(on(null, 50.0, 20.0, null))
        .isEqualTo(new Floor(50, Resource.DISK, 10, null, 50.0, null));
    assertThat(on(null, 50.0, 1000.0, 10.0))
        .isEqualTo(new Floor(60, Resource.STORE, 10, null, 2.0, 60.0));
  }

  @Test
  void anEmptyPoolHasNone() {
    assertThat(Floor.of(USED, 0, 0, Rates.UNKNOWN)).isNull();
  }

  @Test
  void aRateOfZeroIsRefused() {
    assertThatThrownBy(() -> new Rates(0.0, null, null, null)).hasMessageContaining("above 0");
  }

  private static @Nullable Floor on(
      @Nullable Double link,
      @Nullable Double disk,
      @Nullable Double reads,
      @Nullable Double store) {
    return Floor.of(USED, 4, 8, new Rates(link, disk, reads, store));
  }
}
