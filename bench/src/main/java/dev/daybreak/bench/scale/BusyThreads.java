package dev.daybreak.bench.scale;

import dev.daybreak.bench.scale.ShapeCoordinator.Usage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** Watches how busy one leader's threads are, on average and in their worst few seconds. */
final class BusyThreads {
  private static final int WORST_SECONDS = 5;

  private record Reading(long nanos, Usage usage) {}

  private final ShapeCoordinator leader;
  private final List<Reading> readings = new ArrayList<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  BusyThreads(ShapeCoordinator leader) {
    this.leader = leader;
    read();
    var _ = timer.scheduleWithFixedDelay(this::read, 1, 1, TimeUnit.SECONDS);
  }

  /** Stops watching, and gives the percentages of a core. */
  Map<String, Long> stop() {
    timer.close();
    read();
    int all = readings.size() - 1;
    int few = Math.min(WORST_SECONDS, all);
    return new TreeMap<>(
        Map.of(
            "loop", mostPercent(all, Usage::loopCpuNanos),
            "loop_worst", mostPercent(few, Usage::loopCpuNanos),
            "network", mostPercent(all, Usage::networkCpuNanos),
            "network_worst", mostPercent(few, Usage::networkCpuNanos)));
  }

  private void read() {
    try {
      Usage usage = leader.usage(false);
      readings.add(new Reading(System.nanoTime(), usage));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long mostPercent(int span, ToLongFunction<Usage> cpuNanos) {
    long most = 0;
    for (int i = span; i < readings.size(); i++) {
      Reading from = readings.get(i - span);
      Reading to = readings.get(i);
      long used = cpuNanos.applyAsLong(to.usage) - cpuNanos.applyAsLong(from.usage);
      most = Math.max(most, 100 * used / (to.nanos - from.nanos));
    }
    return most;
  }
}
