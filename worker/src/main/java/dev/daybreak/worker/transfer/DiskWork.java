package dev.daybreak.worker.transfer;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Threads that wait for the disk on behalf of network threads, which must not. */
public final class DiskWork implements AutoCloseable {
  private final ExecutorService threads;

  /** When each call that is under way began. */
  private final Map<Thread, Long> beganNanos = new ConcurrentHashMap<>();

  private volatile Runnable afterCall = () -> {};

  public DiskWork(String name, int threadCount) {
    threads =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name(name + "-", 0).daemon().factory());
  }

  /** Does the work, and then hands its result or its failure to the channel's own thread. */
  <T> void run(Channel channel, Supplier<T> work, BiConsumer<T, @Nullable Throwable> then) {
    var _ =
        CompletableFuture.completedFuture(work)
            .thenApplyAsync(this::timed, threads)
            .whenCompleteAsync(then, channel.eventLoop());
  }

  private <T> T timed(Supplier<T> work) {
    beganNanos.put(Thread.currentThread(), System.nanoTime());
    try {
      return work.get();
    } finally {
      beganNanos.remove(Thread.currentThread());
      afterCall.run();
    }
  }

  public void afterEachCall(Runnable action) {
    afterCall = action;
  }

  /** How long the oldest call has been with the disk. A wait for its turn does not count. */
  public Duration longestCall() {
    long now = System.nanoTime();
    return Duration.ofNanos(
        beganNanos.values().stream().mapToLong(began -> now - began).max().orElse(0));
  }

  @Override
  public void close() {
    threads.close();
  }
}
