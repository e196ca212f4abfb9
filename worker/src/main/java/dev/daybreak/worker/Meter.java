package dev.daybreak.worker;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.worker.control.Event;

/** A worker's time since it started. Use it under the lock of the {@link ControlHost}. */
final class Meter {
  private final long startNanos = System.nanoTime();
  private long slotMicros;
  private long waitMicros;

  void count(Event event) {
    if (event instanceof Event.TaskSealed sealed) {
      slotMicros += sealed.slotMicros();
      waitMicros += sealed.waitMicros();
    } else if (event instanceof Event.Folded folded) {
      slotMicros += folded.slotMicros();
      waitMicros += folded.waitMicros();
    } else if (event instanceof Event.TaskStopped stopped) {
      slotMicros += stopped.slotMicros();
    }
  }

  ToLeader.Metered read() {
    return new ToLeader.Metered((System.nanoTime() - startNanos) / 1000, slotMicros, waitMicros);
  }
}
