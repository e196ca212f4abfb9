package dev.daybreak.coordinator.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CloseWatchTest {
  private final CloseWatch watch = new CloseWatch();
  private final CompletableFuture<Boolean> mayEnd = new CompletableFuture<>();
  private CompletableFuture<Void> closed;

  @BeforeEach
  void closeForTwentySeconds() {
    var begun = new CompletableFuture<Boolean>();
    closed =
        CompletableFuture.runAsync(
            () ->
                watch.run(
                    () -> {
                      begun.complete(true);
                      mayEnd.join();
                    }),
            Thread::startVirtualThread);
    begun.join();
    for (int second = 0; second <= 20; second++) {
      assertThat(watch.isStuck(() -> {})).isFalse();
    }
  }

  private void endClosing() {
    mayEnd.complete(true);
    closed.join();
  }

  @Test
  void aCloseThatHangsBesideADiskThatAnswersIsStuck() {
    assertThat(watch.isStuck(() -> {})).isTrue();
    endClosing();
  }

  @Test
  void aCloseThatEndsOnceTheDiskAnswersIsNot() {
    assertThat(watch.isStuck(this::endClosing)).isFalse();
  }
}
