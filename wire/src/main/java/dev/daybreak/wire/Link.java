package dev.daybreak.wire;

import java.util.Optional;

/**
 * One connection. Messages arrive in order and at most once, and none is lost unless the link
 * closes. Links are compared by identity. Any thread may call these methods, and none blocks.
 *
 * @param <O> what this end sends
 */
public interface Link<O> {
  /** Queues an immutable message, which is encoded on another thread. A closed link drops it. */
  void send(O message);

  /** The same for a message that other links are sent too. */
  void sendShared(Shared<? extends O> message);

  /** The name that the other end gave. */
  String peer();

  void close();

  /**
   * Hears what happens to links. One link's calls come in order, on a network thread, which they
   * must not block.
   *
   * @param <I> what this end receives
   * @param <O> what this end sends
   */
  interface Listener<I, O> {
    /** The other end has proved that it belongs to this cluster. */
    void opened(Link<O> link);

    void received(Link<O> link, I message);

    /** More of a message has come, but not all of it. Called at most twice a second. */
    default void arriving(Link<O> link) {}

    /** What to send in place of a message that cannot be encoded. With none, the link closes. */
    default Optional<O> substitute(O message, Throwable failure) {
      return Optional.empty();
    }

    /** The last call for an opened link. */
    void closed(Link<O> link);
  }
}
