package dev.daybreak.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CallWindowTest {
  private static final long QUICK = 1;
  private static final long SLOW = Duration.ofSeconds(3).toNanos();

  private final CallWindow window = new CallWindow(16, Duration.ofSeconds(5));

  @Test
  void growsToItsLimitWhileFullAndQuickThenHalvesOnEachSlowRead() throws IOException {
    widen();
    assertThat(window.size()).isEqualTo(16);
    for (int expected : new int[] {8, 4, 2, 1, 1}) {
      window.enter();
      window.leave(SLOW);
      assertThat(window.size()).isEqualTo(expected);
    }
    widen();
    assertThat(window.size()).isEqualTo(16);
  }

  @Test
  void doesNotGrowWhileItIsNotUsed() throws IOException {
    for (int read = 0; read < 100; read++) {
      window.enter();
      window.leave(QUICK);
    }
    assertThat(window.size()).isEqualTo(CallWindow.FIRST);
  }

  @Test
  void aFailedReadNarrowsItAndGivesItsPlaceBack() throws IOException {
    S3Calls.Attempt<String> failing =
        () -> {
          throw new IOException("timed out");
        };
    assertThatThrownBy(() -> window.run(1, failing)).hasMessage("timed out");
    assertThat(window.size()).isEqualTo(CallWindow.LEAST);
    assertThat(window.run(1, () -> "read")).isEqualTo("read");
  }

  private void widen() throws IOException {
    for (int round = 0; round < 20; round++) {
      int reads = window.size();
      for (int read = 0; read < reads; read++) {
        window.enter();
      }
      for (int read = 0; read < reads; read++) {
        window.leave(QUICK);
      }
    }
  }
}
