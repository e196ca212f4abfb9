package dev.daybreak.coordinator.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TurnstileTest {
  private static final LongSupplier BUSY =
      () -> System.nanoTime() * 10 * Runtime.getRuntime().availableProcessors();

  private final Turnstile single = new Turnstile(1, Duration.ofDays(1), BUSY);

  @Test
  void workThatLeavesTheCoresIdleKeepsNobodyOut() {
    var idle = new Turnstile(1, Duration.ofDays(1), () -> 0);
    assertThat(idle.pass("waits", () -> idle.pass("team", () -> "next"))).isEqualTo("next");
  }

  @Test
  void jobsPassInOrderAndTeamsAlternate() throws InterruptedException {
    List<String> passed = new CopyOnWriteArrayList<>();
    List<Thread> waiting = new ArrayList<>();
    single.pass(
        "first",
        () -> {
          for (String job : List.of("a1", "a2", "a3", "b1")) {
            Thread thread =
                Thread.ofPlatform()
                    .start(() -> single.pass(job.substring(0, 1), () -> passed.add(job)));
            while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
              Thread.yield();
            }
            waiting.add(thread);
          }
          return passed.add("first");
        });
    for (Thread thread : waiting) {
      thread.join();
    }

    assertThat(passed).containsExactly("first", "a1", "b1", "a2", "a3");
  }

  @Test
  void workThatFailsOrDoesNotEndKeepsNobodyOut() {
    assertThatIllegalStateException()
        .isThrownBy(
            () ->
                single.pass(
                    "team",
                    () -> {
                      throw new IllegalStateException();
                    }));
    assertThat(single.pass("team", () -> "next")).isEqualTo("next");

    var lapsing = new Turnstile(1, Duration.ofMillis(1), BUSY);
    assertThat(lapsing.pass("slow", () -> lapsing.pass("team", () -> "next"))).isEqualTo("next");
  }
}
