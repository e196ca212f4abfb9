package dev.daybreak.worker.transfer;

import dev.daybreak.protocol.Priorities;
import java.util.function.Consumer;

/**
 * A request, and what to do with its outcome. Exactly one of the three is called.
 *
 * @param file where blocks go, if the reply has any
 * @param priority that of the task which waits for it
 * @param expectedBytes an estimate of the reply's blocks
 */
record Call(
    Request request,
    long file,
    int priority,
    long expectedBytes,
    Consumer<Reply> onReply,
    Consumer<Incoming> onBlocks,
    Runnable onFailure) {

  /** Its priority, but zero for all that are neither urgent nor in the background. */
  int urgency() {
    return isInBackground() ? priority : Math.min(0, priority);
  }

  boolean isInBackground() {
    return priority >= Priorities.BACKGROUND;
  }

  boolean passes(Call other) {
    return urgency() < other.urgency();
  }
}
