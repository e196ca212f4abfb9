package dev.daybreak.coordinator.submit;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Lets the jobs of a burst through a few at a time. If all shared the leader's cores, none would
 * start until the last could, and the pool would stand idle.
 *
 * <p>Invariant: a turn lapses, so slow work keeps nobody out for long. It does so at once while the
 * cores are half idle, as when all that have a turn wait for the store. A team waits with one job
 * at a time, so teams alternate.
 */
final class Turnstile {
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private final LongSupplier cpuNanos;
  private final Semaphore turns;
  private final Duration lapse;
  private final Map<String, Semaphore> headOfTeam = new ConcurrentHashMap<>();

  Turnstile(int atOnce, Duration lapse) {
    this(
        atOnce,
        lapse,
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime);
  }

  /** Takes the CPU time that the process has used. */
  Turnstile(int atOnce, Duration lapse, LongSupplier cpuNanos) {
    this.cpuNanos = cpuNanos;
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
      endOnceIdle(over);
      return work.get();
    } finally {
      over.complete(true);
    }
  }

  private void endOnceIdle(CompletableFuture<Boolean> turn) {
    long sinceNanos = System.nanoTime();
    long usedNanos = cpuNanos.getAsLong();
    CompletableFuture.delayedExecutor(
            LOOK_EVERY.toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread)
        .execute(
            () -> {
              if (cpuNanos.getAsLong() - usedNanos < (System.nanoTime() - sinceNanos) * CORES / 2) {
                turn.complete(false);
              } else if (!turn.isDone()) {
                endOnceIdle(turn);
              }
            });
  }
}
