package dev.daybreak.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.daybreak.engine.memory.Billing;
import dev.daybreak.engine.memory.Slot;
import dev.daybreak.plan.Use;
import dev.daybreak.protocol.Priorities;
import dev.daybreak.worker.control.Event;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The slot of one running task.
 *
 * <p>Invariant: no more tasks compute at once than there are slots. A task that has lent its slot,
 * or given way, goes on only when it has one again.
 */
final class HeldSlot implements Slot {
  private static final long RECONSIDER_MILLIS = 50;

  private final long task;

  private final SlotGate gate;
  private final Lease lease;
  private final Consumer<Event> events;
  private volatile int priority;
  private @Nullable SlotClock clock;
  private volatile @Nullable Thread holder;
  private boolean hasStalled;

  HeldSlot(long task, int priority, SlotGate gate, Lease lease, Consumer<Event> events) {
    this.task = task;
    this.priority = priority;
    this.gate = gate;
    this.lease = lease;
    this.events = events;
  }

  /** Waits for a slot, on the task's own thread. */
  SlotClock take() {
    awaitTurn();
    clock = new SlotClock();
    return clock;
  }

  @Override
  public <T> T lendDuring(Supplier<T> wait) {
    SlotClock held = Objects.requireNonNull(clock);
    held.pause();
    leave();
    events.accept(new Event.SlotLent(task, true));
    try {
      return wait.get();
    } finally {
      events.accept(new Event.SlotLent(task, false));
      awaitTurn();
      held.resume();
    }
  }

  @Override
  public void stalled() {
    hasStalled = true;
    events.accept(new Event.TaskStalled(task));
  }

  @Override
  public boolean isWanted() {
    return gate.isWantedFrom(priority) && Thread.currentThread().equals(holder);
  }

  @Override
  public void giveWay(BooleanSupplier mayWait) {
    SlotClock held = Objects.requireNonNull(clock);
    held.pause();
    await(gate.giveWay(task, priority), mayWait);
    held.resume();
  }

  @Override
  public boolean isCountedOn() {
    return lease.isHeld();
  }

  void setPriority(int priority) {
    this.priority = priority;
  }

  void leave() {
    holder = null;
    gate.leave();
  }

  private void awaitTurn() {
    await(gate.join(task, priorityInLine()), () -> true);
    holder = Thread.currentThread();
  }

  /** A stalled task takes its slot back from a stand-in, which may be long, between two batches. */
  private int priorityInLine() {
    boolean returns = hasStalled && holder == null && priority != Priorities.BACKGROUND;
    return returns ? Math.min(priority, -1) : priority;
  }

  private void await(SlotGate.Turn turn, BooleanSupplier mayWait) {
    long startNanos = System.nanoTime();
    boolean paused = false;
    while (!turn.begun.copy().completeOnTimeout(false, RECONSIDER_MILLIS, MILLISECONDS).join()) {
      if (!paused) {
        paused = true;
        events.accept(new Event.TaskPaused(task, true));
      }
      gate.move(turn, mayWait.getAsBoolean() ? priorityInLine() : Integer.MIN_VALUE);
    }
    if (paused) {
      events.accept(new Event.TaskPaused(task, false));
    }
    Billing.charge(Use.slotWait(Billing.microsSince(startNanos)));
  }
}
