package dev.daybreak.coordinator.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.coordinator.crashes.CrashGuard;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NoThreadsTest {
  @Test
  void planningThatGetsNoThreadIsToBeTriedAgainAndKeepsNoTurn() {
    var limited = new AtomicBoolean(true);
    ThreadFactory threads =
        work ->
            new Thread(work) {
              @Override
              public void start() {
                if (limited.get()) {
                  throw new OutOfMemoryError("unable to create native thread");
                }
                super.start();
              }
            };
    var budget = new PlanningBudget(CrashGuard.NONE, threads);
    for (int i = 0; i < 20; i++) {
      assertThatThrownBy(() -> budget.run("a", "subject", 0, () -> 1))
          .isInstanceOfSatisfying(
              JobException.class,
              e -> assertThat(e.code().fault()).isEqualTo(ErrorCode.Fault.ENVIRONMENT));
    }
    limited.set(false);
    assertThat(budget.run("a", "subject", 0, () -> 1)).isOne();
  }
}
