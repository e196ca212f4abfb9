package dev.daybreak.worker;

import dev.daybreak.worker.control.Event;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Warns of the kernel's out-of-memory killer, which leaves no report.
 *
 * <p>A worker takes at most nine tenths of its machine or container. So before its own appetite
 * gets it killed, it passes its limit by a ninth. This speaks up about half-way there.
 */
final class MemoryWatch implements AutoCloseable {
  private static final Duration LOOK_EVERY = Duration.ofMillis(10);

  /**
   * Far more than a worker grows by in that time. One that is further from its limit looks less
   * often.
   */
  private static final long MOST_GROWTH_BYTES =
      (64L << 20) * Runtime.getRuntime().availableProcessors();

  private static final int PARTS_OF_LIMIT_ALLOWED = 20;
  private static final Path STATUS = Path.of("/proc/self/status");
  private static final Pattern ANONYMOUS_KIB = Pattern.compile("RssAnon:\\s*(\\d+)");

  private final long limitBytes;
  private final LongSupplier usedBytes;
  private final BooleanSupplier busy;
  private final Consumer<Event> events;
  private final Thread thread = Thread.ofPlatform().name("memory").daemon().unstarted(this::watch);
  private volatile boolean closed;

  MemoryWatch(
      long limitBytes, LongSupplier usedBytes, BooleanSupplier busy, Consumer<Event> events) {
    this.limitBytes = limitBytes;
    this.usedBytes = usedBytes;
    this.busy = busy;
    this.events = events;
  }

  /** The memory that the kernel cannot take back from this process; zero if it does not say. */
  static long processBytes() {
    try {
      Matcher line = ANONYMOUS_KIB.matcher(Files.readString(STATUS, StandardCharsets.ISO_8859_1));
      return line.find() ? Long.parseLong(Objects.requireNonNull(line.group(1))) << 10 : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  void start() {
    thread.start();
  }

  /** Call it once the worker has become busy. An idle one is not watched. */
  void wake() {
    LockSupport.unpark(thread);
  }

  private void watch() {
    boolean over = false;
    while (!closed) {
      long excess = usedBytes.getAsLong() - limitBytes;
      if (over != (excess > limitBytes / PARTS_OF_LIMIT_ALLOWED)) {
        over = !over;
        events.accept(new Event.OverMemory(over ? excess : 0));
      }
      if (!over && !busy.getAsBoolean()) {
        LockSupport.park();
      }
      try {
        Thread.sleep(LOOK_EVERY.multipliedBy(Math.clamp(-excess / MOST_GROWTH_BYTES, 1, 10)));
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    wake();
  }
}
