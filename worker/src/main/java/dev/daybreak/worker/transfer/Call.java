package dev.daybreak.worker.transfer;

import java.util.function.Consumer;

/**
 * A request, and what to do with its outcome. Exactly one of the three is called.
 *
 * @param file where blocks go, if the reply has any
 * @param priority that of the task which waits for it
 */
record Call(
    Request request,
    long file,
    int priority,
    Consumer<Reply> onReply,
    Consumer<Incoming> onBlocks,
    Runnable onFailure) {}
