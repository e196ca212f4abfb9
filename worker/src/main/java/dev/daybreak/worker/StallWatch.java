package dev.daybreak.worker;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says what held up the thread that answers pings, so that a silence can be put down to the worker,
 * its machine or the link. Only that thread may use it.
 */
final class StallWatch {
  static final Duration TICK = Duration.ofMillis(500);

  private static final Logger LOG = LoggerFactory.getLogger(StallWatch.class);
  private static final double LEAST_STALL_S = 1;
  private static final int REMEMBERED_TICKS = 20;
  private static final double NANOS = 1e9;
  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans();

  /** Running totals, in seconds. */
  record Clocks(double wall, double collecting, double running, double queued, double stolen) {
    /** Of the calling thread. Those that only Linux has are zero elsewhere. */
    static Clocks read() {
      return new Clocks(
          System.nanoTime() / NANOS,
          collectingMillis() / 1e3,
          field("/proc/thread-self/schedstat", 0) / NANOS,
          field("/proc/thread-self/schedstat", 1) / NANOS,
          field("/proc/stat", 8) / 100);
    }

    private static double field(String file, int index) {
      try {
        return Double.parseDouble(Files.readString(Path.of(file)).split("\\s+", index + 2)[index]);
      } catch (IOException _) {
        return 0;
      }
    }
  }

  private record Tick(Clocks from, Clocks to, double controlS) {
    double lateS() {
      return to.wall - from.wall - TICK.toNanos() / NANOS;
    }

    String describe() {
      return String.format(
          Locale.ROOT,
          "It stalled for %.1f s. In that time its JVM collected garbage for %.1f s, and the thread"
              + " that answers pings ran for %.1f s, waited for a core for %.1f s and was in the"
              + " control logic for %.1f s. The host took %.1f s from the machine's cores",
          lateS(),
          to.collecting - from.collecting,
          to.running - from.running,
          to.queued - from.queued,
          controlS,
          to.stolen - from.stolen);
    }
  }

  private final Supplier<Clocks> clocks;
  private final Deque<Tick> ticks = new ArrayDeque<>();
  private long controlNanos;

  StallWatch(Supplier<Clocks> clocks) {
    this.clocks = clocks;
  }

  static long collectingMillis() {
    long millis = 0;
    for (GarbageCollectorMXBean collector : COLLECTORS) {
      millis += collector.getCollectionTime();
    }
    return millis;
  }

  /** Runs a step of the control logic, whose time includes the wait for its lock. */
  void time(Runnable step) {
    long began = System.nanoTime();
    step.run();
    controlNanos += System.nanoTime() - began;
  }

  /** Call it after each pause of {@link #TICK}. */
  void tick() {
    Clocks now = clocks.get();
    var tick = new Tick(ticks.isEmpty() ? now : ticks.getLast().to, now, controlNanos / NANOS);
    controlNanos = 0;
    ticks.add(tick);
    if (ticks.size() > REMEMBERED_TICKS) {
      ticks.removeFirst();
    }
    if (tick.lateS() >= LEAST_STALL_S) {
      LOG.warn("{}.", tick.describe());
    }
  }

  /** Tells of the longest recent stall, with no full stop at the end. */
  String explain() {
    // A thread that wakes reads its sockets before it looks at its timers.
    tick();
    return ticks.stream()
        .filter(tick -> tick.lateS() >= LEAST_STALL_S)
        .max(Comparator.comparingDouble(Tick::lateS))
        .map(Tick::describe)
        .orElse("It had not stalled, so look at its link, or in its log for a disk that hung");
  }
}
