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

  /** Whether its task would displace the other's. */
  boolean passes(Call other) {
    return Priorities.displaces(priority, other.priority);
  }
}
