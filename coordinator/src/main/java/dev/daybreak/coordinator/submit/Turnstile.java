package dev.daybreak.coordinator.submit;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets the jobs of a burst through a few at a time. If all shared the leader's cores, none would
 * start until the last could, and the pool would stand idle.
 *
 * <p>Invariant: a turn lapses, so slow work keeps nobody out for long. A team waits with one job at
 * a time, so teams alternate.
 */
final class Turnstile {
  private final Semaphore turns;
  private final Duration lapse;
  private final Map<String, Semaphore> headOfTeam = new ConcurrentHashMap<>();

  Turnstile(int atOnce, Duration lapse) {
    this.turns = new Semaphore(atOnce, true);
    this.lapse = lapse;
  }

  <T> T pass(String team, Supplier<T> work) {
    Semaphore head = headOfTeam.computeIfAbsent(team, _ -> new Semaphore(1, true));
    head.acquireUninterruptibly();
    turns.acquireUninterruptibly();
    head.release();
    var over = new CompletableFuture<Boolean>();
    var _ = over.thenRun(turns::release);
    try {
      var _ = over.completeOnTimeout(false, lapse.toNanos(), TimeUnit.NANOSECONDS);
      return work.get();
    } finally {
      over.complete(true);
    }
  }
}
