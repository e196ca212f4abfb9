package dev.daybreak.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;

/**
 * Measures how long a task holds its slot, and for how much of that it is blocked. A pause to
 * collect garbage is work that the tasks have made, and no wait.
 */
final class SlotClock {
  // Its second field is how long the thread has been ready to run, but kept from a core.
  private static final String SCHEDULER_TIMES = "/proc/thread-self/schedstat";
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans();

  private long startNanos = System.nanoTime();
  private long startBusyNanos = busyNanos();

  /** Nothing counts from here until {@link #resume}, since the task has lent its slot. */
  void pause() {
    startNanos -= System.nanoTime();
    startBusyNanos -= busyNanos();
  }

  void resume() {
    startNanos += System.nanoTime();
    startBusyNanos += busyNanos();
  }

  long slotMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  /** Call it on the thread that made this clock. */
  long waitMicros() {
    return Math.max(0, slotMicros() - (busyNanos() - startBusyNanos) / 1000);
  }

  private static long busyNanos() {
    long collectingMillis =
        COLLECTORS.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
    return THREADS.getCurrentThreadCpuTime() + readyNanos() + collectingMillis * 1_000_000;
  }

  private static long readyNanos() {
    try (FileInputStream times = new FileInputStream(SCHEDULER_TIMES)) {
      byte[] line = new byte[64];
      return Long.parseLong(new String(line, 0, times.read(line), US_ASCII).split(" ", 3)[1]);
    } catch (IOException notLinux) {
      return 0;
    }
  }
}
