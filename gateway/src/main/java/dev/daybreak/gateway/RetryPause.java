package dev.daybreak.gateway;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a statement that may be dbt's retry, until it is known to have come too soon for one.
 * dbt sleeps for its {@code poll_interval} before a retry, and as long between two polls. So the
 * first poll is answered at once, and the time until the second is measured. Thread-safe.
 */
final class RetryPause {
  /** The setting is in whole seconds. The measurement is there to rule out zero. */
  private static final Duration LEAST_PAUSE = Duration.ofSeconds(1);

  private static final Duration JITTER = Duration.ofMillis(500);

  private final Duration gap;
  private final CompletableFuture<Boolean> tooSoon = new CompletableFuture<>();
  private @Nullable Long polledNanos;

  /** The gap is the time from the report of the first statement's end until the second came. */
  RetryPause(Duration gap) {
    this.gap = gap;
    if (gap.compareTo(LEAST_PAUSE) >= 0) {
      giveUp();
    }
  }

  /** Notes a poll, and says whether it must be answered at once. */
  synchronized boolean polled() {
    if (polledNanos instanceof Long first) {
      tooSoon.complete(System.nanoTime() - first >= gap.plus(JITTER).toNanos());
    }
    polledNanos = System.nanoTime();
    return !tooSoon.isDone();
  }

  /** The next poll would not show the pause, as after another lost reply, or will never come. */
  void giveUp() {
    tooSoon.complete(false);
  }

  /** Returns once the statement is known to be meant, and throws if that cannot be known. */
  void awaitProof() {
    if (!tooSoon.join()) {
      throw new JobException(
          ErrorCode.OUTCOME_UNKNOWN,
          "This statement equals the one before, which has acted. It was not run again, since it may be dbt's retry after a lost reply. If both are meant, make them differ, as by a comment, or use the binary port.");
    }
  }
}
