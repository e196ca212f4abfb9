package dev.daybreak.worker;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** Measures how long a task holds its slot, and for how much of that it is blocked. */
final class SlotClock {
  // Its second field is how long the thread has been ready to run, but kept from a core.
  private static final Path SCHEDULER_TIMES = Path.of("/proc/thread-self/schedstat");

  private final long startNanos = System.nanoTime();
  private final long startBusyNanos = busyNanos();

  long slotMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  /** Call it on the thread that made this clock. */
  long waitMicros() {
    return Math.max(0, slotMicros() - (busyNanos() - startBusyNanos) / 1000);
  }

  private static long busyNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() + readyNanos();
  }

  private static long readyNanos() {
    try {
      return Long.parseLong(Files.readString(SCHEDULER_TIMES).split(" ", 3)[1]);
    } catch (IOException notLinux) {
      return 0;
    }
  }
}
