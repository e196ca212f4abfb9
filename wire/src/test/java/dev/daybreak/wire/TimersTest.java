package dev.daybreak.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimersTest {
  @Test
  void aTaskThatThrowsRunsAgain() throws InterruptedException {
    var runs = new CountDownLatch(2);
    try (var executor = Executors.newSingleThreadScheduledExecutor()) {
      Timers.every(
          Duration.ofMillis(1),
          executor,
          () -> {
            runs.countDown();
            throw new IllegalStateException("a passing fault");
          });
      assertThat(runs.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }
}
