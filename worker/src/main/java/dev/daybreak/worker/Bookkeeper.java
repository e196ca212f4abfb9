package dev.daybreak.worker;

import com.sun.management.OperatingSystemMXBean;
import dev.daybreak.engine.memory.Billing;
import dev.daybreak.plan.Use;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.worker.control.WorkerControl;
import dev.daybreak.worker.store.Ledger;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;

/**
 * Adds to the control logic's reports what it cannot know without a clock. Use it under the lock of
 * the {@link ControlHost}.
 */
final class Bookkeeper {
  private static final long LOOK_EVERY_MICROS = 500;
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private final Ledger ledger;
  private long lookedNanos = System.nanoTime();
  private long toldCpuMicros = cpuMicros();

  /** How long each task that has not started has waited for its input. */
  private Map<Long, Long> inputMicros = new HashMap<>();

  Bookkeeper(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Call it before each step, since only a step changes what a task waits for. */
  void chargeWaits(WorkerControl control) {
    long micros = Billing.microsSince(lookedNanos);
    if (micros >= LOOK_EVERY_MICROS) {
      lookedNanos += 1000 * micros;
      Map<Long, Long> earlier = inputMicros;
      inputMicros = new HashMap<>();
      control.forEachWaiting(
          (work, hasInput) -> {
            ledger
                .stage(work.run().stage())
                .accept(hasInput ? Use.slotWait(micros) : Use.inputWait(micros));
            inputMicros.put(
                work.task(), earlier.getOrDefault(work.task(), 0L) + (hasInput ? 0 : micros));
          });
    }
  }

  /** Charges go with messages that are sent anyway. */
  ToLeader withCharges(ToLeader message) {
    return switch (message) {
      case ToLeader.TaskStarted(long task, _) ->
          new ToLeader.TaskStarted(task, inputMicros.getOrDefault(task, 0L));
      case ToLeader.TaskFinished done ->
          new ToLeader.TaskFinished(
              done.task(), done.slotMicros(), done.waitMicros(), done.bytes(), ledger.take());
      case ToLeader.Heartbeat beat -> {
        long untold = cpuMicros() - toldCpuMicros;
        toldCpuMicros += untold;
        yield new ToLeader.Heartbeat(
            beat.ping(), beat.disk(), beat.movedBytes(), untold, ledger.take());
      }
      default -> message;
    };
  }

  private static long cpuMicros() {
    return SYSTEM.getProcessCpuTime() / 1000;
  }
}
