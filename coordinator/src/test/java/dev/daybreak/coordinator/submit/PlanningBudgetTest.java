package dev.daybreak.coordinator.submit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Interrupts;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class PlanningBudgetTest {
  private static final int PIECE_BYTES = 64 << 10;

  private final AtomicReference<byte[]> garbage = new AtomicReference<>();

  @Test
  void workThatLeavesMuchGarbageBeforeItStopsIsBegunAgainAlone() {
    var tries = new AtomicInteger();
    int result =
        PlanningBudget.unlogged()
            .run("team", "subject", 0, () -> tries.incrementAndGet() == 1 ? litter() : 2);
    assertThat(result).isEqualTo(2);
  }

  /** Passes the allowance, and then passes it again once it has been told to stop. */
  private int litter() {
    passAllowance();
    try {
      while (true) {
        Interrupts.check();
        LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
      }
    } finally {
      passAllowance();
      LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
    }
  }

  private void passAllowance() {
    for (long left = Runtime.getRuntime().maxMemory() / 30; left > 0; left -= PIECE_BYTES) {
      garbage.set(new byte[PIECE_BYTES]);
    }
  }
}
