package dev.daybreak.worker;

import dev.daybreak.protocol.Priorities;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/**
 * Hands a worker's slots to its started tasks, the lowest priority first. Thread-safe.
 *
 * <p>Invariant: no more turns have begun and not been left than there are slots.
 */
final class SlotGate {
  /** A place in the line, which is completed when it has a slot. */
  static final class Turn {
    final CompletableFuture<Boolean> begun = new CompletableFuture<>();
    private final long task;
    private int priority;

    private Turn(long task, int priority) {
      this.task = task;
      this.priority = priority;
    }
  }

  private final PriorityQueue<Turn> line =
      new PriorityQueue<>(
          Comparator.<Turn>comparingInt(turn -> turn.priority)
              .thenComparingLong(turn -> turn.task));
  private int free;
  private volatile int firstInLine = Integer.MAX_VALUE;

  SlotGate(int slots) {
    free = slots;
  }

  synchronized Turn join(long task, int priority) {
    Turn turn = new Turn(task, priority);
    line.add(turn);
    admit();
    return turn;
  }

  synchronized void leave() {
    free++;
    admit();
  }

  /** Whether a task of this priority should give way. It is asked for every batch. */
  boolean isWantedFrom(int priority) {
    return Priorities.displaces(firstInLine, priority);
  }

  /** Gives a slot to the first in line, and joins it. If nobody wants it, the turn has begun. */
  synchronized Turn giveWay(long task, int priority) {
    free++;
    return join(task, priority);
  }

  synchronized void move(Turn turn, int priority) {
    if (line.remove(turn)) {
      turn.priority = priority;
      line.add(turn);
      admit();
    }
  }

  private void admit() {
    for (; free > 0 && !line.isEmpty(); free--) {
      line.remove().begun.complete(true);
    }
    firstInLine = line.isEmpty() ? Integer.MAX_VALUE : line.element().priority;
  }
}
