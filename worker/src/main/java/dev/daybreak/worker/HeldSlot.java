package dev.daybreak.worker;

import dev.daybreak.engine.memory.Slot;
import dev.daybreak.worker.control.Event;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The slot of one running task.
 *
 * <p>Invariant: no more tasks compute at once than there are slots. A task that has lent its slot
 * goes on only when one is free again.
 */
final class HeldSlot implements Slot {
  private final long task;
  private final Semaphore free;
  private final Consumer<Event> events;
  private @Nullable SlotClock clock;

  HeldSlot(long task, Semaphore free, Consumer<Event> events) {
    this.task = task;
    this.free = free;
    this.events = events;
  }

  /** Waits for a free slot, on the task's own thread. */
  SlotClock take() {
    free.acquireUninterruptibly();
    clock = new SlotClock();
    return clock;
  }

  @Override
  public <T> T lendDuring(Supplier<T> wait) {
    SlotClock held = Objects.requireNonNull(clock);
    held.pause();
    free.release();
    events.accept(new Event.SlotLent(task, true));
    try {
      return wait.get();
    } finally {
      events.accept(new Event.SlotLent(task, false));
      free.acquireUninterruptibly();
      held.resume();
    }
  }

  void leave() {
    free.release();
  }
}
